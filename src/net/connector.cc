#include "net/connector.h"

#include <algorithm>

#include "common/result.h"

namespace reckon::net {
namespace {

// The value that RFC 8305 recommends.
constexpr Duration kConnectionAttemptDelay = 250ms;

}  // namespace

Connector::Connector(EventLoop& loop, Resolver& resolver, const Address& address,
                     Duration connect_timeout, Duration dead_peer_timeout,
                     Callback<Result<FileDescriptor>> on_done)
    : loop_(loop),
      resolver_(resolver),
      address_(address),
      connect_timeout_(connect_timeout),
      dead_peer_timeout_(dead_peer_timeout),
      on_done_(std::move(on_done)) {
  if (auto endpoints = resolve_address(address, ResolveMode::NumericOnly)) {
    handle_resolution(std::move(endpoints));
    return;
  }
  resolver.resolve_name(address, guard_, std::bind_front(&Connector::handle_resolution, this));
}

bool Connector::is_waiting_for_peer() const {
  return endpoints_.empty() ||
         (!attempts_.empty() && std::ranges::all_of(attempts_, is_connecting, &Attempt::socket));
}

void Connector::handle_resolution(Result<std::vector<Endpoint>> endpoints) {
  if (!endpoints) return report_result(forward_error(endpoints));
  endpoints_ = std::move(*endpoints);
  start_attempt();
}

void Connector::start_attempt() {
  const size_t index = next_endpoint_index_++;
  Result<FileDescriptor> socket = open_connecting_socket(endpoints_[index], dead_peer_timeout_);
  if (!socket) {
    return next_attempt_timer_.start(0s, [this, error = socket.error()] { handle_failure(error); });
  }
  const auto attempt = attempts_.insert(attempts_.end(), Attempt{index, std::move(*socket)});
  loop_.watch_descriptor(attempt->socket.get(), EPOLLOUT,
                         [this, attempt](uint32_t) { finish_attempt(attempt); });
  timeout_timer_.start(connect_timeout_, [this] { handle_timeout(); });
  if (next_endpoint_index_ == endpoints_.size()) return next_attempt_timer_.cancel();
  next_attempt_timer_.start(std::min(kConnectionAttemptDelay, connect_timeout_ / 2),
                            [this] { start_attempt(); });
}

// On an overloaded loop the timer can fire before the event of an attempt that has succeeded.
void Connector::handle_timeout() {
  const auto attempt = std::ranges::find_if_not(attempts_, is_connecting, &Attempt::socket);
  if (attempt == attempts_.end()) return report_result(make_socket_error(ETIMEDOUT));
  timeout_timer_.start(0s, [this] { handle_timeout(); });
  finish_attempt(attempt);
}

void Connector::finish_attempt(AttemptIterator attempt) {
  Attempt finished = std::move(*attempt);
  attempts_.erase(attempt);
  loop_.unwatch_descriptor(finished.socket.get());
  const Result<void> outcome = get_connect_result(finished.socket);
  if (!outcome) return handle_failure(outcome.error());
  if (finished.endpoint_index > 0) {
    resolver_.prefer_endpoint(address_, endpoints_[finished.endpoint_index]);
  }
  enlarge_receive_window_unless_queued(finished.socket);
  report_result(std::move(finished.socket));
}

void Connector::handle_failure(const Error& error) {
  if (next_endpoint_index_ < endpoints_.size()) return start_attempt();
  if (attempts_.empty()) report_result(tl::unexpected(error));
}

void Connector::report_result(Result<FileDescriptor> socket) {
  cancel_attempts();
  std::exchange(on_done_, nullptr)(std::move(socket));
}

void Connector::cancel_attempts() {
  next_attempt_timer_.cancel();
  timeout_timer_.cancel();
  for (const Attempt& attempt : attempts_) loop_.unwatch_descriptor(attempt.socket.get());
  attempts_.clear();
}

}  // namespace reckon::net
