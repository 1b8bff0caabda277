#pragma once

#include "monitor/liveness/failure_detector.h"
#include "monitor/liveness/flap_damper.h"
#include "monitor/liveness/return_limiter.h"
#include "monitor/liveness/slow_node_detector.h"
#include "monitor/relay_messages.h"
#include "monitor/state/edit_queue.h"
#include "monitor/state/lease_table.h"

namespace reckon {

// Grants leases and marks nodes up, down, slow and out, on the leader.
//
// Members seal an activation when they see one of its nodes down, and cannot read keys with pending
// writes until its successor starts, which needs that node's lease to have expired. So a suspect
// first loses its renewals, and is marked down when its lease expires
// (journal/lease-before-down.md). Many suspects are marked down at once, so that their long peering
// overlaps that wait (journal/rack-failure.md). A node is marked slow only after its lease has
// expired too, so that no successor waits for it.
class LivenessService {
 public:
  LivenessService(const MonitorContext& context, EditQueue& edits, LeaseTable& leases);

  // Does not set the reply's `cluster_time`.
  Task<Result<RelayRequest::Reply>> handle_request(RelayRequest request);

  // Marks up a node whose new process has just got its boot id in `draft`, or holds it down.
  void admit_process(StateDraft& draft, NodeId id);

  const FailureDetector& get_detector() const { return detector_; }
  // Returns the nodes that send heartbeats but are kept down.
  const std::set<NodeId>& get_held_down_nodes() const { return held_down_nodes_; }

 private:
  struct NodeState {
    FlapDamper damper;
    // Excludes time in maintenance mode, and time in which the node's whole rack was down.
    Duration down_duration{};
    bool has_edit_in_flight = false;
  };

  NodeState& get_node_state(NodeId id);
  bool is_current_process(NodeId id, BootId boot_id) const;
  bool is_holding_down(NodeId id);

  Task<void> run_ticks();
  void mark_returned_nodes_up(const ClusterMap& map, Duration elapsed);
  // Returns whether the node is down and awaits only the ReturnLimiter.
  bool evaluate_return(const ClusterMap& map, const NodeInfo& node, Duration elapsed);
  void detect_partition(const ClusterMap& map);
  void mark_suspects_down(const ClusterMap& map);
  void evaluate_slow_nodes(const ClusterMap& map, Duration elapsed);
  void mark_candidates_slow(const ClusterMap& map);
  bool has_lease(const ClusterMap& map, NodeId id) const;
  void mark_absent_nodes_out(const ClusterMap& map, Duration elapsed);
  // Returns whether the rack of `absent_node`, which has no node up, is to be marked out now.
  bool evaluate_absent_rack(const ClusterMap& map, const NodeInfo& absent_node, Duration elapsed);

  // Ends the hold-down of nodes without which some pg cannot serve.
  Task<void> release_needed_nodes();

  // Periodically copies each NodeState that has changed into its NodeRecord.
  Task<void> save_node_states();
  static void save_node_state(StateDraft& draft, NodeId id, const NodeState& state);
  // Marks the node down in `draft`, and raises its penalty.
  void record_failure(StateDraft& draft, NodeId id, DownReason reason);

  void mark_node_up(NodeId id, Duration report_grace_period);
  void mark_node_down(NodeId id, DownReason reason);
  // Runs `edit` unless an earlier edit, such as `reckon node lost`, changes the node's liveness.
  Task<void> commit_node_edit(NodeId id, Callback<StateDraft&> edit);

  const MonitorContext& context_;
  const FailureDetectorOptions& options_;
  EditQueue& edits_;
  LeaseTable& leases_;
  FailureDetector detector_;
  SlowNodeDetector slow_nodes_;
  // The time that `slow_nodes_` has yet to see.
  Duration unevaluated_duration_{};
  ReturnLimiter return_limiter_;
  // The number of suspects that were up at the last tick, and when it last rose.
  size_t suspect_count_ = 0;
  MonotonicTime last_suspicion_time_;
  // Until then, heartbeat replies have `suspects_partition`.
  MonotonicTime partition_suspicion_end_time_ = MonotonicTime::min();
  NodeTable<NodeState> node_states_;
  std::set<NodeId> held_down_nodes_;
  // By rack. Not replicated, so an election restarts it.
  std::map<std::string, Duration, std::less<>> rack_down_durations_;
  TaskScope tasks_;
};

}  // namespace reckon
