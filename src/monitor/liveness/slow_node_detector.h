#pragma once

#include "monitor/monitor_options.h"
#include "monitor/state/slow_node_limits.h"

namespace reckon {

// Decides which nodes leave the replica sets because they are slow, and when they return. Pure: its
// time is the sum of the intervals passed to advance_time(). See journal/slow-nodes.md.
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
    // The time in which a slow node has shown no symptom, less the time in which it had stalls.
    Duration recovered_duration{};
    // A slower moving mean of CpuReport::stalled_percent.
    double mean_stalled_percent = 0;
    // CpuReport::stalled_percent when this leader last selected the node as a candidate.
    double marked_stalled_percent = 0;

    // Returns the stalled share that a slow node would have with its load, in percent. A hypervisor
    // steals little from an idle machine, so the current share alone is too low.
    double estimate_loaded_stalls() const { return marked_stalled_percent + mean_stalled_percent; }
  };

  void update_statistics(Duration elapsed, const ClusterMap& map,
                         const std::map<NodeId, Evidence>& evidence);
  // Returns by how many points a node's stalled share must exceed the median to be slow.
  double get_margin() const;
  // As get_margin(), but it also grows with the stalls that load causes on every node, and with the
  // number of slow nodes.
  double get_stall_margin() const;
  // Returns 0 while the healthy nodes have spare CPU time, and at least 1 when they have none.
  // `stalled_percent` is the upper quartile of their stalls.
  double compute_pressure(double stalled_percent) const;
  // Follows a rising load at once, and a falling one with a delay.
  double get_peak_pressure() const;
  // Returns how many nodes may be slow for a reason that is not severe, at `pressure`.
  size_t get_max_count(double pressure) const;
  // Returns the one of `slow_nodes` that should return because the others lack the capacity.
  std::optional<NodeId> select_surplus_node(const SlowReasons& slow_nodes) const;
  bool has_stalls(NodeId id, const CpuReport& cpu) const;
  void update_state(NodeId id, const Evidence& evidence, bool is_slow, Duration elapsed);
  std::optional<SlowReason> find_reason(NodeId id, const Evidence& evidence) const;
  // Returns the nodes with a reason to be marked slow, worst first.
  std::vector<std::pair<NodeId, SlowReason>> rank_suspects(
      const ClusterMap& map, const std::map<NodeId, Evidence>& evidence) const;
  bool can_add_node(const ClusterMap& map, SlowReasons slow_nodes, NodeId id,
                    SlowReason reason) const;
  // Returns one of `slow_nodes` that has recovered, and whose early return would admit `id`.
  std::optional<NodeId> find_replaceable_node(const ClusterMap& map,
                                              const std::map<NodeId, Evidence>& evidence,
                                              SlowReasons slow_nodes, NodeId id,
                                              SlowReason reason) const;
  SlowEvent make_event(NodeId id, const Evidence& evidence, SlowReason reason) const;

  SlowNodeOptions options_;
  // Over the nodes that are not slow. `has_traffic` is set if any of them has some.
  CpuReport median_;
  // Moving means of `median_`.
  double typical_stalled_percent_ = 0;
  double typical_busy_percent_ = 0;
  // The upper quartile of the nodes within get_stall_margin(), and its moving mean.
  double upper_stalled_percent_ = 0;
  double mean_upper_stalled_percent_ = 0;
  // The number of slow nodes over its limit without pressure, up to 1.
  double used_limit_share_ = 0;
  Duration duration_since_surplus_return_{};
  // A decaying maximum of the median of CpuReport::stalled_percent less its lower quartile. Slow
  // nodes do not affect it, so it measures the noise of the reports.
  double spread_ = 0;
  std::map<NodeId, NodeState> states_;
  std::map<NodeId, SlowEvent> candidates_;
};

}  // namespace reckon
