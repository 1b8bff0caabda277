#pragma once

#include "net/event_loop.h"
#include "net/socket.h"

namespace reckon::net {

// Resolves host names on its own threads, so that an unreachable name server cannot delay disk I/O.
class Resolver {
 public:
  explicit Resolver(EventLoop& loop) { recipient_->loop = &loop; }
  // Does not wait for getaddrinfo(), which cannot be cancelled.
  ~Resolver();

  // Calls `on_done` on the loop, unless `guard` or the resolver is destroyed first.
  void resolve_name(Address address, const LifetimeGuard& guard,
                    Callback<Result<std::vector<Endpoint>>> on_done);

 private:
  struct Recipient {
    std::mutex mutex;
    // Null once the resolver is destroyed.
    EventLoop* loop = nullptr;
  };

  std::shared_ptr<Recipient> recipient_ = std::make_shared<Recipient>();
  // Null until the first lookup.
  std::unique_ptr<ThreadPool> threads_;
};

}  // namespace reckon::net
