#include "monitor/liveness/registration_service.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "map/zone_rules.h"
#include "monitor/liveness/process_probe.h"

namespace reckon {
namespace {

Result<void> validate_registration(const ClusterMap& map, const RegisterNodeRequest& request) {
  RECKON_RETURN_IF_ERROR(check_cluster_id(map, request.node.id, request.cluster_id));
  RECKON_RETURN_IF_ERROR(validate_node(request.node));
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.store_id == request.node.store_id && node.id != request.node.id) {
      return make_error(ErrorCode::InvalidArgument,
                        "node {} cannot register store {:016x}, which belongs to node {}",
                        request.node.id, node.store_id, node.id);
    }
  }
  return {};
}

// Only a host whose other nodes have stopped can have moved to another rack.
Task<Result<void>> check_rack_label(const MonitorContext& context, NodeInfo node) {
  const MapPointer map = context.state.get_map();
  for (const NodeInfo& other : map->get_nodes()) {
    if (other.id == node.id || other.host != node.host || other.rack == node.rack) continue;
    const BootId boot_id = map->get_liveness(other.id).boot_id;
    if (co_await probe_process(context, other.id, boot_id) != ProcessState::Running) continue;
    co_return make_error(ErrorCode::InvalidArgument,
                         "node {} names rack {:?}, but node {} is running on the same host {:?} in "
                         "rack {:?}; correct --rack, or give each machine a unique --host",
                         node.id, node.rack, other.id, node.host, other.rack);
  }
  co_return {};
}

// Returns another node that is up in the rack of `node`, in another zone than `node` names.
const NodeInfo* find_zone_conflict(const MapEditor& map, const NodeInfo& node) {
  if (node.zone.empty()) return nullptr;
  for (const NodeInfo* const other : map.list_nodes()) {
    if (other->id != node.id && other->rack == node.rack && !other->zone.empty() &&
        other->zone != node.zone && map.get_liveness(other->id).is_up) {
      return other;
    }
  }
  return nullptr;
}

// Only a rack whose other nodes have stopped can have moved to another zone.
Task<Result<void>> check_zone_label(const MonitorContext& context, NodeInfo node) {
  const MapEditor map(context.state.get_map());
  const NodeInfo* const other = find_zone_conflict(map, node);
  if (other == nullptr) co_return {};
  const BootId boot_id = map.get_liveness(other->id).boot_id;
  if (co_await probe_process(context, other->id, boot_id) != ProcessState::Running) co_return {};
  co_return make_error(ErrorCode::InvalidArgument,
                       "node {} names zone {:?}, but node {} is running in the same rack {:?} in "
                       "zone {:?}; correct --zone, or give each rack a unique --rack",
                       node.id, node.zone, other->id, node.rack, other->zone);
}

// A node may change its disk or its location, but a change of both suggests a duplicate id.
Result<void> check_same_server(const NodeInfo& known_node, const NodeInfo& node) {
  if (known_node.store_id == node.store_id ||
      (known_node.host == node.host && known_node.address == node.address)) {
    return {};
  }
  return make_error(ErrorCode::AlreadyExists,
                    "node {0} has its data in another directory, on host {1:?} at {2}; choose "
                    "another node id, or run `reckon node replace {0}` if that disk is gone",
                    node.id, known_node.host, known_node.address);
}

// Returns the highest boot id that a node with `liveness` can no longer get.
BootId get_last_boot_id(NodeLiveness liveness, const ClusterRecord& cluster) {
  return std::max(liveness.boot_id, cluster.boot_id_floor);
}

}  // namespace

Result<void> check_cluster_id(const ClusterMap& map, NodeId node_id, ClusterId cluster_id) {
  if (cluster_id == ClusterId{} || cluster_id == map.get_cluster_id()) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "the directory of node {} belongs to cluster {:016x}, but these monitors "
                    "serve cluster {:016x}",
                    node_id, cluster_id, map.get_cluster_id());
}

