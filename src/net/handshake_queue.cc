#include "net/handshake_queue.h"

#include <algorithm>

namespace reckon::net {
namespace {

// While handshakes wait, they get as much time as the rest of the loop iteration, within these
// bounds.
constexpr Duration kMinRunDuration = 1ms;
constexpr Duration kMaxRunDuration = 8ms;
// While this many handshakes wait for their next step, no connection is accepted.
constexpr size_t kMaxQueueSize = 32;

}  // namespace

size_t HandshakeQueue::get_accept_limit() const {
  return kMaxQueueSize - std::min(kMaxQueueSize, connection_ids_.size());
}

Duration HandshakeQueue::get_delay() const {
  if (is_empty()) return 0s;
  return scheduler_.get_time() - backlog_start_time_;
}

// Started handshakes go first, so that under overload some finish instead of all timing out.
void HandshakeQueue::add_connection(const Connection& connection) {
  if (is_empty()) backlog_start_time_ = scheduler_.get_time();
  const bool has_started = connection.is_inbound() ? connection.stream.get_session().has_started()
                                                   : connection.stream.get_socket().is_open();
  if (has_started || connection.is_control()) {
    connection_ids_.push_front(connection.id);
  } else {
    connection_ids_.push_back(connection.id);
  }
}

void HandshakeQueue::run_steps(absl::FunctionRef<void(ConnectionId)> run_step) {
  if (is_empty()) return;
  const MonotonicTime start_time = scheduler_.get_time();
  const MonotonicTime deadline =
      start_time + std::clamp(start_time - last_step_time_, kMinRunDuration, kMaxRunDuration);
  do {
    const ConnectionId id = connection_ids_.front();
    connection_ids_.pop_front();
    run_step(id);
    last_step_time_ = scheduler_.get_time();
  } while (!is_empty() && last_step_time_ < deadline);
}

}  // namespace reckon::net
