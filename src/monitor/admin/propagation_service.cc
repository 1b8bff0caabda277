#include "monitor/admin/propagation_service.h"

#include "map/feature_level.h"

namespace reckon {
namespace {

// A gateway that has not polled for this long is presumed to be gone for good.
constexpr Duration kGatewayRemovalTimeout = 10min;

struct GetKeyVersionRequest {
  static constexpr MessageType kType{541};
  using Reply = uint64_t;

  bool requires_leader = false;
};

bool has_stopped(const ReplicatedState& state, NodeId id) {
  const NodeLiveness liveness = state.get_map()->get_liveness(id);
  const NodeRecord record = state.get_node_record(id);
  if (liveness.is_up) return false;
  return liveness.is_lost || record.is_stopped ||
         (record.last_down_event && record.last_down_event->reason == DownReason::ProcessExited);
}

}  // namespace

uint64_t get_directory_version(const ReplicatedState& state) {
  const ClusterRecord& record = state.get_cluster_record();
  const MapSettings& settings = state.get_map()->get_settings();
  const uint64_t created_pool_count = settings.next_pool_id.value - 1;
  const uint64_t deleted_pool_count = created_pool_count - settings.pools.size();
  const uint64_t fencing_pool_count =
      std::ranges::count(settings.pools, PoolPhase::Fencing, &PoolInfo::phase);
  return record.access_keys.version + record.buckets.version + created_pool_count +
         fencing_pool_count + 2 * deleted_pool_count;
}

void serve_key_version(const MonitorContext& context) {
  context.messenger.register_handler<GetKeyVersionRequest>(
      {Role::Monitor}, [&context](GetKeyVersionRequest request, const auto& responder) {
        if (request.requires_leader && !context.replica.is_leader()) {
          return responder.send_result(
              make_error(ErrorCode::NotLeader, "monitor {} is not the leader", context.options.id));
        }
        responder.send_reply(context.state.get_cluster_record().access_keys.version);
      });
}

Task<Result<void>> check_keys_current(const MonitorContext& context, Address leader,
                                      Duration timeout) {
  const uint64_t own_version = context.state.get_cluster_record().access_keys.version;
  const Result<uint64_t> version = co_await context.messenger.call(
      leader, GetKeyVersionRequest{.requires_leader = true}, {timeout});
  // A leader of release 0.2 does not know the request.
  if (has_error_code(version, ErrorCode::ProtocolError)) co_return {};
  RECKON_CO_RETURN_IF_ERROR(version);
  if (*version <= own_version) co_return {};
  co_return make_error(ErrorCode::NotLeader, "the leader has key version {}, and this monitor {}",
                       *version, own_version);
}

PropagationService::PropagationService(const MonitorContext& context, EditQueue& edits)
    : context_(context),
      edits_(edits),
      tracker_(context.state.get_cluster_record().gateway_names, context.scheduler.get_time()) {
  tasks_.spawn(remove_silent_gateways());
}

void PropagationService::record_heartbeats(const RelayRequest& request) {
  for (const auto& [id, heartbeat] : request.heartbeats) {
    if (context_.state.get_map()->find_node(id) == nullptr) continue;
    tracker_.record_heartbeat(id, heartbeat.boot_id, heartbeat.access_key_version,
                              context_.scheduler.get_time());
  }
}

Task<Result<void>> PropagationService::record_poll(GetDirectoryRequest request) {
  const std::string name = get_gateway_name(request);
  if (name.empty()) co_return {};
  if (request.has_stopped) {
    tracker_.remove_gateway(name);
  } else {
    tracker_.record_poll(request, context_.scheduler.get_time());
    if (context_.state.get_cluster_record().gateway_names.contains(name)) co_return {};
  }
  co_return co_await save_gateway_names();
}

Task<Result<void>> PropagationService::save_gateway_names() {
  if (context_.state.get_map()->get_feature_level() < kRelease03FeatureLevel ||
      context_.state.get_cluster_record().gateway_names == tracker_.list_gateway_names()) {
    co_return {};
  }
  RECKON_CO_RETURN_IF_ERROR(co_await edits_.commit_edit([this](StateDraft& draft) -> Result<void> {
    draft.edit_cluster_record().gateway_names = tracker_.list_gateway_names();
    return {};
  }));
  co_return {};
}

// A pg whose members are all cut off from the monitors keeps serving (P5), and those nodes extend
// the lease of a gateway on their side indefinitely.
bool PropagationService::can_silent_nodes_serve() const {
  PropagationReport report;
  add_nodes(report, /*is_for_gateways_only=*/true);
  const size_t silent_count = tracker_.count_silent_nodes(report, context_.scheduler.get_time());
  return std::ranges::any_of(context_.state.get_map()->get_pools(), [&](const PoolInfo& pool) {
    return silent_count >= pool.replica_count;
  });
}

Task<void> PropagationService::remove_silent_gateways() {
  while (true) {
    co_await sleep_for(context_.scheduler, kGatewayRemovalTimeout / 10);
    if (can_silent_nodes_serve()) continue;
    tracker_.remove_silent_gateways(context_.scheduler.get_time() - kGatewayRemovalTimeout);
    std::ignore = co_await save_gateway_names();
  }
}

Task<Result<PropagationReport>> PropagationService::handle_request(
    CheckPropagationRequest request) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  PropagationReport report{request.version.value_or(
      AccessVersion{context_.state.get_cluster_record().access_keys.version,
                    get_directory_version(context_.state)})};
  if (!request.is_for_gateways_only) co_await add_monitors(report);
  add_nodes(report, request.is_for_gateways_only);
  tracker_.add_gateways(report, context_.scheduler.get_time());
  if (request.is_for_gateways_only) report.unconfirmed.nodes = report.inactive.nodes = {};
  co_return report;
}

void PropagationService::add_nodes(PropagationReport& report, bool is_for_gateways_only) const {
  const ClusterMap& map = *context_.state.get_map();
  // A change of a bucket leaves the key version as it was, so that version proves no contact.
  const uint64_t key_version = is_for_gateways_only ? UINT64_MAX : report.version.keys;
  for (const NodeInfo& node : map.get_nodes()) {
    if (tracker_.has_node_confirmed(node.id, map.get_liveness(node.id).boot_id, key_version)) {
      continue;
    }
    const bool is_inactive = has_stopped(context_.state, node.id);
    (is_inactive ? report.inactive : report.unconfirmed).nodes.insert(node.id);
  }
}

Task<void> PropagationService::add_monitors(PropagationReport& report) const {
  std::map<MonitorId, Future<Result<uint64_t>>> calls;
  for (const auto& [id, address] : context_.replica.get_members()) {
    if (id == context_.options.id) continue;
    calls[id] = context_.messenger.call({id, address}, GetKeyVersionRequest{},
                                        {context_.options.probe_timeout, Channel::Control});
  }
  for (const auto& [id, call] : calls) {
    const Result<uint64_t> version = co_await call;
    if (version && *version >= report.version.keys) continue;
    const bool is_inactive = has_error_code(version, ErrorCode::ConnectFailed);
    (is_inactive ? report.inactive : report.unconfirmed).monitors.insert(id);
  }
}

}  // namespace reckon
