#pragma once

#include "monitor/monitor_options.h"
#include "monitor/state/slow_node_limits.h"

namespace reckon {

// Decides which nodes leave the replica sets because they are slow, and when they return. Pure: its
// time is the sum of the intervals passed to advance_time(). See journal/slow-nodes.md.
//
// A node leaves if its peers report it, or if it is stalled for a third of the time and four times
// as much as the median node. It returns after a period without a symptom, of which an eighth
// suffices if its stalls had outlasted its load, or if more nodes are slow than the limits allow.
class SlowNodeDetector {
 public:
  // What the leader knows about a node that is up and in.
  struct Evidence {
    // Absent without recent heartbeats.
    std::optional<CpuReport> cpu;
    // As FailureDetector::is_reported_slow() and is_degraded().
    bool is_reported = false;
    bool is_degraded = false;
    bool is_full = false;
    std::optional<SlowEvent> last_event;
  };

  explicit SlowNodeDetector(const SlowNodeOptions& options) : options_(options) {}

  // Returns the slow nodes that should return now, each with the cause for the log.
  std::map<NodeId, std::string_view> advance_time(Duration elapsed, const ClusterMap& map,
                                                  const std::map<NodeId, Evidence>& evidence);

  // Returns the nodes that should be marked slow. The events have no epoch.
  const std::map<NodeId, SlowEvent>& get_candidates() const { return candidates_; }
  uint32_t get_median_stalled_percent() const { return median_.stalled_percent; }
  // Returns how long a node must show no symptom after `event`.
  Duration get_period(const SlowEvent& event) const;

 private:
  struct NodeState {
    // Since the node last became eligible for replica sets, or 0 while it is not.
    Duration eligible_duration{};
    // Since the node was last marked slow, or 0 while it is not.
    Duration slow_duration{};
    bool has_stalled_without_load = false;
    // The time in which a slow node has shown no symptom, less the time in which it had stalls.
    Duration recovered_duration{};
  };

  void update_median(const ClusterMap& map, const std::map<NodeId, Evidence>& evidence);
  // Returns the CpuReport::stalled_percent at which a node is slow.
  double get_threshold() const;
  // Returns how many nodes may be slow for SlowReason::CpuStalls.
  size_t get_max_count() const;
  void update_state(NodeId id, const Evidence& evidence, bool is_slow, Duration elapsed);
  std::optional<SlowReason> find_reason(NodeId id, const Evidence& evidence) const;
  // Returns the nodes with a reason to be marked slow, worst first.
  std::vector<std::pair<NodeId, SlowReason>> rank_suspects(
      const ClusterMap& map, const std::map<NodeId, Evidence>& evidence) const;
  bool can_add_node(const ClusterMap& map, SlowReasons slow_nodes, NodeId id,
                    SlowReason reason) const;
  // Returns the one of `slow_nodes` that has completed the largest share of its period, if that is
  // at least `min_share`.
  std::optional<NodeId> find_recovered_node(const std::map<NodeId, Evidence>& evidence,
                                            const SlowReasons& slow_nodes, double min_share) const;
  SlowEvent make_event(NodeId id, const Evidence& evidence, SlowReason reason) const;

  SlowNodeOptions options_;
  // Over the nodes that are not slow. `has_traffic` is set if any of them has some.
  CpuReport median_;
  std::map<NodeId, NodeState> states_;
  std::map<NodeId, SlowEvent> candidates_;
};

}  // namespace reckon
