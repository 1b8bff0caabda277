#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "net/connection_table.h"

namespace reckon::net {

// Orders and paces the handshake steps of one transport, so that thousands of new connections
// neither starve the established ones nor all time out. See journal/connection-storms.md.
class HandshakeQueue {
 public:
  explicit HandshakeQueue(const Scheduler& scheduler) : scheduler_(scheduler) {}

  bool is_empty() const { return connection_ids_.empty(); }
  // Returns how many further connections may be accepted now.
  size_t get_accept_limit() const;
  // Returns the time since the queue was last empty.
  Duration get_delay() const;

  // Requires that `connection` is not in the queue.
  void add_connection(const Connection& connection);
  // Removes connections and passes them to `run_step`, for the share of time that handshakes have
  // in this loop iteration. A connection may have been closed since it was added.
  void run_steps(absl::FunctionRef<void(ConnectionId)> run_step);

 private:
  const Scheduler& scheduler_;
  std::deque<ConnectionId> connection_ids_;
  // When the queue was last empty.
  MonotonicTime backlog_start_time_;
  MonotonicTime last_step_time_;
};

}  // namespace reckon::net
