#include "monitor/admin/propagation_service.h"

namespace reckon {
namespace {

// A gateway is no longer named once its lease has been expired for this long.
constexpr Duration kGatewayRemovalTimeout = 10min;

struct GetKeyVersionRequest {
  static constexpr MessageType kType{541};
  using Reply = uint64_t;

  bool requires_leader = false;
};

// A refused connection is no evidence, since a firewall can refuse it for a running process.
bool has_stopped(const ReplicatedState& state, NodeId id) {
  const NodeLiveness liveness = state.get_map()->get_liveness(id);
  return !liveness.is_up && (liveness.is_lost || state.get_node_record(id).is_stopped);
}

uint64_t count_in_nodes(const ClusterMap& map) {
  return std::ranges::count_if(
      map.get_nodes(), [&](const NodeInfo& node) { return map.get_liveness(node.id).is_in; });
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
  const ClusterMap& map = *context_.state.get_map();
  for (const auto& [id, heartbeat] : request.heartbeats) {
    if (map.find_node(id) == nullptr) continue;
    // A node measures its contact by its read leases, and gets none while it is down.
    const bool has_leader = map.get_liveness(id).is_up && !heartbeat.report.lacks_leader_contact;
    tracker_.record_heartbeat(id, heartbeat, has_leader, context_.scheduler.get_time());
  }
}

Task<Result<void>> PropagationService::record_poll(GetDirectoryRequest request) {
  const std::string name = get_gateway_name(request);
  if (name.empty()) co_return {};
  tracker_.record_poll(request, context_.scheduler.get_time());
  const ClusterRecord& record = context_.state.get_cluster_record();
  if (!request.has_stopped && record.gateway_names.contains(name) &&
      record.min_gateway_node_count <= count_in_nodes(*context_.state.get_map())) {
    co_return {};
  }
  co_return co_await save_gateways();
}

Result<void> PropagationService::forget_gateway(StateDraft& draft, const std::string& name) {
  if (!tracker_.remove_gateway(name)) {
    return make_error(ErrorCode::NotFound,
                      "no gateway is named {:?}; `reckon access check` prints the names", name);
  }
  draft.edit_cluster_record().gateway_names.erase(name);
  return {};
}

Task<Result<void>> PropagationService::save_gateways() {
  RECKON_CO_RETURN_IF_ERROR(co_await edits_.commit_edit([this](StateDraft& draft) -> Result<void> {
    const ClusterRecord& record = draft.get_cluster_record();
    std::set<std::string> names = tracker_.list_gateway_names();
    uint64_t node_count = count_in_nodes(*context_.state.get_map());
    if (tracker_.has_extended_lease(context_.scheduler.get_time(), get_extension_time())) {
      node_count = std::min(node_count, record.min_gateway_node_count);
    }
    if (names == record.gateway_names && node_count == record.min_gateway_node_count) return {};
    draft.edit_cluster_record().gateway_names = std::move(names);
    draft.edit_cluster_record().min_gateway_node_count = node_count;
    return {};
  }));
  co_return {};
}

// An extension needs more than half of the nodes that are in, in the gateway's map. Whether a node
// has confirmed the keys is irrelevant.
MonotonicTime PropagationService::get_extension_time() const {
  const ClusterMap& map = *context_.state.get_map();
  std::vector<MonotonicTime> outage_times;
  for (const NodeInfo& node : map.get_nodes()) {
    if (has_stopped(context_.state, node.id)) continue;
    outage_times.push_back(tracker_.get_outage_time(node.id, context_.scheduler.get_time()));
  }
  std::ranges::sort(outage_times, std::greater());
  const size_t index =
      std::min(count_in_nodes(map), context_.state.get_cluster_record().min_gateway_node_count) / 2;
  return index < outage_times.size() ? outage_times[index] : MonotonicTime::min();
}

Task<void> PropagationService::remove_silent_gateways() {
  while (true) {
    co_await sleep_for(context_.scheduler, kGatewayRemovalTimeout / 10);
    tracker_.remove_expired_gateways(context_.scheduler.get_time() - kGatewayRemovalTimeout,
                                     get_extension_time());
    if (context_.state.get_cluster_record().gateway_names.empty()) continue;
    std::ignore = co_await save_gateways();
  }
}

Task<Result<PropagationReport>> PropagationService::handle_request(
    CheckPropagationRequest request) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  PropagationReport report{request.version.value_or(
      AccessVersion{context_.state.get_cluster_record().access_keys.version,
                    get_directory_version(context_.state)})};
  if (!request.is_for_gateways_only) {
    co_await add_monitors(report);
    add_nodes(report);
  }
  tracker_.add_gateways(report, context_.scheduler.get_time(), get_extension_time());
  report.is_complete = true;
  co_return report;
}

void PropagationService::add_nodes(PropagationReport& report) const {
  const ClusterMap& map = *context_.state.get_map();
  for (const NodeInfo& node : map.get_nodes()) {
    const BootId boot_id = map.get_liveness(node.id).boot_id;
    if (tracker_.has_node_confirmed(node.id, boot_id, report.version.keys)) continue;
    const bool is_inactive = has_stopped(context_.state, node.id);
    (is_inactive ? report.inactive : report.unconfirmed).nodes.insert(node.id);
    if (is_inactive && !context_.state.get_node_record(node.id).is_stopped) {
      report.lost_nodes.insert(node.id);
    }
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
    if (!version || *version < report.version.keys) report.unconfirmed.monitors.insert(id);
  }
}

}  // namespace reckon
