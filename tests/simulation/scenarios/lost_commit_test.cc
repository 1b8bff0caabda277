// Monitors that lack commits which the storage nodes have acted on.

#include <gmock/gmock.h>

#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/s3/simulated_gateway.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

// These faults exceed the fault model, so the cluster has no checkers.
class LostCommits : public testing::Test {
 protected:
  LostCommits() {
    cluster.start();
    cluster.run_for(3s);
  }

  // Returns the only pg of a new pool, which has one object.
  PgId create_written_pool() {
    const CreatePoolRequest creation{.name = "new", .pg_count = 1};
    const PgId pg{cluster.wait_for(cluster.call_admin(creation)).value().id, 0};
    EXPECT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key", "new"})));
    cluster.run_for(3s);
    return pg;
  }

  size_t count_copies(PgId pg) {
    return std::ranges::count_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return std::ranges::count(node.get_store()->list_pgs(), pg) > 0;
    });
  }

  void stop_servers() {
    for (SimulatedServer* const server : cluster.get_servers()) server->crash();
  }

  void start_nodes() {
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
  }

  ClusterStatus get_status() {
    return cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  }

  // Only monitor 2 keeps its disk, which predates the returned pg. The nodes are stopped.
  PgId destroy_current_monitors() {
    monitors[2].crash();
    const PgId pg = create_written_pool();
    stop_servers();
    monitors[0].wipe_disk();
    monitors[1].wipe_disk();
    for (SimulatedMonitor& monitor : monitors) monitor.start();
    cluster.run_for(3s);
    return pg;
  }

  Result<DeclareMonitorLostRequest::Reply> declare_lost(Role role,
                                                        DeclareMonitorLostRequest request) {
    SimulatedProcess& command = cluster.add_machine("operator").start_process(make_test_key(role));
    return cluster.wait_for(
        command.get_messenger().call(monitors[2].get_destination(), request, {}));
  }

  // Returns the directory that `cluster init` writes for each monitor of cluster `cluster_id`.
  DiskSnapshot make_initial_disk(ClusterId cluster_id) {
    ClusterSeed seed{cluster_id, monitors[0].get_options().monitors};
    for (const Role role : {Role::Client, Role::Node, Role::Monitor, Role::Admin}) {
      seed.access_keys.push_back(make_test_key(role));
    }
    SimulatedMachine& machine = cluster.add_machine("operator");
    EXPECT_TRUE(create_monitor_state(machine.start_process().get_file_system(), {}, seed));
    return machine.get_disk().take_snapshot();
  }

  // Starts every monitor on `disk`, `start_count` times in all. Each start raises their generation.
  void run_monitors_on(const DiskSnapshot& disk, int start_count) {
    for (SimulatedMonitor& monitor : monitors) monitor.restore_disk(disk);
    for (int count = 0; count < start_count; ++count) restart_monitors({0, 1, 2});
  }

  void restart_monitors(const std::vector<uint32_t>& running_ids) {
    for (SimulatedMonitor& monitor : monitors) monitor.crash();
    for (const uint32_t id : running_ids) monitors[id].start();
    cluster.run_for(10s);
  }

  void expect_nodes_stopped() {
    cluster.run_for(10s);
    for (const SimulatedNode& node : cluster.get_nodes()) {
      ASSERT_FALSE(node.is_running()) << node.get_name();
      EXPECT_THAT(node.get_process().get_stop_error().value().message,
                  HasSubstr("reckon monitor recover"));
    }
  }

  bool can_read_object() {
    return cluster.wait_for(history.get_object(cluster.add_client(), {"key", "new"})).has_value();
  }

  SimulatedCluster cluster{1, {}};
  History history{cluster};
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
};

TEST_F(LostCommits, DeclaringMonitorsLostNeedsWitnessesOrTheConsentOfAMonitorKey) {
  destroy_current_monitors();
  EXPECT_THAT(declare_lost(Role::Admin, {{0}}).error().message,
              HasSubstr("storage nodes [0, 1, 2, 3, 4, 5]"));
  EXPECT_TRUE(has_error_code(declare_lost(Role::Admin, {{0}, /*accepts_data_loss=*/true}),
                             ErrorCode::AccessDenied));
  start_nodes();
  cluster.run_for(3s);
  EXPECT_THAT(declare_lost(Role::Admin, {{0}}).error().message,
              HasSubstr("reckon monitor recover"));
}

