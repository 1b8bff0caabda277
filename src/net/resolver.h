#pragma once

#include <map>

#include "net/event_loop.h"
#include "net/socket.h"

namespace reckon::net {

// Resolves host names without blocking the loop. Each address has at most one lookup in progress,
// on a thread of its own, so a name that gets no answer delays neither other names nor disk I/O.
class Resolver {
 public:
  using Endpoints = Result<std::vector<Endpoint>>;
  using LookupFunction = Endpoints (*)(const Address&, ResolveMode);

  explicit Resolver(EventLoop& loop, LookupFunction look_up_address = resolve_address);
  // Does not wait for getaddrinfo(), which cannot be cancelled.
  ~Resolver();

  // Calls `on_done` on the loop, unless `guard` or the resolver is destroyed first.
  void resolve_name(const Address& address, const LifetimeGuard& guard,
                    Callback<Endpoints> on_done);
  // Moves `endpoint`, which has accepted a connection, to the front of later results for `address`.
  void prefer_endpoint(const Address& address, const Endpoint& endpoint);

 private:
  struct Recipient {
    std::mutex mutex;
    // Null once the resolver is destroyed.
    EventLoop* loop = nullptr;
  };

  void finish_lookup(const Address& address, Endpoints endpoints);
  void sort_endpoints(const Address& address, std::vector<Endpoint>& endpoints) const;

  const LookupFunction look_up_address_;
  std::shared_ptr<Recipient> recipient_ = std::make_shared<Recipient>();
  // The callers of each lookup in progress.
  std::map<Address, std::vector<Callback<Endpoints>>> waiters_;
  // Maps an address with a host name to a numeric one.
  std::map<Address, Address> preferred_endpoints_;
  LifetimeGuard guard_;
};

}  // namespace reckon::net
