#include "net/resolver.h"

namespace reckon::net {
namespace {

constexpr size_t kThreadCount = 2;

}  // namespace

Resolver::~Resolver() {
  const std::lock_guard lock(recipient_->mutex);
  recipient_->loop = nullptr;
  const bool has_unfinished_lookup = recipient_.use_count() > 1;
  if (has_unfinished_lookup) std::thread([threads = std::move(threads_)] {}).detach();
}

void Resolver::resolve_name(Address address, const LifetimeGuard& guard,
                            Callback<Result<std::vector<Endpoint>>> on_done) {
  if (!threads_) threads_ = std::make_unique<ThreadPool>(kThreadCount);
  threads_->submit(guard.bind([recipient = recipient_, address = std::move(address),
                               on_done = guard.bind(std::move(on_done))]() mutable {
    auto endpoints = resolve_address(address, ResolveMode::Blocking);
    const std::lock_guard lock(recipient->mutex);
    if (recipient->loop == nullptr) return;
    recipient->loop->post(std::bind_front(std::move(on_done), std::move(endpoints)));
  }));
}

}  // namespace reckon::net
