#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/monitor_messages.h"
#include "runtime/transport.h"

namespace reckon {

// Finds the nodes with a queue on their link or for their CPU, as with a hot key, so that
// clients extend their timeouts and divide the reads between the members. A client meets one host
// too rarely to learn that itself. The result is only a preference, and is not in the map. See
// journal/slow-machines.md. Pure.
class CongestionDetector {
 public:
  static constexpr Duration kUpdateInterval = 250ms;
  // A round-trip time is slow if it exceeds the median by this much, and is twice as long.
  static constexpr Duration kMinExcess = 25ms;
  // From this CpuReport::stalled_percent on, only a link delay shows congestion. SlowNodeDetector
  // handles the other causes.
  static constexpr uint32_t kMinStalledPercent = 5;
  // A NodeLatencies::queue_delay in this range counts as a link delay, and a longer one as the
  // maximum, because it is the age of a backlog and not the wait in it.
  static constexpr Duration kMinCpuDelay = 100ms;
  static constexpr Duration kMaxCpuDelay = 250ms;
  // In each update, the diverted share of a node grows by this much if it is slow, and otherwise
  // shrinks by 1. Diverting all reads at once would overload the next machine.
  static constexpr uint32_t kShareIncrease = 12;
  // A node reports the median of its recent round trips, which includes an outage for this long.
  static constexpr Duration kReturnDuration = 1s;
  // The shortest interruption of a node's heartbeats that can raise that median.
  static constexpr Duration kMinOutageDuration = 350ms;
  // Bounds the size of each reply to a client.
  static constexpr size_t kMaxCount = 128;

  // `path` identifies the monitor that received the heartbeat, whose own delay is no node's fault.
  void record_heartbeat(NodeId node, ConnectionId path, const NodeReport& report);
  // Call this before record_heartbeat(). After an election, or while a node looks for a reachable
  // monitor, its round-trip time describes that interruption. Only a link delay then shows a queue.
  void detect_outage(NodeId node, const NodeLatencies& latencies, MonotonicTime time);
  // Replaces record_heartbeat() for a node that the map shows as down or slow.
  void record_returning_node(NodeId node, MonotonicTime time);
  // Returns the slow nodes, sorted by id.
  const std::vector<SlowNode>& list_slow_nodes(MonotonicTime time);

 private:
  struct Sample {
    ConnectionId path;
    NodeLatencies latencies;
    bool is_explained_by_stalls = false;
  };

  void update_shares();

  // Since the last update.
  absl::flat_hash_map<NodeId, Sample> samples_;
  // The samples of each node are ignored until its time.
  std::map<NodeId, MonotonicTime> return_end_times_;
  absl::flat_hash_map<NodeId, MonotonicTime> heartbeat_times_;
  std::map<NodeId, SlowNode> nodes_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
  std::vector<SlowNode> slow_nodes_;
};

}  // namespace reckon
