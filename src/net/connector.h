#pragma once

#include <list>

#include "net/resolver.h"

namespace reckon::net {

// Opens one TCP connection: resolves the address without blocking the loop, and tries its endpoints
// in order. As in RFC 8305, an attempt does not wait for the timeout of the previous one, and the
// first to succeed wins. Destruction cancels the attempts.
class Connector {
 public:
  // `on_done` runs once, never inside the constructor, and may destroy the connector.
  Connector(EventLoop& loop, Resolver& resolver, const Address& address, Duration connect_timeout,
            Duration dead_peer_timeout, Callback<Result<FileDescriptor>> on_done);
  ~Connector() { cancel_attempts(); }

  // Returns whether the name server or the peer has yet to answer. Asks the kernel, because a busy
  // loop may not have seen the end of an attempt yet.
  bool is_waiting_for_peer() const;

 private:
  struct Attempt {
    size_t endpoint_index = 0;
    FileDescriptor socket;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  void handle_resolution(Result<std::vector<Endpoint>> endpoints);
  void start_attempt();
  void handle_timeout();
  void finish_attempt(AttemptIterator attempt);
  void handle_failure(const Error& error);
  void report_result(Result<FileDescriptor> socket);
  void cancel_attempts();

  EventLoop& loop_;
  Resolver& resolver_;
  const Address address_;
  const Duration connect_timeout_;
  const Duration dead_peer_timeout_;
  Callback<Result<FileDescriptor>> on_done_;
  std::vector<Endpoint> endpoints_;
  size_t next_endpoint_index_ = 0;
  // Those that have not ended.
  std::list<Attempt> attempts_;
  Timer next_attempt_timer_{loop_};
  Timer timeout_timer_{loop_};
  LifetimeGuard guard_;
};

}  // namespace reckon::net
