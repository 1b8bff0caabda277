#include "simulation/scenarios/scenario.h"

#include "map/map_editor.h"

namespace reckon::simulation {
namespace {

ClusterOptions make_options(void (*change_options)(ClusterOptions&)) {
  ClusterOptions options{.node_count = 6, .rack_count = 6, .is_damping_enabled = false};
  options.pool.pg_count = 1;
  options.disk.unsynced_loss_probability = 1;
  // A held frame must not change the map.
  options.monitor.failure_detector.corroborated_report_delay = 1h;
  options.monitor.failure_detector.single_report_delay = 1h;
  change_options(options);
  return options;
}

template <typename Body>
Result<Body> get_body(const Result<ClientReply<Body>>& reply) {
  RECKON_RETURN_IF_ERROR(reply);
  if (reply->header.error) return tl::unexpected(*reply->header.error);
  return reply->body;
}

}  // namespace

// A script forces its interleaving, so it passes with any --gtest_random_seed.
Scenario::Scenario(void (*change_options)(ClusterOptions&))
    : cluster(GTEST_FLAG_GET(random_seed), make_options(change_options)) {
  cluster.get_network().add_frame_observer([this](const SentFrame& sent) {
    if (const auto heartbeat = decode_message<HeartbeatRequest>(sent)) {
      last_request_id_.creation_time =
          std::max(last_request_id_.creation_time, heartbeat->cluster_time);
    }
  });
  cluster.run_for(cluster.get_options().monitor.lease_duration);
}

void Scenario::TearDown() {
  if (HasFailure()) return;
  holds.stop_all_holds();
  cluster.get_network().heal_partitions();
  for (SimulatedServer* const server : cluster.get_servers()) {
    server->get_disk().get_options() = cluster.get_options().disk;
    if (!server->is_running()) server->start();
  }
  cluster.wait_until(check_convergence);
  cluster.wait_until(check_all_disks);
  cluster.get_history().check_operations();
}

Mutation Scenario::make_put(const std::string& key, const std::string& value) {
  Mutation mutation = make_delete(key);
  mutation.object.info = {.kind = ObjectKind::Inline, .size_bytes = value.size()};
  mutation.object.data = Bytes::copy_from(value);
  return mutation;
}

Mutation Scenario::make_put_if_absent(const std::string& key, const std::string& value) {
  Mutation mutation = make_put(key, value);
  mutation.conditions = {{.kind = ConditionKind::Absent}};
  return mutation;
}

Mutation Scenario::make_delete(const std::string& key) {
  ++last_request_id_.number;
  return {last_request_id_, {make_object_key(key)}};
}

MutateFuture Scenario::start_mutation(SimulatedNode& node, const Mutation& mutation) {
  return call_node(node, MutateRequest{{node.get_map()->get_stamp()}, pg.pool, mutation});
}

std::string Scenario::wait_for_outcome(const MutateFuture& reply) {
  const Result<MutationResult> result = get_body(cluster.wait_for(reply));
  if (!result) return std::string(get_error_name(result.error().code));
  constexpr std::array kOutcomeNames = {"applied", "condition_failed", "not_found"};
  return kOutcomeNames.at(static_cast<size_t>(result->outcome));
}

std::string Scenario::run_mutation(SimulatedNode& node, const Mutation& mutation) {
  return wait_for_outcome(start_mutation(node, mutation));
}

void Scenario::put_value(SimulatedNode& primary, const std::string& key, const std::string& value) {
  EXPECT_EQ(run_mutation(primary, make_put(key, value)), "applied") << key << "=" << value;
}

void Scenario::put_unreplicated_value(SimulatedNode& primary, const std::string& key,
                                      const std::string& value) {
  FrameHold& appends = holds.hold_messages<AppendRequest>();
  const Sequence end = get_replica(primary).get_end();
  std::ignore = start_mutation(primary, make_put(key, value));
  wait_until([&] { return get_replica(primary).get_end() > end; });
  bool is_durable = false;
  primary.get_store()->sync_changes([&] { is_durable = true; });
  wait_until([&] { return is_durable && appends.frame_count >= 2; });
  appends.stop_holding();
}

void Scenario::rewrite_record(SimulatedNode& primary, const std::string& stored_key) {
  PgHost& host = get_pg_host(primary);
  const Future<Result<StoredObject>> read;
  host.read_verified_object(pg, stored_key, {}, read.get_callback());
  StoredObject object = cluster.wait_for(read).value();
  const ObjectVersion version = object.info.get_version();
  object.key = stored_key;
  object.info.original_version = version;
  const Future<Result<MutationResult>> result;
  host.mutate_object(pg,
                     {host.get_context().make_request_id(),
                      std::move(object),
                      {{.kind = ConditionKind::HasVersion, .version = version}}},
                     result.get_callback());
  ASSERT_EQ(cluster.wait_for(result).value().outcome, MutationOutcome::Applied);
}

std::string Scenario::read_value(SimulatedNode& node, const std::string& key) {
  const ReadRequest request{{node.get_map()->get_stamp()}, pg.pool, make_object_key(key)};
  const Result<ReadResult> result = get_body(cluster.wait_for(call_node(node, request)));
  if (!result) return std::string(get_error_name(result.error().code));
  return std::string(result->info.exists() ? result->data.view() : "not_found");
}

void Scenario::crash_nodes(const Nodes& nodes, CrashMode mode) {
  for (SimulatedNode& node : nodes) node.crash(mode);
}

void Scenario::wipe_nodes(const Nodes& nodes) {
  for (SimulatedNode& node : nodes) node.wipe_disk();
}

void Scenario::start_nodes(const Nodes& nodes) {
  for (SimulatedNode& node : nodes) node.start();
}

void Scenario::change_nodes(NodeAction action, const Nodes& nodes) {
  ChangeNodesRequest request{action};
  for (const SimulatedNode& node : nodes) request.node_ids.insert(node.get_id());
  const Result<Epoch> epoch = cluster.wait_for(cluster.call_admin(request));
  EXPECT_TRUE(epoch) << epoch.error().message;
}

void Scenario::isolate_from_servers(const SimulatedNode& node) {
  for (const SimulatedServer* const server : cluster.get_servers()) {
    cluster.get_network().partition_machines({&node.get_machine()}, {&server->get_machine()});
  }
}

void Scenario::wait_until(const std::function<bool()>& condition, Location location) {
  if (cluster.run_until(condition, 1min)) return;
  throw std::runtime_error(
      fmt::format("the wait at {}:{} timed out", location.file_name(), location.line()));
}

void Scenario::wait_for_frame(const FrameHold& hold, Location location) {
  wait_until([&] { return hold.frame_count > 0; }, location);
}

void Scenario::wait_for_activation(const Nodes& members, Location location) {
  const auto has_started = [&](const SimulatedNode& node) {
    return node.get_storage_node()->get_pg_host()->list_peering_pgs().empty() &&
           (get_record().read_only || get_replica(node).activation == get_record().writable.id);
  };
  wait_until([&] { return is_recorded(members) && std::ranges::all_of(members, has_started); },
             location);
}

void Scenario::wait_for_comparison_report(Location location) {
  const auto is_sent = std::make_shared<bool>();
  cluster.get_network().add_frame_observer([is_sent](const SentFrame& sent) {
    const auto update = decode_message<LeaderRequest<UpdateHolderRequest>>(sent);
    *is_sent |= update && update->body.compared_through > 0;
  });
  wait_until([&] { return *is_sent; }, location);
}

void Scenario::wait_for_convergence(Location location) {
  wait_until([&] { return check_convergence(cluster).has_value(); }, location);
}

bool Scenario::is_recorded(const Nodes& members) const {
  return cluster.find_pg_record(pg) != nullptr &&
         std::ranges::equal(members, get_record().get_latest_activation().members,
                            &SimulatedNode::is_running_as);
}

const ReplicaState& Scenario::get_replica(const SimulatedNode& node) const {
  return node.get_store()->get_replica(pg);
}

Sequence Scenario::get_stored_version(const SimulatedNode& node, const std::string& key) const {
  return node.get_store()->find_object(pg, make_object_key(key)).sequence;
}

uint64_t Scenario::count_events(const std::string& name) {
  return get_event_counter(name) - initial_event_counts_[name];
}

SimulatedNode& Scenario::get_ranked_node(size_t rank) {
  MapPointer map = cluster.get_latest_map();
  for (size_t index = 0; index < rank; ++index) {
    MapEditor editor(map);
    EXPECT_TRUE(editor.remove_node(compute_replica_set(*map, pg).front()));
    map = editor.build_map();
  }
  return cluster.get_node(compute_replica_set(*map, pg).front());
}

}  // namespace reckon::simulation
