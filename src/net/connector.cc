#include "net/connector.h"

#include "common/result.h"

namespace reckon::net {

Connector::Connector(EventLoop& loop, Resolver& resolver, const Address& address,
                     Duration connect_timeout, Duration dead_peer_timeout,
                     Callback<Result<FileDescriptor>> on_done)
    : loop_(loop),
      connect_timeout_(connect_timeout),
      dead_peer_timeout_(dead_peer_timeout),
      on_done_(std::move(on_done)),
      timer_(loop) {
  if (auto endpoints = resolve_address(address, ResolveMode::NumericOnly)) {
    handle_resolution(std::move(endpoints));
    return;
  }
  resolver.resolve_name(address, guard_, std::bind_front(&Connector::handle_resolution, this));
}

void Connector::handle_resolution(Result<std::vector<Endpoint>> endpoints) {
  if (!endpoints) return finish_attempt(forward_error(endpoints));
  endpoints_ = std::move(*endpoints);
  start_attempt();
}

void Connector::start_attempt() {
  Result<FileDescriptor> socket =
      open_connecting_socket(endpoints_[attempt_count_++], dead_peer_timeout_);
  if (!socket) {
    return timer_.start(0s, [this, error = forward_error(socket)] { finish_attempt(error); });
  }
  socket_ = std::move(*socket);
  loop_.watch_descriptor(socket_.get(), EPOLLOUT,
                         [this](uint32_t) { finish_attempt(get_connect_result(socket_)); });
  // On an overloaded loop the timer can fire before the event of an attempt that has succeeded.
  timer_.start(connect_timeout_, [this] { finish_attempt(get_connect_result(socket_)); });
}

void Connector::finish_attempt(const Result<void>& outcome) {
  timer_.cancel();
  Result<FileDescriptor> socket = release_socket();
  if (!outcome) {
    socket = forward_error(outcome);
    if (attempt_count_ < endpoints_.size()) return start_attempt();
  }
  std::exchange(on_done_, nullptr)(std::move(socket));
}

FileDescriptor Connector::release_socket() {
  if (socket_.is_open()) loop_.unwatch_descriptor(socket_.get());
  return std::move(socket_);
}

}  // namespace reckon::net