TEST_F(LostCommits, NodesKeepAPoolWhoseCreationWasGivenUp) {
  const PgId pg = destroy_current_monitors();
  for (const uint32_t id : {0, 1}) {
    ASSERT_TRUE(declare_lost(Role::Monitor, {{id}, /*accepts_data_loss=*/true}));
  }
  cluster.run_for(5s);
  start_nodes();
  cluster.run_for(30s);
  EXPECT_EQ(count_copies(pg), 3);
  EXPECT_EQ(get_status().health, Health::Degraded);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("keep data of pool ids [2]")));

  stop_servers();
  start_nodes();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
  restart_monitors({0, 1, 2});
  EXPECT_NE(cluster.get_latest_map()->find_pool(pg.pool), nullptr);
  EXPECT_EQ(count_copies(pg), 3);
  EXPECT_EQ(get_status().health, Health::Ok);
}

TEST_F(LostCommits, NodeFreesAPoolThatWasDeletedBeforeAnEpochJump) {
  const PgId pg = create_written_pool();
  SimulatedNode& node = cluster.get_node(cluster.get_replica_set(pg).front());
  node.crash();
  cluster.run_for(3s);
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(DeletePoolRequest{pg.pool, /*deletes_objects=*/true})));
  monitors[0].crash();
  monitors[1].crash();
  monitors[1].start();
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.get_latest_map()->get_settings().skipped_pool_ids.empty());
  node.start();
  cluster.run_for(10s);
  EXPECT_EQ(count_copies(pg), 0);
}

// The parameter is the number of starts on the outdated directories before the nodes return.
class OutdatedMonitors : public LostCommits, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(StartCounts, OutdatedMonitors, testing::Values(1, 2, 4));

TEST_P(OutdatedMonitors, NodesRefuseInitialDirectoriesUntilARebuild) {
  restart_monitors({0, 1, 2});
  create_written_pool();
  const DiskSnapshot initial_disk = make_initial_disk(cluster.get_latest_map()->get_cluster_id());
  stop_servers();
  run_monitors_on(initial_disk, GetParam());
  start_nodes();
  ASSERT_NO_FATAL_FAILURE(expect_nodes_stopped());
  EXPECT_NE(get_status().health, Health::Ok);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("reckon monitor recover")));

  stop_servers();
  start_nodes();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
  restart_monitors({0, 1, 2});
  EXPECT_TRUE(can_read_object());
}

TEST_P(OutdatedMonitors, RunningNodesRefuseABackupUntilTheCurrentDirectoriesReturn) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  for (SimulatedNode& node : cluster.get_nodes()) node.get_process().pause();
  run_monitors_on(backup, GetParam());
  for (SimulatedNode& node : cluster.get_nodes()) node.get_process().resume();
  ASSERT_NO_FATAL_FAILURE(expect_nodes_stopped());

  run_monitors_on(current_disk, 1);
  start_nodes();
  EXPECT_TRUE(can_read_object());
}

TEST_P(OutdatedMonitors, MonitorThatReturnsToItsCurrentDirectoryKeepsIt) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  for (int count = 0; count < 2; ++count) restart_monitors({0, 1, 2});
  create_written_pool();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  stop_servers();
  run_monitors_on(backup, GetParam());
  monitors[2].restore_disk(current_disk);
  monitors[2].start();
  cluster.run_for(10s);
  ASSERT_FALSE(monitors[2].is_running());
  start_nodes();
  ASSERT_NO_FATAL_FAILURE(expect_nodes_stopped());

  run_monitors_on(monitors[2].get_disk().take_snapshot(), 1);
  start_nodes();
  EXPECT_TRUE(can_read_object());
}

TEST_P(OutdatedMonitors, ColdStartThatNewNodesWitnessDoesNotAdmitTheOldNodes) {
  restart_monitors({0, 1, 2});
  create_written_pool();
  const DiskSnapshot initial_disk = make_initial_disk(cluster.get_latest_map()->get_cluster_id());
  stop_servers();
  run_monitors_on(initial_disk, GetParam());
  SimulatedNode& added = cluster.add_node();
  cluster.run_for(3s);
  for (int count = 0; count < 2; ++count) restart_monitors({1, 2});
  ASSERT_NE(cluster.find_leader(), nullptr);
  added.crash();
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (&node != &added) node.start();
  }
  cluster.run_for(10s);
  EXPECT_TRUE(std::ranges::none_of(cluster.get_nodes(), &SimulatedNode::is_running));
}

