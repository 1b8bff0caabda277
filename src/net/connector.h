#pragma once

#include "net/resolver.h"

namespace reckon::net {

// Opens one TCP connection: resolves the address without blocking the loop, and tries its endpoints
// in order. Destruction cancels the attempt.
class Connector {
 public:
  // `on_done` runs once, never inside the constructor, and may destroy the connector.
  Connector(EventLoop& loop, Resolver& resolver, const Address& address, Duration connect_timeout,
            Duration dead_peer_timeout, Callback<Result<FileDescriptor>> on_done);
  ~Connector() { release_socket(); }

  // Returns whether the name server or the peer has yet to answer. Asks the kernel, because a busy
  // loop may not have seen the end of the attempt yet.
  bool is_waiting_for_peer() const { return endpoints_.empty() || is_connecting(socket_); }

 private:
  void handle_resolution(Result<std::vector<Endpoint>> endpoints);
  void start_attempt();
  void finish_attempt(const Result<void>& outcome);
  FileDescriptor release_socket();

  EventLoop& loop_;
  const Duration connect_timeout_;
  const Duration dead_peer_timeout_;
  Callback<Result<FileDescriptor>> on_done_;
  std::vector<Endpoint> endpoints_;
  size_t attempt_count_ = 0;
  FileDescriptor socket_;
  Timer timer_;
  LifetimeGuard guard_;
};

}  // namespace reckon::net
