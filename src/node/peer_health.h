#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/units.h"
#include "map/cluster_map.h"

namespace reckon {

struct PeerHealthOptions {
  // Latencies are averaged over a window. A report lapses at most one window after its last
  // evidence.
  Duration window = 1s;
  // A peer is reported after its mean latency exceeded get_latency_limit() in this many consecutive
  // windows with exchanges, which contain `slow_exchange_count` slow exchanges that do not overlap.
  // One pause of the peer or the network delays only exchanges that overlap.
  uint32_t slow_window_count = 2;
  uint32_t slow_exchange_count = 4;
  // A longer gap between calls to list_failing_peers() means that this node itself was stalled.
  Duration max_poll_interval = 300ms;
};

// Decides which peers this node reports to the monitors: those that have stopped answering, and
// those that are much slower than the others. Load that slows all peers alike causes no report, and
// neither does a stall of this node. See journal/peer-reports.md.
class PeerHealth {
 public:
  PeerHealth(PeerHealthOptions options, MonotonicTime now);

  // Records an exchange that began at `now` - `latency`.
  void record_response(NodeId peer_id, Duration latency, bool has_answered, MonotonicTime now);

  // Forgets the peers whose liveness has changed. The first call precedes record_response().
  void advance_map(const MapPointer& map, MonotonicTime now);

  // Call this at each heartbeat. The result is sorted.
  std::vector<NodeId> list_failing_peers(MonotonicTime now);

 private:
  struct Peer {
    // Exchanges that began earlier concern another process or another period of being up.
    MonotonicTime reset_time = MonotonicTime::min();
    MonotonicTime last_answer_time = MonotonicTime::min();
    // The end of the first unanswered exchange that began after the last answer.
    std::optional<MonotonicTime> failure_time;
    MonotonicTime silent_until = MonotonicTime::min();
    // Over the current window.
    Duration total_latency{};
    int64_t response_count = 0;
    // Since the last window in which the peer was fast.
    uint32_t slow_window_count = 0;
    uint32_t slow_exchange_count = 0;
    MonotonicTime slow_exchange_end_time = MonotonicTime::min();
    bool is_slow = false;
  };

  void detect_own_stall(MonotonicTime now);
  void close_window();
  Duration compute_median_latency() const;

  PeerHealthOptions options_;
  MapPointer map_;
  absl::btree_map<NodeId, Peer> peers_;
  MonotonicTime last_poll_time_;
  MonotonicTime window_end_time_;
  MonotonicTime stall_end_time_ = MonotonicTime::min();
};

}  // namespace reckon