TEST_P(OutdatedMonitors, RebuildIgnoresTheirMapAlthoughItsEpochIsHigher) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  const PgId pg = create_written_pool();
  stop_servers();
  run_monitors_on(backup, GetParam());
  const CreatePoolRequest creation{.name = "other", .pg_count = 4};
  ASSERT_EQ(cluster.wait_for(cluster.call_admin(creation)).value().id, pg.pool);
  stop_servers();
  start_nodes();
  // The first command fences the nodes, and is interrupted before it writes the directory.
  const DiskSnapshot forked_disk = monitors[0].get_disk().take_snapshot();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
  monitors[0].restore_disk(forked_disk);
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
  restart_monitors({0, 1, 2});
  EXPECT_TRUE(can_read_object());
}

TEST_F(LostCommits, RebuildRefusesStoresFromBothSidesOfAFork) {
  create_written_pool();
  const DiskSnapshot initial_disk = make_initial_disk(cluster.get_latest_map()->get_cluster_id());
  stop_servers();
  run_monitors_on(initial_disk, 1);
  SimulatedNode& added = cluster.add_node();
  ASSERT_TRUE(cluster.wait_for(
      cluster.call_admin(CreatePoolRequest{.name = "other", .pg_count = 4, .replica_count = 1})));
  cluster.run_for(3s);
  stop_servers();
  start_nodes();
  EXPECT_THAT(cluster.wait_for(start_rebuild(monitors[0], {})).error().message,
              HasSubstr("may conflict with those of node 6"));
  stop_servers();
  start_nodes();
  added.crash();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {.lost_node_ids = {added.get_id()}})));
  restart_monitors({0, 1, 2});
  EXPECT_TRUE(can_read_object());
}

TEST_P(OutdatedMonitors, RebuildRefusesTheMapOfANodeThatJoinedThem) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  stop_servers();
  run_monitors_on(backup, GetParam());
  SimulatedNode& joined = cluster.get_nodes().back();
  joined.wipe_disk();
  joined.start();
  cluster.run_for(5s);
  stop_servers();
  start_nodes();
  for (const DiskSnapshot& survivor_disk : {backup, current_disk}) {
    monitors[0].restore_disk(survivor_disk);
    const auto summary = cluster.wait_for(start_rebuild(monitors[0], {}));
    ASSERT_FALSE(summary);
    EXPECT_THAT(summary.error().message, HasSubstr("may conflict with those of node 5"));
  }
  monitors[0].crash();
  joined.crash();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {.lost_node_ids = {joined.get_id()}})));
  restart_monitors({0, 1, 2});
  EXPECT_TRUE(can_read_object());
}

// The parameter is the number of keys that the outdated monitors create. The current ones revoke
// one.
class GatewayOfOutdatedMonitors : public OutdatedMonitors {};
INSTANTIATE_TEST_SUITE_P(KeyCounts, GatewayOfOutdatedMonitors, testing::Values(1, 2));

TEST_P(GatewayOfOutdatedMonitors, DoesNotKeepTheirKeys) {
  const AccessKey gateway_key = make_test_key(Role::Gateway);
  AccessKey user_key = make_test_key(Role::Client);
  user_key.name = "user";
  for (const AccessKey& key : {gateway_key, user_key}) {
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
  }
  cluster.run_for(1s);
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(RevokeKeyRequest{user_key.name})));
  cluster.run_for(1s);
  stop_servers();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();

  run_monitors_on(backup, 1);
  for (int index = 0; index < GetParam(); ++index) {
    AccessKey key = user_key;
    key.name += fmt::to_string(index);
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
  }
  SimulatedGateway gateway(cluster, "gateway", gateway_key);
  cluster.run_for(1s);
  const S3Call call{.method = "GET", .path = "/", .key = user_key};
  ASSERT_EQ(cluster.wait_for(gateway.send_call(call)).error_code, "");

  run_monitors_on(current_disk, 1);
  if (gateway.get_machine().is_running()) {
    EXPECT_EQ(cluster.wait_for(gateway.send_call(call)).error_code, "InvalidAccessKeyId");
  } else {
    EXPECT_EQ(gateway.get_machine().get_process().get_stop_error().value().code,
              ErrorCode::MapConflict);
  }
}