Result<void> record_monitor_zone(StateDraft& draft, const Address& address,
                                 const std::string& zone) {
  RECKON_RETURN_IF_ERROR(validate_zone(zone));
  if (zone.empty() || draft.get_map().get_settings().feature_level < kRelease05FeatureLevel) {
    return {};
  }
  const std::map<Address, std::string>& zones = draft.get_cluster_record().monitor_zones;
  if (!zones.contains(address) || zones.at(address) != zone) {
    draft.edit_cluster_record().monitor_zones[address] = zone;
  }
  return {};
}

Task<Result<RegisterNodeRequest::Reply>> RegistrationService::handle_request(
    RegisterNodeRequest request) {
  RECKON_CO_RETURN_IF_ERROR(validate_registration(*context_.state.get_map(), request));
  const NodeRecord record = context_.state.get_node_record(request.node.id);
  RECKON_CO_RETURN_IF_ERROR(check_mount_root(
      request.mount_point, {.path = record.mount_point, .root = record.mount_root}));
  if (const RegisterNodeRequest::Reply reply = make_reply(request);
      reply.is_registered || reply.boot_id != request.previous_boot_id) {
    co_return reply;
  }
  if (!co_await joins_.wait_for_admission(request.node.id)) co_return make_reply(request);
  // Another node may have registered meanwhile.
  RECKON_CO_RETURN_IF_ERROR(validate_registration(*context_.state.get_map(), request));
  const auto [checked_rack, reply_deadline] = registered_racks_[request.node.host];
  // A process answers probes with its boot id only once it has the reply to its registration.
  if (const MonotonicTime now = context_.scheduler.get_time();
      checked_rack != request.node.rack && now < reply_deadline) {
    co_await sleep_for(context_.scheduler, reply_deadline - now);
  }
  RECKON_CO_RETURN_IF_ERROR(co_await check_rack_label(context_, request.node));
  RECKON_CO_RETURN_IF_ERROR(co_await check_zone_label(context_, request.node));
  RECKON_CO_RETURN_IF_ERROR(co_await wait_for_previous_process(request.node.id));
  const Result<Epoch> epoch = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    // The node repeats its request, and the checks then see the concurrent registration.
    if (find_zone_conflict(draft.get_map(), request.node) != nullptr) return {};
    auto& [rack, deadline] = registered_racks_[request.node.host];
    if (rack != checked_rack && rack != request.node.rack) return {};
    rack = request.node.rack;
    deadline = context_.scheduler.get_time() + context_.options.probe_timeout;
    return register_process(draft, request);
  });
  RECKON_CO_RETURN_IF_ERROR(epoch);
  co_return make_reply(request);
}

Task<Result<void>> RegistrationService::wait_for_previous_process(NodeId id) {
  const BootId boot_id = context_.state.get_map()->get_liveness(id).boot_id;
  if (!context_.state.get_node_record(id).is_stopped &&
      co_await probe_process(context_, id, boot_id) == ProcessState::Running) {
    RECKON_COUNT_EVENT("monitor_duplicate_node_refused");
    co_return make_error(ErrorCode::AlreadyExists,
                         "another process is running as node {0}; see `reckon node show {0}`, and "
                         "stop it or choose another node id",
                         id);
  }
  // A new boot id seals the node's activations, as "down" does, so it waits for the same reason.
  const Duration remaining = leases_.get_expiry(id, boot_id) - context_.scheduler.get_time();
  if (context_.state.get_map()->get_liveness(id).is_up && remaining > 0s) {
    co_await sleep_for(context_.scheduler, remaining);
  }
  co_return {};
}

