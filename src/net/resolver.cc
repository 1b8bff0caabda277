#include "net/resolver.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "common/allocation_failure.h"
#include "common/result.h"

namespace reckon::net {

Resolver::Resolver(EventLoop& loop, LookupFunction look_up_address)
    : look_up_address_(look_up_address) {
  recipient_->loop = &loop;
}

Resolver::~Resolver() {
  const std::lock_guard lock(recipient_->mutex);
  recipient_->loop = nullptr;
}

void Resolver::resolve_name(const Address& address, const LifetimeGuard& guard,
                            Callback<Endpoints> on_done) {
  const auto [entry, is_new] = waiters_.try_emplace(address);
  entry->second.emplace_back(guard.bind(std::move(on_done)));
  if (!is_new) return;
  const auto post_result = [recipient = recipient_,
                            finish = guard_.bind(std::bind_front(&Resolver::finish_lookup, this,
                                                                 address))](Endpoints endpoints) {
    const std::lock_guard lock(recipient->mutex);
    if (recipient->loop == nullptr) return;
    recipient->loop->post([finish = finish, endpoints = std::move(endpoints)]() mutable {
      finish(std::move(endpoints));
    });
  };
  try {
    std::thread([post_result, address, look_up_address = look_up_address_, recipient = recipient_] {
      try {
        post_result(look_up_address(address, ResolveMode::Blocking));
      } catch (const std::bad_alloc&) {
        const std::lock_guard lock(recipient->mutex);
        if (recipient->loop != nullptr) recipient->loop->post_allocation_failure();
      }
    }).detach();
  } catch (const std::system_error& error) {
    post_result(make_error(ErrorCode::IoError, "cannot start a thread to resolve {:?}: {}", address,
                           error.what()));
  }
}

void Resolver::prefer_endpoint(const Address& address, const Endpoint& endpoint) {
  preferred_endpoints_[address] = format_endpoint(endpoint);
}

void Resolver::sort_endpoints(const Address& address, std::vector<Endpoint>& endpoints) const {
  if (const auto entry = preferred_endpoints_.find(address); entry != preferred_endpoints_.end()) {
    const auto preferred = std::ranges::find_if(endpoints, [&](const Endpoint& endpoint) {
      return format_endpoint(endpoint) == entry->second;
    });
    if (preferred != endpoints.end()) std::rotate(endpoints.begin(), preferred, preferred + 1);
  }
  // A firewall often drops a whole address family, so the second endpoint has the other one.
  const auto other = std::ranges::find_if(endpoints, [&](const Endpoint& endpoint) {
    return endpoint.storage.ss_family != endpoints.front().storage.ss_family;
  });
  if (other != endpoints.end()) std::rotate(endpoints.begin() + 1, other, other + 1);
}

void Resolver::finish_lookup(const Address& address, Endpoints endpoints) {
  if (endpoints) sort_endpoints(address, *endpoints);
  auto entry = waiters_.extract(address);
  for (Callback<Endpoints>& on_done : entry.mapped()) on_done(copy_result(endpoints));
}

}  // namespace reckon::net