class MonitorsFromBeforeARebuild : public LostCommits {
 protected:
  MonitorsFromBeforeARebuild() {
    user_key.name = "user";
    writer_key.name = "writer";
    for (const AccessKey& key : {gateway_key, user_key, writer_key}) {
      EXPECT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
    }
    create_written_pool();
    backup = monitors[0].get_disk().take_snapshot();
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(RevokeKeyRequest{user_key.name})));
    EXPECT_TRUE(cluster.wait_for(
        cluster.call_admin(UpdateKeyRequest{writer_key.name, {{"default", true, true}}})));
    stop_servers();
    start_nodes();
    EXPECT_TRUE(cluster.wait_for(start_rebuild(
        monitors[0], {.restored_keys = {gateway_key, writer_key, make_test_key(Role::Admin),
                                        make_test_key(Role::Client)}})));
    restart_monitors({0, 1, 2});
  }

  void run_backup_without_nodes() {
    for (const SimulatedMonitor& monitor : monitors) {
      for (const SimulatedNode& node : cluster.get_nodes()) {
        cluster.get_network().partition_machines({&monitor.get_machine()}, {&node.get_machine()});
      }
    }
    run_monitors_on(backup, 1);
  }

  const AccessKey gateway_key = make_test_key(Role::Gateway);
  AccessKey user_key = make_test_key(Role::Client);
  AccessKey writer_key = make_test_key(Role::Client);
  DiskSnapshot backup;
};

TEST_F(MonitorsFromBeforeARebuild, ExitWhenANodeReachesThem) {
  run_monitors_on(backup, 1);
  EXPECT_FALSE(
      cluster.wait_for(cluster.call_admin(CreatePoolRequest{.name = "lost", .pg_count = 1})));
  const auto stopped = std::ranges::find(monitors, false, &SimulatedMonitor::is_running);
  ASSERT_NE(stopped, monitors.end());
  EXPECT_THAT(stopped->get_process().get_stop_error().value().message,
              HasSubstr("reckon monitor recover"));
}

TEST_F(MonitorsFromBeforeARebuild, GiveAGatewayNoKeyForTheNodes) {
  run_backup_without_nodes();
  SimulatedGateway gateway(cluster, "gateway", gateway_key);
  for (int count = 0; count < 30; ++count) {
    cluster.run_for(100ms);
    const S3Call call{.method = "GET", .path = "/new/key", .key = user_key};
    ASSERT_EQ(cluster.wait_for(gateway.send_call(call)).error_code, "ServiceUnavailable");
  }
}

TEST_F(MonitorsFromBeforeARebuild, GiveAGatewayNoRightToACopySource) {
  run_backup_without_nodes();
  SimulatedGateway gateway(cluster, "gateway", gateway_key);
  cluster.run_for(100ms);
  const S3Call call{.method = "PUT",
                    .path = "/default/copy",
                    .headers = {{"x-amz-copy-source", "new/key"}},
                    .key = writer_key};
  EXPECT_EQ(cluster.wait_for(gateway.send_call(call)).error_code, "ServiceUnavailable");
  EXPECT_TRUE(has_error_code(cluster.wait_for(history.stat_object(cluster.add_client(), {"copy"})),
                             ErrorCode::NotFound));
}

TEST_F(LostCommits, LeaderConnectionLeavesAMonitorThatIsNoLongerListed) {
  SimulatedProcess& process = cluster.get_admin_process();
  auto& leader = process.create_object<LeaderConnection>(
      process, process.get_messenger(), list_monitor_addresses(*cluster.get_latest_map()));
  ASSERT_TRUE(cluster.wait_for(leader.call_leader(ListKeysRequest{}, {})));
  leader.set_monitor_addresses({cluster.add_machine("moved").get_address()});
  EXPECT_FALSE(cluster.wait_for(leader.call_leader(ListKeysRequest{}, {1s})));
}

class MonitorOfRelease03 : public LostCommits {
 protected:
  // The process answers heartbeats from the first lineage, and knows no CheckCommitRequest.
  static void start_old_monitor(SimulatedMachine& machine, MonitorId id) {
    SimulatedProcess& process = machine.start_process(make_test_key(Role::Monitor));
    process.get_messenger().register_handler<HeartbeatRequest>(
        {Role::Node}, [](const HeartbeatRequest& /*request*/, const auto& responder) {
          responder.send_reply({.commit_stamp = {Ballot{}, 2}});
        });
    ASSERT_TRUE(process.get_transport().listen({id, machine.get_address()}, [](std::string_view) {
      return std::make_shared<const AccessKey>(make_test_key(Role::Node));
    }));
  }
};

