#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon {

// Bounds the work of a monitor as the relay of clients, which all turn to it at once when no node
// answers them. See journal/partial-partitions.md.
class RelayLimiter {
 public:
  // Each of these alone takes about a quarter of a core.
  static constexpr size_t kMaxCallsPerSecond = 8000;
  static constexpr size_t kMaxBytesPerSecond = 128 * kMiB;
  // The limits hold on average over this interval.
  static constexpr Duration kBurstDuration = 100ms;

  RelayLimiter(Scheduler& scheduler, const Transport& transport)
      : scheduler_(scheduler), transport_(transport) {}

  // Returns false while the rate is exceeded, or a connection recorded for the node is stalled.
  bool can_forward_to(NodeId id);
  void charge_call(size_t request_bytes);
  void charge_reply(size_t reply_bytes);
  // Returns whether `connection`, which leads to the node, is stalled, and records that.
  bool check_stall(NodeId id, ConnectionId connection);

  Scheduler& get_scheduler() const { return scheduler_; }

 private:
  void charge_time(Duration cost);

  Scheduler& scheduler_;
  const Transport& transport_;
  // When the work charged so far would end at the permitted rate.
  MonotonicTime busy_until_ = MonotonicTime::min();
  absl::flat_hash_map<NodeId, ConnectionId> stalled_connections_;
};

}  // namespace reckon
