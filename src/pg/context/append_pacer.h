#pragma once

#include <map>

#include "pg/context/pg_options.h"
#include "protocol/latency_limit.h"
#include "protocol/peer_messages.h"
#include "runtime/scheduler.h"

namespace reckon {

// Limits the entries that the pgs of one node have queued at a peer that is much slower than the
// others. A saturated peer then answers soon enough not to be reported as failing, and a faulty one
// is slow nevertheless. See journal/overload.md.
class AppendPacer {
 public:
  AppendPacer(Scheduler& scheduler, const PgOptions& options)
      : scheduler_(scheduler), options_(options) {}

  // The window lives as long as the pacer.
  SendWindow& get_window(NodeId peer) {
    return windows_.try_emplace(peer, scheduler_, options_.append_window).first->second;
  }

  bool are_most_peers_slow() const {
    return typical_latency_ > options_.append_window.target_delay;
  }

  // Returns whether the latencies of most peers explain that an append times out.
  bool is_timeout_expected() const {
    return get_latency_limit(typical_latency_) > options_.peer_timeout;
  }

  // Counts `entry_count` entries in `window` until the returned function gets the append's result.
  auto record_append(SendWindow& window, size_t entry_count) {
    window.add_requests(entry_count);
    return guard_.bind([this, &window, send_time = scheduler_.get_time(),
                        entry_count](const Result<AppendReply>& result) {
      record_result(window, send_time, entry_count, result);
    });
  }

 private:
  void record_result(SendWindow& window, MonotonicTime send_time, size_t entry_count,
                     const Result<AppendReply>& result);

  Scheduler& scheduler_;
  const PgOptions& options_;
  std::map<NodeId, SendWindow> windows_;
  // A running estimate of the lower quartile over all peers.
  Duration typical_latency_ = 1ms;
  LifetimeGuard guard_;
};

}  // namespace reckon