TEST_F(MonitorOfRelease03, StopsNoFinalizedNodeIfItIsNoMember) {
  create_written_pool();
  stop_servers();
  SimulatedMachine& machine = cluster.add_machine("removed");
  start_old_monitor(machine, MonitorId{3});
  for (SimulatedNode& node : cluster.get_nodes()) {
    std::vector<Address>& addresses = node.get_options().monitor_addresses;
    addresses.insert(addresses.begin(), machine.get_address());
  }
  start_nodes();
  cluster.run_for(3s);
  restart_monitors({0, 1, 2});
  for (const SimulatedNode& node : cluster.get_nodes()) EXPECT_TRUE(node.is_running());
  EXPECT_TRUE(can_read_object());
}

TEST_F(MonitorOfRelease03, StopsFinalizedNodesAsAMajority) {
  for (SimulatedMonitor& monitor : monitors) monitor.crash();
  for (const uint32_t id : {1, 2}) start_old_monitor(monitors[id].get_machine(), MonitorId{id});
  expect_nodes_stopped();
}

TEST_F(LostCommits, ClientOfOutdatedMonitorsDeniesNoPool) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  stop_servers();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  run_monitors_on(backup, 0);
  monitors[2].wipe_disk();
  restart_monitors({0, 1, 2});
  SimulatedClient& client = cluster.add_client();
  ASSERT_FALSE(cluster.wait_for(history.get_object(client, {"key"})));

  run_monitors_on(current_disk, 1);
  start_nodes();
  ASSERT_TRUE(can_read_object());
  const auto object = cluster.wait_for(history.get_object(client, {"key", "new"}));
  EXPECT_TRUE(has_error_code(object, ErrorCode::Unavailable));
}

TEST_F(LostCommits, RebuildIgnoresAForkThatPrecedesTheLineagesOfTheNodes) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  stop_servers();
  for (size_t count = 0; count < CheckCommitRequest::kMaxLineageCount + 6; ++count) {
    restart_monitors({0, 1, 2});
  }
  start_nodes();
  cluster.run_for(10s);
  stop_servers();
  run_monitors_on(backup, 0);
  monitors[2].wipe_disk();
  restart_monitors({0, 1, 2});
  stop_servers();
  start_nodes();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {})));
  restart_monitors({0, 1, 2});
  EXPECT_TRUE(can_read_object());
}

TEST_F(LostCommits, DryRunKeepsTheRestOfACorruptLog) {
  stop_servers();
  monitors[0].corrupt_disk("paxos-log", File::kSectorSize + 21);
  const std::string log = monitors[0].get_disk().take_snapshot().at("paxos-log");
  start_nodes();
  ASSERT_TRUE(cluster.wait_for(start_rebuild(monitors[0], {.is_dry_run = true})));
  EXPECT_EQ(monitors[0].get_disk().take_snapshot().at("paxos-log").size(), log.size());
}

TEST_F(LostCommits, WitnessesExposeABackupWhoseBallotHasOvertakenThem) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  stop_servers();
  run_monitors_on(backup, 3);
  restart_monitors({0, 1});
  start_nodes();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_leader(), nullptr);
}

TEST_F(LostCommits, BackupWithAHigherBallotReplacesNoCurrentDirectory) {
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  create_written_pool();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  stop_servers();
  run_monitors_on(backup, 3);
  for (const uint32_t id : {0, 1}) monitors[id].restore_disk(current_disk);
  restart_monitors({0, 1, 2});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_leader(), nullptr);
  for (const uint32_t id : {0, 1}) ASSERT_NE(monitors[id].get_map()->find_pool("new"), nullptr);

  monitors[2].wipe_disk();
  restart_monitors({0, 1, 2});
  start_nodes();
  EXPECT_TRUE(can_read_object());
}

TEST_F(LostCommits, MonitorOnAnotherClustersDirectoryExits) {
  create_written_pool();
  const DiskSnapshot current_disk = monitors[0].get_disk().take_snapshot();
  stop_servers();
  run_monitors_on(make_initial_disk(ClusterId{7}), 3);
  for (const uint32_t id : {0, 1}) monitors[id].restore_disk(current_disk);
  restart_monitors({0, 1, 2});
  start_nodes();
  EXPECT_TRUE(can_read_object());
  ASSERT_FALSE(monitors[2].is_running());
  EXPECT_THAT(monitors[2].get_process().get_stop_error().value().message,
              HasSubstr("belongs to cluster 0000000000000007"));
}

}  // namespace
}  // namespace reckon::simulation