Result<void> RegistrationService::register_process(StateDraft& draft,
                                                   const RegisterNodeRequest& request) {
  NodeInfo node = request.node;
  NodeLiveness liveness = draft.get_map().get_liveness(node.id);
  if (get_last_boot_id(liveness, draft.get_cluster_record()) != request.previous_boot_id) return {};
  const std::vector<AccessKey>& keys = draft.get_cluster_record().access_keys.keys;
  if (!request.key_name.empty() &&
      std::ranges::count(keys, request.key_name, &AccessKey::name) == 0) {
    return make_error(ErrorCode::InvalidArgument, "key {:?} was revoked", request.key_name);
  }

  if (const auto pg = context_.state.get_pg_records().find_abandoning_pg(node.store_id)) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the directory of node {} has objects of pg {} from before `reckon pg reset`, "
        "and is unchanged; move it aside and start the node on an empty one",
        node.id, *pg);
  }

  if (const NodeInfo* const known_node = draft.get_map().find_node(node.id)) {
    if (!liveness.is_lost) RECKON_RETURN_IF_ERROR(check_same_server(*known_node, node));
    node.weight = known_node->weight;
    node.correction = known_node->correction;
  }
  const Result<std::string> zone = resolve_node_zone(draft.get_map(), node);
  RECKON_RETURN_IF_ERROR(zone);
  node.zone = *zone;
  RECKON_RETURN_IF_ERROR(draft.edit_map().set_node(node));
  // Placement would count a host once for each of its rack labels.
  RECKON_RETURN_IF_ERROR(draft.edit_map().move_host(node.host, node.rack));
  RECKON_RETURN_IF_ERROR(draft.edit_map().move_rack(node.rack, node.zone));
  liveness.boot_id = BootId{request.previous_boot_id.value + 1};
  liveness.is_lost = false;
  draft.set_liveness(node.id, liveness);
  NodeRecord& record = draft.edit_node_record(node.id);
  record.process_nonce = request.process_nonce;
  record.is_stopped = false;
  record.key_name = request.key_name;
  record.mount_point = request.mount_point.path;
  record.mount_root = request.mount_point.root;
  if (std::ranges::count(draft.get_cluster_record().removed_stores, node.store_id) > 0) {
    spdlog::warn("node {} was removed, so it registers as drained", node.id);
    record.is_drained = true;
    std::erase(draft.edit_cluster_record().removed_stores, node.store_id);
  }
  liveness_.admit_process(draft, node.id);
  spdlog::info("registering node {} with boot id {}", node.id, liveness.boot_id);
  return {};
}

RegisterNodeRequest::Reply RegistrationService::make_reply(
    const RegisterNodeRequest& request) const {
  const ClusterMap& map = *context_.state.get_map();
  const NodeId id = request.node.id;
  const NodeLiveness liveness = map.get_liveness(id);
  const bool is_registered =
      map.find_node(id) != nullptr &&
      context_.state.get_node_record(id).process_nonce == request.process_nonce;
  return {.is_registered = is_registered,
          .boot_id = is_registered
                         ? liveness.boot_id
                         : get_last_boot_id(liveness, context_.state.get_cluster_record()),
          .cluster_id = map.get_cluster_id(),
          .feature_level = map.get_feature_level()};
}

Task<Result<Epoch>> RegistrationService::handle_request(StopNodeRequest request) {
  const Result<Epoch> epoch = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    if (!draft.has_process(request.node_id, request.boot_id)) return {};
    spdlog::info("marking node {} down: it is stopping", request.node_id);
    draft.edit_node_record(request.node_id).is_stopped = true;
    draft.mark_node_down(request.node_id, DownReason::Stopped);
    return {};
  });
  if (epoch) leases_.release_leases(request.node_id, request.boot_id);
  co_return epoch;
}

Task<Result<Epoch>> RegistrationService::handle_request(RegisterMonitorRequest request) {
  co_return co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    const paxos::Members& members = context_.replica.get_members();
    if (!members.contains(request.id)) {
      return make_error(ErrorCode::NotFound, "monitor {} is not a member", request.id);
    }
    // A monitor that moves to another address starts without a record.
    const Address& address = members.at(request.id);
    const MountPoint recorded = draft.get_cluster_record().get_monitor_mount_point(address);
    RECKON_RETURN_IF_ERROR(check_mount_root(request.mount_point, recorded));
    RECKON_RETURN_IF_ERROR(record_monitor_zone(draft, address, request.zone));
    if (recorded.path == request.mount_point.path && recorded.root == request.mount_point.root)
      return {};
    draft.edit_cluster_record().monitor_mount_roots[address] = request.mount_point.root;
    draft.edit_cluster_record().monitor_mount_points[address] = request.mount_point.path;
    return {};
  });
}

}  // namespace reckon
