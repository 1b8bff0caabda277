#include "monitor/admin/feature_level_service.h"

#include "monitor/liveness/registration_service.h"
#include "monitor/node_caller.h"

namespace reckon {
namespace {

// By daemon name, such as "node 3".
using LevelsByDaemon = std::map<std::string, FeatureLevel>;
using ZonesByDaemon = std::map<std::string, std::string>;

std::string name_daemon(NodeId id) { return fmt::format("node {}", id); }
std::string name_daemon(MonitorId id) { return fmt::format("monitor {}", id); }

std::vector<Member> list_node_processes(const ClusterMap& map) {
  std::vector<NodeId> ids;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!map.get_liveness(node.id).is_lost) ids.push_back(node.id);
  }
  return get_members(map, ids);
}

// Sends `request` to each of `daemons`, concurrently. Fails unless all reply.
template <typename Request>
Task<Result<std::map<std::string, typename Request::Reply>>> call_daemons(
    const MonitorContext& context, std::map<std::string, Destination> daemons, Request request) {
  const CallOptions options{.channel = Channel::Control};
  TaskScope scope;
  std::map<std::string, Future<Result<typename Request::Reply>>> calls;
  for (const auto& [name, destination] : daemons) {
    calls.emplace(name, destination.server_id.get_node_id()
                            ? start_task(scope, call_node(context, destination, request, options))
                            : context.messenger.call(destination, request, options));
  }
  std::map<std::string, typename Request::Reply> replies;
  for (const auto& [name, call] : calls) {
    const Result<typename Request::Reply> reply = co_await call;
    if (!reply) {
      co_return make_error(ErrorCode::Unsafe,
                           "{} did not confirm its feature level ({}); finalizing needs every "
                           "monitor, and every node that is not lost",
                           name, reply.error().message);
    }
    replies[name] = *reply;
  }
  co_return replies;
}

Result<FeatureLevel> find_common_level(const LevelsByDaemon& levels) {
  const auto [lowest, highest] =
      std::ranges::minmax_element(levels, {}, &LevelsByDaemon::value_type::second);
  if (lowest->second == highest->second) return lowest->second;
  return make_error(
      ErrorCode::Unsafe,
      "{} supports only feature level {}, and {} level {}; upgrade every daemon first",
      lowest->first, lowest->second, highest->first, highest->second);
}

// Returns the zone of each rack that has a node with a label.
Result<std::map<std::string, std::string>> find_rack_zones(const ClusterMap& map,
                                                           const ZonesByDaemon& labels) {
  std::map<std::string, std::string> zones;
  for (const NodeInfo& node : map.get_nodes()) {
    const auto label = labels.find(name_daemon(node.id));
    if (label == labels.end() || label->second.empty()) continue;
    const std::string& zone = zones.try_emplace(node.rack, label->second).first->second;
    if (zone == label->second) continue;
    return make_error(ErrorCode::InvalidArgument,
                      "node {} names zone {:?}, but another node of rack {:?} names zone {:?}; "
                      "restart them with the same --zone",
                      node.id, label->second, node.rack, zone);
  }
  return zones;
}

Result<void> record_zones(StateDraft& draft, const ClusterMap& map, const ZonesByDaemon& labels) {
  const auto rack_zones = find_rack_zones(map, labels);
  RECKON_RETURN_IF_ERROR(rack_zones);
  for (const auto& [rack, zone] : *rack_zones) {
    RECKON_RETURN_IF_ERROR(draft.edit_map().move_rack(rack, zone));
  }
  for (const MonitorInfo& monitor : map.get_monitors()) {
    const auto label = labels.find(name_daemon(monitor.id));
    if (label == labels.end()) continue;
    RECKON_RETURN_IF_ERROR(record_monitor_zone(draft, monitor.address, label->second));
  }
  return {};
}

Error report_partial_effect(const Error& error) {
  return {
      ErrorCode::OutcomeUnknown,
      error.message + "; some nodes may already refuse the earlier release, so repeat the command"};
}

}  // namespace

Task<Result<FeatureLevel>> FeatureLevelService::handle_request(FinalizeUpgradeRequest request) {
  const MapPointer map = context_.state.get_map();
  const std::vector<Member> processes = list_node_processes(*map);
  std::map<std::string, Destination> nodes;
  for (const Member& process : processes) {
    const NodeId id = process.node_id;
    nodes.try_emplace(name_daemon(id), id, map->find_node(id)->address);
  }
  std::map<std::string, Destination> daemons = nodes;
  for (const MonitorInfo& monitor : map->get_monitors()) {
    daemons.try_emplace(name_daemon(monitor.id), monitor.id, monitor.address);
  }

  const Result<FeatureLevel> level =
      (co_await call_daemons(context_, daemons, GetMaxFeatureLevelRequest{}))
          .and_then(find_common_level);
  RECKON_CO_RETURN_IF_ERROR(level);
  Result<ZonesByDaemon> labels;
  if (map->get_feature_level() < kRelease05FeatureLevel) {
    labels = co_await call_daemons(context_, daemons, GetZoneRequest{});
    RECKON_CO_RETURN_IF_ERROR(labels);
    RECKON_CO_RETURN_IF_ERROR(find_rack_zones(*map, *labels));
  }
  RECKON_CO_RETURN_IF_ERROR(
      (co_await call_daemons(context_, nodes, RequireFeatureLevelRequest{*level}))
          .map_error(report_partial_effect));

  const auto raise_level = [&](StateDraft& draft) -> Result<void> {
    // A node that registers after this edit records the level of its registration reply.
    if (list_node_processes(*draft.get_map().build_map()) != processes) {
      return tl::unexpected(
          report_partial_effect({ErrorCode::Unsafe, "a node started during the finalization"}));
    }
    RECKON_RETURN_IF_ERROR(draft.edit_map().set_feature_level(*level));
    return record_zones(draft, *map, *labels);
  };
  RECKON_CO_RETURN_IF_ERROR(co_await changes_.commit_edit(
      request.origin, fmt::format("finalize feature level {}", *level), raise_level));
  co_return level;
}

Task<Result<Epoch>> FeatureLevelService::handle_request(RequireClientLevelRequest request) {
  co_return co_await changes_.commit_edit(
      request.origin, fmt::format("require client level {}", request.level),
      [&](StateDraft& draft) { return draft.edit_map().raise_min_client_level(request.level); });
}

}  // namespace reckon
