#pragma once

#include "map/map_editor.h"
#include "monitor/state/replicated_state.h"

namespace reckon {

// The committed state plus the edits that will share the next epoch.
class StateDraft {
 public:
  explicit StateDraft(const ReplicatedState& base) : base_(base), map_(base.get_map()) {}

  const MapEditor& get_map() const { return map_; }
  NodeRecord get_node_record(NodeId id) const;
  const ClusterRecord& get_cluster_record() const;

  MapEditor& edit_map() { return map_; }
  NodeRecord& edit_node_record(NodeId id);
  ClusterRecord& edit_cluster_record();
  BucketSettings& edit_bucket(PoolId pool);

  void add_change(AdminChange change) { change_.admin_changes.push_back(std::move(change)); }
  // Requires a call of add_change() too.
  void reset_pgs(const std::set<PgId>& pgs) { change_.reset_pgs.insert(pgs.begin(), pgs.end()); }
  // Returns whether add_change() was called with `id`.
  bool has_new_change(ChangeId id) const;

  // Returns whether the node is in the map with this boot id.
  bool has_process(NodeId id, BootId boot_id) const;

  // These require a node that is in the map.
  void set_liveness(NodeId id, NodeLiveness liveness);
  // Also marks the node in, unless it is drained. Has no effect on an abandoned store.
  void mark_node_up(NodeId id);
  void mark_node_down(NodeId id, DownReason reason);
  void mark_node_out(NodeId id);
  // Sets the epoch of `event`. Has no effect on a node that is down or out.
  void mark_node_slow(NodeId id, SlowEvent event);
  // Logs `cause`.
  void clear_slow_flag(NodeId id, std::string_view cause);

  // Call this after the last edit. The slow nodes that a pool needs then return in the same epoch
  // as the change that causes the need.
  void restore_required_nodes();

  // Returns nothing if no edit had an effect.
  std::optional<StateChange> build_change() const;

 private:
  const ReplicatedState& base_;
  MapEditor map_;
  StateChange change_;
};

}  // namespace reckon
