#include "monitor/admin/feature_level_service.h"

#include "monitor/node_caller.h"

namespace reckon {
namespace {

using LevelsByDaemon = std::map<std::string, FeatureLevel>;

std::vector<Member> list_node_processes(const ClusterMap& map) {
  std::vector<NodeId> ids;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!map.get_liveness(node.id).is_lost) ids.push_back(node.id);
  }
  return get_members(map, ids);
}

// Sends `request` to each of `daemons`, concurrently. Fails unless all reply.
template <typename Request>
Task<Result<LevelsByDaemon>> call_daemons(const MonitorContext& context,
                                          std::map<std::string, Destination> daemons,
                                          Request request) {
  const CallOptions options{.channel = Channel::Control};
  TaskScope scope;
  std::map<std::string, Future<Result<FeatureLevel>>> calls;
  for (const auto& [name, destination] : daemons) {
    calls.emplace(name, destination.server_id.get_node_id()
                            ? start_task(scope, call_node(context, destination, request, options))
                            : context.messenger.call(destination, request, options));
  }
  LevelsByDaemon levels;
  for (const auto& [name, call] : calls) {
    const Result<FeatureLevel> level = co_await call;
    if (!level) {
      co_return make_error(ErrorCode::Unsafe,
                           "{} did not confirm its feature level ({}); finalizing needs every "
                           "monitor, and every node that is not lost",
                           name, level.error().message);
    }
    levels[name] = *level;
  }
  co_return levels;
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
    nodes.try_emplace(fmt::format("node {}", id), id, map->find_node(id)->address);
  }
  std::map<std::string, Destination> daemons = nodes;
  for (const MonitorInfo& monitor : map->get_monitors()) {
    daemons.try_emplace(fmt::format("monitor {}", monitor.id), monitor.id, monitor.address);
  }

  const Result<FeatureLevel> level =
      (co_await call_daemons(context_, daemons, GetMaxFeatureLevelRequest{}))
          .and_then(find_common_level);
  RECKON_CO_RETURN_IF_ERROR(level);
  RECKON_CO_RETURN_IF_ERROR(
      (co_await call_daemons(context_, nodes, RequireFeatureLevelRequest{*level}))
          .map_error(report_partial_effect));

  const auto raise_level = [&](StateDraft& draft) -> Result<void> {
    // A node that registers after this edit records the level of its registration reply.
    if (list_node_processes(*draft.get_map().build_map()) != processes) {
      return tl::unexpected(
          report_partial_effect({ErrorCode::Unsafe, "a node started during the finalization"}));
    }
    return draft.edit_map().set_feature_level(*level);
  };
  RECKON_CO_RETURN_IF_ERROR(co_await changes_.commit_edit(
      request.origin, fmt::format("finalize feature level {}", *level), raise_level));
  co_return level;
}

}  // namespace reckon
