#include "monitor/state/state_draft.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "monitor/state/slow_node_limits.h"
#include "monitor/state/witness_set.h"

namespace reckon {

NodeRecord StateDraft::get_node_record(NodeId id) const {
  const auto record = change_.node_records.find(id);
  return record == change_.node_records.end() ? base_.get_node_record(id) : record->second;
}

const ClusterRecord& StateDraft::get_cluster_record() const {
  return change_.cluster_record ? *change_.cluster_record : base_.get_cluster_record();
}

NodeRecord& StateDraft::edit_node_record(NodeId id) {
  return change_.node_records.try_emplace(id, base_.get_node_record(id)).first->second;
}

ClusterRecord& StateDraft::edit_cluster_record() {
  if (!change_.cluster_record) change_.cluster_record = base_.get_cluster_record();
  return *change_.cluster_record;
}

BucketSettings& StateDraft::edit_bucket(PoolId pool) {
  BucketTable& buckets = edit_cluster_record().buckets;
  ++buckets.version;
  return buckets.settings[pool];
}

bool StateDraft::has_new_change(ChangeId id) const {
  return std::ranges::any_of(change_.admin_changes,
                             [&](const AdminChange& change) { return change.origin.id == id; });
}

bool StateDraft::has_process(NodeId id, BootId boot_id) const {
  return map_.find_node(id) != nullptr && map_.get_liveness(id).boot_id == boot_id;
}

void StateDraft::set_liveness(NodeId id, NodeLiveness liveness) {
  const Result<void> result = map_.set_liveness(id, liveness);
  RECKON_ASSERT(result, "{}", result.error().message);
}

void StateDraft::mark_node_up(NodeId id) {
  if (base_.get_pg_records().find_abandoning_pg(map_.find_node(id)->store_id)) return;
  if (!map_.get_liveness(id).is_up) {
    edit_node_record(id).unconfirmed_up_epoch = Epoch{base_.get_map()->get_epoch().value + 1};
  }
  set_liveness(id, {.boot_id = map_.get_liveness(id).boot_id,
                    .is_up = true,
                    .is_in = !get_node_record(id).is_drained});
}

void StateDraft::mark_node_down(NodeId id, DownReason reason) {
  NodeLiveness liveness = map_.get_liveness(id);
  if (!liveness.is_up) return;
  liveness.is_up = false;
  set_liveness(id, liveness);
  edit_node_record(id).last_down_event = {Epoch{base_.get_map()->get_epoch().value + 1}, reason};
}

void StateDraft::mark_node_out(NodeId id) {
  NodeLiveness liveness = map_.get_liveness(id);
  liveness.is_in = false;
  set_liveness(id, liveness);
}

void StateDraft::mark_node_slow(NodeId id, SlowEvent event) {
  NodeLiveness liveness = map_.get_liveness(id);
  liveness.is_slow = true;
  set_liveness(id, liveness);
  event.epoch = Epoch{base_.get_map()->get_epoch().value + 1};
  edit_node_record(id).last_slow_event = event;
}

void StateDraft::clear_slow_flag(NodeId id, std::string_view cause) {
  RECKON_COUNT_EVENT("monitor_slow_flag_cleared");
  spdlog::info("node {} is no longer marked slow: {}", id, cause);
  NodeLiveness liveness = map_.get_liveness(id);
  liveness.is_slow = false;
  set_liveness(id, liveness);
}

void StateDraft::restore_required_nodes() {
  if (!map_.has_changes()) return;
  SlowReasons slow_nodes;
  for (const NodeInfo& node : base_.get_map()->get_nodes()) {
    if (!map_.get_liveness(node.id).is_slow) continue;
    slow_nodes[node.id] = get_node_record(node.id).last_slow_event.value_or(SlowEvent{}).reason;
  }
  if (slow_nodes.empty()) return;
  for (const NodeId id : select_required_nodes(*map_.build_map(), slow_nodes)) {
    RECKON_COUNT_EVENT("monitor_slow_node_required");
    clear_slow_flag(id, "a pool needs its host, failure domain or capacity");
  }
}

std::optional<StateChange> StateDraft::build_change() const {
  StateChange change = change_;
  if (map_.has_changes()) change.map_delta = map_.build_delta();
  if (change.map_delta && get_cluster_record().changed_witnesses) {
    std::set<NodeId> node_ids = list_changed_witnesses(*base_.get_map(), *change.map_delta);
    if (!node_ids.empty()) {
      change.cluster_record = get_cluster_record();
      change.cluster_record->changed_witnesses->merge(node_ids);
    }
  }
  if (change.map_delta || change.cluster_record || !change.node_records.empty() ||
      !change.admin_changes.empty()) {
    return change;
  }
  return std::nullopt;
}

}  // namespace reckon
