#include "monitor/admin/node_admin_service.h"

#include "map/movement.h"
#include "monitor/admin/copy_survey.h"
#include "monitor/pg_records/pg_health.h"

namespace reckon {
namespace {

bool declares_store_lost(NodeAction action) {
  return action == NodeAction::Replace || action == NodeAction::DeclareLost;
}

Result<NodeInfo> get_node(const MapEditor& map, NodeId id) {
  if (const NodeInfo* const node = map.find_node(id)) return *node;
  return make_error(ErrorCode::NotFound, "node {} is not in the map", id);
}

// Makes the compare-and-swap of every registration that is in flight for a node with `liveness`
// fail. Its sender may be dead, and must then not bring the node back.
void invalidate_registrations(StateDraft& draft, NodeLiveness liveness) {
  BootId& floor = draft.edit_cluster_record().boot_id_floor;
  floor = BootId{std::max(floor, liveness.boot_id).value + 1};
}

// A supervisor restarts the process of a removed node, which must not undo the removal.
void record_removed_store(StateDraft& draft, NodeId id) {
  constexpr size_t kMaxStoreCount = 1024;
  const NodeInfo* const node = draft.get_map().find_node(id);
  if (node == nullptr) return;
  std::vector<StoreId>& stores = draft.edit_cluster_record().removed_stores;
  if (stores.size() == kMaxStoreCount) stores.erase(stores.begin());
  stores.push_back(node->store_id);
}

void apply_action(StateDraft& draft, NodeAction action, NodeId id) {
  NodeLiveness liveness = draft.get_map().get_liveness(id);
  if (action == NodeAction::Remove) {
    record_removed_store(draft, id);
    if (draft.edit_map().remove_node(id)) invalidate_registrations(draft, liveness);
    return;
  }
  if (declares_store_lost(action)) {
    invalidate_registrations(draft, liveness);
    liveness.is_lost = true;
    liveness.is_in = liveness.is_in && action == NodeAction::Replace;
  } else {
    draft.edit_node_record(id).is_drained = action == NodeAction::Drain;
    liveness.is_in = action == NodeAction::CancelDrain && !liveness.is_lost;
  }
  draft.set_liveness(id, liveness);
}

Result<void> set_node_field(MapEditor& map, uint32_t NodeInfo::* field,
                            const std::map<NodeId, uint32_t>& values) {
  for (const auto& [id, value] : values) {
    Result<NodeInfo> node = get_node(map, id);
    RECKON_RETURN_IF_ERROR(node);
    (*node).*field = value;
    RECKON_RETURN_IF_ERROR(map.set_node(*node));
  }
  return {};
}

// The sender has checked the capacity for `expected_placement`, which takes too long for a monitor.
Result<void> check_placement_change(const MapEditor& before, const MapEditor& after,
                                    uint64_t expected_placement) {
  const MapPointer map = before.build_map();
  if (expected_placement != 0 && expected_placement != hash_placement(*map)) {
    return make_error(ErrorCode::ConditionFailed,
                      "the placement has changed meanwhile; repeat the command");
  }
  return check_host_count(*map, *after.build_map());
}

Result<void> check_drain(const MapEditor& map, const ChangeNodesRequest& request) {
  MapEditor planned_map = map;
  for (const NodeId id : request.node_ids) {
    NodeLiveness liveness = map.get_liveness(id);
    liveness.is_in = request.action == NodeAction::CancelDrain;
    RECKON_RETURN_IF_ERROR(planned_map.set_liveness(id, liveness));
  }
  return check_placement_change(map, planned_map, request.expected_placement);
}

std::string describe_request(const ChangeNodesRequest& request) {
  constexpr std::array kActionNames = {"drain", "cancel the drain of", "replace", "declare lost",
                                       "remove"};
  return fmt::format("{} {}{}", kActionNames.at(static_cast<size_t>(request.action)),
                     format_node_ids(request.node_ids),
                     request.accepts_data_loss ? ", accepting data loss" : "");
}

std::string describe_request(const SetWeightsRequest& request) {
  std::string text = fmt::format("set weights: correction_count={}", request.corrections.size());
  for (const auto& [id, weight] : request.weights) {
    text += fmt::format(" node{}={:g}", id, static_cast<double>(weight) / kUnitWeight);
  }
  return text;
}

}  // namespace

NodeAdminService::NodeAdminService(const MonitorContext& context, ChangeExecutor& changes,
                                   const LivenessService& liveness)
    : context_(context),
      changes_(changes),
      liveness_(liveness),
      stored_data_scans_(context, [this](const auto& request, MonotonicTime /*arrival_time*/) {
        return check_stored_data(request);
      }) {}

Task<Result<Epoch>> NodeAdminService::handle_request(ChangeNodesRequest request) {
  const bool gives_up_stores =
      request.action == NodeAction::Remove || declares_store_lost(request.action);
  Result<NodeStates> surveyed_states =
      check_node_states(MapEditor(context_.state.get_map()), request).map([] {
        return NodeStates();
      });
  if (surveyed_states && gives_up_stores) {
    surveyed_states =
        co_await stored_data_scans_.wait_for_scan({.action = request.action,
                                                   .node_ids = request.node_ids,
                                                   .accepts_data_loss = request.accepts_data_loss});
  }
  co_return co_await changes_.commit_edit(
      request.origin, describe_request(request), [&](StateDraft& draft) -> Result<void> {
        RECKON_RETURN_IF_ERROR(surveyed_states);
        RECKON_RETURN_IF_ERROR(check_node_states(draft.get_map(), request));
        for (const auto& [id, surveyed] : *surveyed_states) {
          const NodeLiveness liveness = draft.get_map().get_liveness(id);
          if (liveness.boot_id == surveyed.boot_id && !liveness.is_lost) continue;
          return make_error(
              ErrorCode::Unsafe,
              "node {} restarted or was lost during the check of its copies; repeat the command",
              id);
        }
        if (!gives_up_stores) RECKON_RETURN_IF_ERROR(check_drain(draft.get_map(), request));
        for (const NodeId id : request.node_ids) apply_action(draft, request.action, id);
        return {};
      });
}

Task<Result<Epoch>> NodeAdminService::handle_request(SetWeightsRequest request) {
  co_return co_await changes_.commit_edit(
      request.origin, describe_request(request), [&](StateDraft& draft) -> Result<void> {
        MapEditor map = draft.get_map();
        RECKON_RETURN_IF_ERROR(set_node_field(map, &NodeInfo::weight, request.weights));
        RECKON_RETURN_IF_ERROR(set_node_field(map, &NodeInfo::correction, request.corrections));
        RECKON_RETURN_IF_ERROR(
            check_placement_change(draft.get_map(), map, request.expected_placement));
        draft.edit_map() = std::move(map);
        return {};
      });
}

Result<void> NodeAdminService::check_node_states(const MapEditor& map,
                                                 const ChangeNodesRequest& request) const {
  for (const NodeId id : request.node_ids) {
    const NodeLiveness liveness = map.get_liveness(id);
    if (request.action == NodeAction::Remove) {
      if (!liveness.is_in || liveness.is_lost) continue;
      return make_error(ErrorCode::Unsafe,
                        "node {0} is in; run `reckon node drain {0}` first, or `reckon node lost "
                        "{0}` if its disk is gone",
                        id);
    }
    RECKON_RETURN_IF_ERROR(get_node(map, id));
    if (declares_store_lost(request.action) &&
        (liveness.is_up || liveness_.get_held_down_nodes().contains(id))) {
      return make_error(ErrorCode::Unsafe,
                        "node {0} is running; stop it first, or use `reckon node drain {0}`", id);
    }
  }
  return {};
}

Task<Result<NodeAdminService::NodeStates>> NodeAdminService::check_stored_data(
    const ChangeNodesRequest& request) const {
  const bool is_removal = request.action == NodeAction::Remove;
  std::set<NodeId> undrained_nodes;
  std::set<NodeId> sole_holders;
  const CopySurvey survey = co_await survey_copies(context_, request.node_ids);
  const ClusterMap& map = *survey.map;
  // A node that is up in `map` would count as a copy of its own data.
  RECKON_CO_RETURN_IF_ERROR(check_node_states(MapEditor(survey.map), request));
  const auto check_holder = [&](PgId pg, const auto& holder, const auto& is_needed) {
    if (!request.node_ids.contains(holder.node_id) || !map.find_node(holder.node_id)) return;
    if (is_removal && !is_store_lost(map, holder.node_id, holder.store_id)) {
      undrained_nodes.insert(holder.node_id);
    } else if (map.find_pool(pg.pool)->phase != PoolPhase::Fencing && is_needed()) {
      sole_holders.insert(holder.node_id);
    }
  };
  co_await visit_surveyed_records(
      context_, survey, [&](PgId pg, const PgRecord& record, const SlotTable* table) {
        for (const Holder& holder : record.holders) {
          check_holder(pg, holder, [&] { return holds_unreachable_data(map, record, holder); });
        }
        for (const SlotHolder& holder : list_slot_holders(table)) {
          check_holder(pg, holder, [&] { return has_unreachable_shards(map, record, *table); });
        }
      });

  if (!sole_holders.empty() && !request.accepts_data_loss) {
    co_return make_error(
        ErrorCode::Unsafe,
        "the last copy of some data may be on {}: {}; `reckon status` names the nodes to bring "
        "back; pass --accept-data-loss only if the disk is unreadable",
        format_node_ids(sole_holders),
        survey.unverified_nodes.empty()
            ? "no node that is up holds it"
            : fmt::format("the copies on {} are corrupt, incomplete or unreachable",
                          format_node_ids(survey.unverified_nodes)));
  }
  if (!undrained_nodes.empty()) {
    co_return make_error(ErrorCode::Unsafe,
                         "some pgs have not yet moved off {}; wait for `reckon node drain`",
                         format_node_ids(undrained_nodes));
  }
  NodeStates states;
  for (const NodeId id : survey.asked_nodes) states[id] = map.get_liveness(id);
  co_return states;
}

}  // namespace reckon
