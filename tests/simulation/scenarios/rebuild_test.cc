// `reckon monitor recover`, with a survivor that lags behind the storage nodes.

#include "protocol/rebuild.h"

#include <gmock/gmock.h>

#include "paxos/messages.h"
#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Rebuild : public Scenario {
 protected:
  Rebuild() : Scenario([](ClusterOptions& options) { options.node.pg.purge_interval = 2s; }) {
    cluster.run_for(100ms);
    survivor.crash();
  }

  void stop_monitors() {
    for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  }

  void destroy_majority() {
    second.wipe_disk();
    third.wipe_disk();
  }

  void start_monitors() {
    for (SimulatedMonitor& monitor : cluster.get_monitors()) {
      if (!monitor.is_running()) monitor.start();
    }
  }

  void restart_running_nodes() {
    std::vector<SimulatedNode*> running_nodes;
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.is_running()) running_nodes.push_back(&node);
      node.crash(CrashMode::PowerLoss);
    }
    holds.stop_all_holds();
    for (SimulatedNode* node : running_nodes) node->start();
  }

  // As after release 0.1.
  static void restart_without_saved_map(SimulatedNode& node) {
    DiskSnapshot files = node.get_disk().take_snapshot();
    ASSERT_EQ(files.erase("cluster-map"), 1);
    files.erase("cluster-map-spare");
    node.restore_disk(files);
    node.start();
  }

  Result<RebuildSummary> run_rebuild(RebuildOptions options = {}) {
    options.timeout = 5s;
    Result<RebuildSummary> summary = cluster.wait_for(start_rebuild(survivor, std::move(options)));
    survivor.crash(CrashMode::PowerLoss);
    return summary;
  }

  // The whole procedure, in which `lost_nodes` are destroyed too. Returns the new primary.
  SimulatedNode& destroy_and_rebuild(const Nodes& lost_nodes = {}) {
    destroy_majority();
    wipe_nodes(lost_nodes);
    restart_running_nodes();
    RebuildOptions options;
    for (const SimulatedNode& node : lost_nodes) options.lost_node_ids.insert(node.get_id());
    const Result<RebuildSummary> result = run_rebuild(options);
    if (!result) throw std::runtime_error(result.error().message);
    summary = *result;
    start_monitors();
    wait_for_convergence();
    return cluster.get_node(cluster.get_replica_set(pg).front());
  }

  void create_pool_with_objects(SimulatedClient& client) {
    ASSERT_TRUE(
        cluster.wait_for(cluster.call_admin(CreatePoolRequest{.name = "new", .pg_count = 8})));
    for (const ObjectName& name : list_names("new")) {
      ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, name)));
    }
  }

  static std::vector<ObjectName> list_names(const std::string& pool) {
    std::vector<ObjectName> names(16);
    for (size_t index = 0; index < names.size(); ++index) {
      names[index] = {fmt::format("key{}", index), pool};
    }
    return names;
  }

  SimulatedMonitor& survivor = cluster.get_monitors()[0];
  SimulatedMonitor& second = cluster.get_monitors()[1];
  SimulatedMonitor& third = cluster.get_monitors()[2];
  RebuildSummary summary;
};

TEST_F(Rebuild, MovesAllMonitorsAndKeepsTheirDirectories) {
  survivor.start();
  put_value(a, "key", "value");
  stop_monitors();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    MonitorOptions& options = monitor.get_options();
    for (MonitorInfo& info : options.monitors) info.address += "1";
    options.listen_address += "1";
  }
  for (SimulatedNode& node : cluster.get_nodes()) {
    for (Address& address : node.get_options().monitor_addresses) address += "1";
  }
  restart_running_nodes();
  ASSERT_TRUE(run_rebuild());
  start_monitors();
  wait_for_convergence();
  EXPECT_EQ(read_value(b, "key"), "value");
  EXPECT_EQ(cluster.get_latest_map()->get_settings().monitors, survivor.get_options().monitors);
}

TEST_F(Rebuild, KeepsWritesOfAnActivationThatTheSurvivorNeverSaw) {
  put_value(a, "key", "old");
  put_value(a, "deleted", "old");
  c.crash();
  change_nodes(NodeAction::Drain, {a, b, c});
  wait_for_activation({d, e, f});
  put_value(d, "key", "new");
  ASSERT_EQ(run_mutation(d, make_delete("deleted")), "applied");
  wait_until([&] { return get_stored_version(f, "deleted") == 0; });
  c.start();

  SimulatedNode& primary = destroy_and_rebuild({d, e});
  EXPECT_EQ(read_value(primary, "key"), "new");
  EXPECT_EQ(read_value(primary, "deleted"), "not_found");
}

class RebuildAfterSplit : public Rebuild {
 protected:
  RebuildAfterSplit() {
    for (const ObjectName& name : list_names("default")) {
      EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, name)));
    }
  }

  PoolInfo get_pool() { return *cluster.get_latest_map()->find_pool(pg.pool); }

  void rebuild_and_read_objects() {
    destroy_majority();
    restart_running_nodes();
    const Result<RebuildSummary> result = run_rebuild();
    ASSERT_TRUE(result) << result.error().message;
    start_monitors();
    wait_for_convergence();
    for (const ObjectName& name : list_names("default")) {
      EXPECT_TRUE(cluster.wait_for(cluster.get_history().get_object(client, name))) << name.key;
    }
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(RebuildAfterSplit, AdoptsSplitsThatOnlyTheStoresShow) {
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .pg_count = 4})));
  wait_until([&] { return get_pg_count(get_pool()) == 4; });
  cluster.run_for(10s);
  stop_monitors();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash();
    restart_without_saved_map(node);
  }
  rebuild_and_read_objects();
  EXPECT_EQ(get_pg_count(get_pool()), 4);
}

TEST_F(RebuildAfterSplit, GivesTheChildrenTheStoresOfAParentThatNoneHasSplit) {
  TaskScope scope;
  const auto reply =
      start_task(scope, cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .pg_count = 2}));
  wait_until([&] { return get_pool().is_splitting(); });
  for (SimulatedNode& node : Nodes{a, b, c}) node.crash();
  wait_until([&] { return get_pg_count(get_pool()) == 2; });
  cluster.run_for(1s);
  stop_monitors();
  for (SimulatedNode& node : Nodes{a, b, c}) node.start();
  rebuild_and_read_objects();
  EXPECT_EQ(get_pg_count(get_pool()), 2);
}

TEST_F(Rebuild, KeepsPoolsAndNodesThatTheSurvivorNeverSaw) {
  const SimulatedNode& added = cluster.add_node();
  SimulatedClient& client = cluster.add_client();
  create_pool_with_objects(client);
  const Epoch last_epoch = cluster.get_latest_map()->get_epoch();

  destroy_and_rebuild({a, b});
  EXPECT_THAT(summary.added_pools, ElementsAre("new"));
  EXPECT_THAT(summary.added_node_ids, ElementsAre(added.get_id()));
  EXPECT_LT(summary.survivor_epoch, last_epoch);
  for (const ObjectName& name : list_names("new")) {
    EXPECT_TRUE(cluster.wait_for(cluster.get_history().get_object(client, name))) << name.key;
  }
}

TEST_F(Rebuild, PoolIsSavedOnEveryMemberBeforeItsFirstActivation) {
  wait_until([&] { return cluster.find_leader() != nullptr; });
  cluster.run_for(5s);
  cluster.get_network().add_frame_observer([&](const SentFrame& sent) {
    const auto request = decode_message<LeaderRequest<ActivatePgRequest>>(sent);
    if (!request || request->body.pg.pool == pg.pool) return;
    for (const Member& member : request->body.activation.members) {
      DiskSnapshot files = cluster.get_node(member.node_id).get_disk().take_durable_snapshot();
      EXPECT_THAT(files["cluster-map"] + files["cluster-map-spare"], HasSubstr("late-pool"));
    }
  });
  const CreatePoolRequest request{.name = "late-pool", .pg_count = 64};
  TaskScope tasks;
  const auto created = start_task(tasks, cluster.call_admin(request));
  // Only the write of the map file is slow.
  a.get_disk().get_options() = {.min_latency = 500ms, .max_latency = 500ms};
  wait_until([&] { return a.get_map()->find_pool("late-pool") != nullptr; });
  a.get_disk().get_options() = {};
  EXPECT_TRUE(cluster.wait_for(created));
  survivor.start();
  wait_for_convergence();
}

TEST_F(Rebuild, DerivesAPoolThatNoNodeHasSaved) {
  create_pool_with_objects(cluster.add_client());
  const PoolInfo pool = *cluster.get_latest_map()->find_pool("new");
  destroy_majority();
  for (SimulatedNode& node : cluster.get_nodes()) restart_without_saved_map(node);

  destroy_and_rebuild();
  const PoolInfo* const derived = cluster.get_latest_map()->find_pool("recovered-2");
  ASSERT_NE(derived, nullptr);
  EXPECT_EQ(derived->pg_count, pool.pg_count);
  EXPECT_EQ(derived->replica_count, pool.replica_count);
  for (const ObjectName& name : list_names("new")) {
    const PgId id = get_pg(*derived, hash_object_name(name.key));
    Store& store = *cluster.get_node(cluster.get_replica_set(id).front()).get_store();
    EXPECT_TRUE(store.find_object(id, make_object_key(name.key)).exists()) << name.key;
  }
}

TEST_F(Rebuild, DerivedPoolCountsTheLostNodesAmongItsReplicas) {
  const CreatePoolRequest request{.name = "new", .pg_count = 1};
  const PgId id{cluster.wait_for(cluster.call_admin(request, 30s)).value().id, 0};
  cluster.run_for(3s);
  const auto members = cluster.get_replica_set(id);
  destroy_majority();
  for (SimulatedNode& node : cluster.get_nodes()) restart_without_saved_map(node);
  destroy_and_rebuild({cluster.get_node(members[0]), cluster.get_node(members[1])});
  ASSERT_EQ(summary.inferred_pools.size(), 1);
  EXPECT_EQ(summary.inferred_pools[0].replica_count, 3);
}

TEST_F(Rebuild, CommitsAnEntryThatOnlyAFormerMemberHasPending) {
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "acknowledged");
  c.crash(CrashMode::PowerLoss);
  wait_for_activation({a, b, d});
  put_value(a, "other", "later");
  ASSERT_EQ(get_stored_version(d, "key"), 0);
  c.start();
  ASSERT_EQ(get_replica(c).pending.size(), 1);

  SimulatedNode& primary = destroy_and_rebuild({a, b});
  EXPECT_EQ(read_value(primary, "key"), "acknowledged");
  EXPECT_EQ(read_value(primary, "other"), "later");
}

// The parameter tells whether a further activation follows the one that replaced `c`.
class RebuildWithCorruptClaim : public Rebuild, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override;
};

void RebuildWithCorruptClaim::SetUp() {
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "acknowledged");
  c.crash(CrashMode::PowerLoss);
  wait_for_activation({a, b, d});
  if (GetParam()) {
    d.crash();
    wait_for_activation({a, b, e});
  }
  // Replay would take corruption of the last write for a torn write.
  for (int number = 0; number < 3; ++number) put_value(a, "other", "later");
  ASSERT_EQ(get_stored_version(GetParam() ? e : d, "key"), 0);
  stop_monitors();
  if (GetParam()) d.start();
  c.start();
  ASSERT_EQ(get_replica(c).pending.size(), 1);
  a.crash();
  size_t corrupted_count = 0;
  for (const auto& [name, contents] : a.get_disk().take_snapshot()) {
    const size_t offset = contents.find("acknowledged");
    if (!name.starts_with("segment-") || offset == std::string::npos) continue;
    a.corrupt_disk(name, offset);
    ++corrupted_count;
  }
  ASSERT_EQ(corrupted_count, 1);
  a.start();

  destroy_and_rebuild({b});
}

TEST_P(RebuildWithCorruptClaim, KeepsTheIntactCopyThatAFormerMemberHasPending) {
  const Future<Result<Object>> read;
  cluster.add_client().get_core().get("default", "key", {}, read.get_callback());
  const Result<Object> object = cluster.wait_for(read);
  ASSERT_TRUE(object) << object.error().message;
  EXPECT_EQ(object->data.view(), "acknowledged");
  EXPECT_EQ(read_value(c, "key"), "acknowledged");
  // The final check needs the repair, and the client may not have read from `a`.
  a.get_process().defer([this] { a.get_store()->start_scrub(); });
}

TEST_P(RebuildWithCorruptClaim, CorruptMemberAnswersItsFirstRead) {
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
  cluster.run_for(3s);
  EXPECT_EQ(read_value(a, "key"), "acknowledged");
}

INSTANTIATE_TEST_SUITE_P(, RebuildWithCorruptClaim, testing::Bool());

TEST_F(Rebuild, InstallsAStageThatOnlyLostNodesKnewToHaveWon) {
  put_unreplicated_value(a, "key", "read once");
  holds.hold_messages<AppendRequest>();
  c.crash(CrashMode::PowerLoss);
  wait_until([&] { return is_recorded({a, b, d}); });
  ASSERT_EQ(read_value(a, "key"), "read once");
  ASSERT_EQ(get_replica(d).activation, ActivationId{});
  c.start();

  EXPECT_EQ(read_value(destroy_and_rebuild({a, b}), "key"), "read once");
}

TEST_F(Rebuild, WaitsForANodeThatOnlyOtherNodesKnow) {
  SimulatedNode& added = cluster.add_node();
  cluster.run_for(3s);
  added.crash();
  stop_monitors();
  restart_running_nodes();
  EXPECT_THAT(run_rebuild().error().message, HasSubstr("no report from node 6;"));

  // The refusal has fenced nothing.
  added.start();
  start_monitors();
  wait_for_convergence();
  EXPECT_EQ(get_rebuild_number(cluster.get_latest_map()->get_epoch()), 0);
}

TEST_F(Rebuild, WaitsForNodesThatStillServe) {
  destroy_majority();
  EXPECT_THAT(run_rebuild().error().message, HasSubstr("no report from nodes 0, 1, 2, 3, 4, 5;"));
  put_value(a, "key", "written without monitors");
  EXPECT_EQ(read_value(destroy_and_rebuild(), "key"), "written without monitors");
}

TEST_F(Rebuild, RefusesAnEmptyDirectoryOrARunningLostNode) {
  destroy_majority();
  a.wipe_disk();
  a.start();
  restart_running_nodes();
  EXPECT_THAT(run_rebuild().error().message, HasSubstr("runs on a new directory"));
  EXPECT_THAT(run_rebuild({.lost_node_ids = {a.get_id(), b.get_id()}}).error().message,
              HasSubstr("still running"));
  EXPECT_TRUE(run_rebuild({.lost_node_ids = {a.get_id()}}));
}

TEST_F(Rebuild, RefusesToLoseAllMembersOfAPg) {
  put_value(a, "key", "value");
  destroy_majority();
  crash_nodes({a, b, c});
  restart_running_nodes();
  RebuildOptions options{.lost_node_ids = {a.get_id(), b.get_id(), c.get_id()}};
  EXPECT_THAT(run_rebuild(options).error().message, HasSubstr("--accept-data-loss"));
  options.accepts_data_loss = options.is_dry_run = true;
  EXPECT_THAT(run_rebuild(options).value().incomplete_pgs, ElementsAre(pg));

  start_nodes({a, b, c});
  EXPECT_EQ(read_value(destroy_and_rebuild(), "key"), "value");
  EXPECT_EQ(summary.epoch.value, kEpochsPerRebuild);
}

TEST_F(Rebuild, WaitsForANodeThatJoinedWhileTheOthersHadNoFreeBlock) {
  // As after an upgrade from release 0.3.
  for (SimulatedNode& node : cluster.get_nodes()) {
    DiskSnapshot files = node.get_disk().take_snapshot();
    ASSERT_EQ(files.erase("cluster-map-spare"), 1);
    node.restore_disk(files);
    node.start();
  }
  cluster.run_for(10s);
  for (SimulatedNode& node : cluster.get_nodes()) node.get_disk().get_options().capacity_bytes = 0;
  SimulatedNode& added = cluster.add_node();
  cluster.run_for(3s);
  added.crash();
  stop_monitors();
  for (SimulatedNode& node : cluster.get_nodes()) node.get_disk().get_options() = {};
  restart_running_nodes();
  const Result<RebuildSummary> result = run_rebuild();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("no report from node 6;"));
}

TEST_F(Rebuild, NodeWithoutAFreeBlockTakesPart) {
  put_value(a, "key", "value");
  cluster.run_for(3s);
  put_value(a, "other", "value");
  destroy_majority();
  // The log has used up its preallocated blocks.
  DiskSnapshot files = b.get_disk().take_snapshot();
  for (auto& [name, contents] : files) {
    if (!name.starts_with("segment-")) continue;
    contents.resize(round_up_to_sector(contents.find_last_not_of('\0') + 1));
  }
  b.restore_disk(files);
  b.get_disk().get_options().capacity_bytes = 0;
  b.start();
  restart_running_nodes();
  const Result<RebuildSummary> result = run_rebuild();
  b.get_disk().get_options() = {};
  ASSERT_TRUE(result) << result.error().message;
}

TEST_F(Rebuild, RefusesAPgThatHasMovedToNodesThatNoMapLists) {
  put_value(a, "key", "value");
  const Nodes old_nodes{a, b, c, d, e, f};
  const Nodes added_nodes{cluster.add_node(), cluster.add_node(), cluster.add_node()};
  cluster.run_for(3s);
  change_nodes(NodeAction::Drain, old_nodes);
  for (const SimulatedNode& node : old_nodes) {
    wait_until([&] { return node.get_store()->list_pgs().empty(); });
  }
  cluster.run_for(3s);
  destroy_majority();
  crash_nodes(added_nodes);
  for (SimulatedNode& node : old_nodes) restart_without_saved_map(node);
  const Result<RebuildSummary> refusal = run_rebuild();
  ASSERT_TRUE(has_error_code(refusal, ErrorCode::Unsafe));
  // The refusal of a pg that may never have served offers to start it empty.
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("holds all the writes"));
  start_nodes(added_nodes);
  EXPECT_EQ(read_value(destroy_and_rebuild(), "key"), "value");
}

TEST_F(Rebuild, RefusesAPgThatNoStoreReports) {
  // No pg can be activated, so the stores look as if its holders were unknown.
  const CreatePoolRequest request{.name = "new", .pg_count = 1, .replica_count = 5};
  crash_nodes({e, f});
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request, 30s)));
  cluster.run_for(1s);
  destroy_majority();
  start_nodes({e, f});
  restart_running_nodes();
  EXPECT_TRUE(has_error_code(run_rebuild(), ErrorCode::Unsafe));
  EXPECT_EQ(run_rebuild({.accepts_data_loss = true}).value().unreported_pgs.size(), 1);
}

TEST_F(Rebuild, RefusesToLoseTheLastIntactCopy) {
  put_value(a, "key", "acknowledged");
  for (int number = 0; number < 3; ++number) put_value(a, "other", "later");
  destroy_majority();
  crash_nodes({b, c});
  for (const auto& [name, contents] : a.get_disk().take_snapshot()) {
    const size_t offset = contents.find("acknowledged");
    if (offset != std::string::npos) a.corrupt_disk(name, offset);
  }
  restart_running_nodes();
  ASSERT_FALSE(a.get_store()->get_corrupt_keys().empty());
  EXPECT_TRUE(
      has_error_code(run_rebuild({.lost_node_ids = {b.get_id(), c.get_id()}}), ErrorCode::Unsafe));
  start_nodes({b, c});
  destroy_and_rebuild();
}

TEST_F(Rebuild, RefusesToLoseTheLastIntactCopyOfAnUnlistedCorruptObject) {
  put_value(a, "listed", "first value");
  cluster.run_for(1s);
  b.crash();
  const DiskSnapshot old_disk = b.get_disk().take_snapshot();
  b.start();
  cluster.run_for(10s);
  put_value(a, "unlisted", "second value");
  for (int number = 0; number < 3; ++number) put_value(a, "other", "later");
  destroy_majority();
  c.crash();
  b.restore_disk(old_disk);
  b.start();
  a.get_store_options().max_corrupt_key_count = 1;
  for (const auto& [name, contents] : a.get_disk().take_snapshot()) {
    for (const char* const value : {"first value", "second value"}) {
      const size_t offset = contents.rfind(value);
      if (offset != std::string::npos) a.corrupt_disk(name, offset);
    }
  }
  restart_running_nodes();
  for (const char* const key : {"unlisted", "listed"}) {
    a.get_store()->read_object(pg, make_object_key(key), {}, [](const auto& /*object*/) {});
    cluster.run_for(100ms);
  }
  ASSERT_THAT(a.get_store()->get_corrupt_keys(),
              ElementsAre(std::pair(pg, make_object_key("listed"))));
  EXPECT_TRUE(has_error_code(run_rebuild({.lost_node_ids = {c.get_id()}}), ErrorCode::Unsafe));
  c.start();
  destroy_and_rebuild();
}

TEST_F(Rebuild, RefusesANodeOnItsFormerDisk) {
  put_value(a, "key", "value");
  const DiskSnapshot former_disk = a.get_disk().take_snapshot();
  a.wipe_disk();
  a.start();
  wait_for_activation({a, b, c});
  destroy_majority();
  a.restore_disk(former_disk);
  a.start();
  restart_running_nodes();
  ASSERT_TRUE(has_error_code(run_rebuild(), ErrorCode::Unsafe));
  EXPECT_EQ(read_value(destroy_and_rebuild({a}), "key"), "value");
}

TEST_F(Rebuild, AcceptsAReplacementDiskThatNoMapNames) {
  put_value(a, "key", "value");
  a.wipe_disk();
  a.start();
  wait_for_activation({a, b, c});
  cluster.run_for(3s);
  destroy_majority();
  for (SimulatedNode& node : cluster.get_nodes()) restart_without_saved_map(node);
  EXPECT_EQ(read_value(destroy_and_rebuild({b, c}), "key"), "value");
}

TEST_F(Rebuild, ReusesNoPoolIdOfLostEpochJumps) {
  const DiskSnapshot backup = survivor.get_disk().take_snapshot();
  survivor.start();
  wait_for_convergence();
  crash_nodes({a, b, c, d, e, f});
  for (int count = 0; count < 2; ++count) {
    stop_monitors();
    third.wipe_disk();
    start_monitors();
    wait_until([&] { return cluster.find_leader() != nullptr && third.is_voting(); });
    cluster.run_for(1s);
  }
  const PoolId lost_id = cluster.find_leader()->get_map()->get_settings().next_pool_id;
  ASSERT_GT(lost_id.value, 2 * kMaxPoolCount);
  stop_monitors();
  survivor.restore_disk(backup);
  start_nodes({a, b, c, d, e, f});
  destroy_and_rebuild();
  EXPECT_GT(cluster.get_latest_map()->get_settings().next_pool_id, lost_id);
}

TEST_F(Rebuild, StatusNamesANodeThatHasNotRegisteredSince) {
  destroy_majority();
  restart_running_nodes();
  ASSERT_TRUE(run_rebuild());
  f.crash();
  start_monitors();
  cluster.run_for(10s);
  const auto status = cluster.wait_for(cluster.call_admin(GetStatusRequest{}));
  EXPECT_THAT(status.value().warnings,
              testing::Contains(HasSubstr(fmt::format("node {} is down", f.get_id()))));
}

TEST_F(Rebuild, RemovedNodeStaysDrained) {
  change_nodes(NodeAction::Drain, {f});
  f.crash();
  change_nodes(NodeAction::Remove, {f});
  stop_monitors();
  f.start();
  destroy_and_rebuild();
  EXPECT_FALSE(cluster.get_latest_map()->get_liveness(f.get_id()).is_in);
}

TEST_F(Rebuild, KeepsTheCancellationOfADrainThatTheSurvivorHas) {
  survivor.start();
  change_nodes(NodeAction::Drain, {f});
  cluster.run_for(3s);
  survivor.crash();
  change_nodes(NodeAction::CancelDrain, {f});
  cluster.run_for(1s);
  destroy_and_rebuild();
  EXPECT_TRUE(cluster.get_latest_map()->get_liveness(f.get_id()).is_in);
}

TEST_F(Rebuild, KeepsADrainThatTheSurvivorHas) {
  survivor.start();
  change_nodes(NodeAction::Drain, {f});
  cluster.run_for(3s);
  survivor.crash();
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(CreatePoolRequest{.name = "new", .pg_count = 1})));
  destroy_and_rebuild();
  EXPECT_FALSE(cluster.get_latest_map()->get_liveness(f.get_id()).is_in);
}

TEST_F(Rebuild, RestartedNodeOutlastsTheKeyDenialsOfEmptyMonitors) {
  destroy_majority();
  restart_running_nodes();
  ASSERT_TRUE(run_rebuild());
  second.start();
  third.start();
  restart_running_nodes();
  cluster.run_for(5s);
  EXPECT_TRUE(a.is_running());
}

TEST_F(Rebuild, EmptyMonitorsDenyNoStartingClient) {
  destroy_majority();
  second.start();
  third.start();
  const auto stat =
      cluster.get_history().stat_object(cluster.add_client(), {"key"}, {.timeout = 3s});
  EXPECT_TRUE(has_error_code(cluster.wait_for(stat), ErrorCode::Unavailable));
  EXPECT_TRUE(has_error_code(cluster.wait_for(cluster.call_admin(GetStatusRequest{}, 1s)),
                             ErrorCode::Unavailable));
  stop_monitors();
  destroy_and_rebuild();
}

TEST_F(Rebuild, AdminRequestIsUnavailableMeanwhile) {
  destroy_majority();
  restart_running_nodes();
  const auto rebuild = start_rebuild(survivor, {});
  EXPECT_TRUE(has_error_code(cluster.wait_for(cluster.call_admin(GetStatusRequest{}, 1s)),
                             ErrorCode::Unavailable));
  ASSERT_TRUE(cluster.wait_for(rebuild));
  survivor.crash();
}

TEST_F(Rebuild, LostStoreStopsInsteadOfRejoining) {
  put_value(a, "key", "value");
  const DiskSnapshot disk = a.get_disk().take_snapshot();
  destroy_and_rebuild({a});
  a.restore_disk(disk);
  for (int start_count = 0; start_count < 2; ++start_count) {
    a.start();
    ASSERT_EQ(get_replica(a).get_end(), 1);
    wait_until([&] { return !a.is_running(); });
    EXPECT_THAT(a.get_process().get_stop_error()->message, HasSubstr("took no part"));
  }
  a.wipe_disk();
}

TEST_F(Rebuild, NodesRefuseAColdStartOfTheOldMonitors) {
  stop_monitors();
  restart_running_nodes();
  ASSERT_TRUE(run_rebuild());
  second.start();
  third.start();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_leader(), nullptr);
}

// The operator has mistaken two isolated monitors, which still have a leader, for destroyed ones.
TEST_F(Rebuild, OldQuorumStopsVotingWhenItMeetsTheRebuiltMonitor) {
  wait_until([&] { return cluster.find_leader() != nullptr; });
  SimulatedNetwork& network = cluster.get_network();
  for (SimulatedNode& node : cluster.get_nodes()) {
    network.partition_machines({&node.get_machine()},
                               {&second.get_machine(), &third.get_machine()});
  }
  restart_running_nodes();
  ASSERT_TRUE(run_rebuild());
  network.heal_partitions();
  cluster.run_for(10s);
  EXPECT_EQ(a.get_map(), nullptr);

  // The old leader hears the rebuilt monitor, whose own calls are lost.
  FrameHold& pre_votes = holds.hold_messages<paxos::PreVoteRequest>({.source = &survivor});
  holds.hold_replies<paxos::PrepareRequest>({.source = &survivor});
  survivor.start();
  cluster.run_for(10s);
  EXPECT_GT(pre_votes.frame_count, 0);
  EXPECT_EQ(cluster.find_leader(), nullptr);

  holds.stop_all_holds();
  wait_for_convergence();
  EXPECT_EQ(get_rebuild_number(a.get_map()->get_epoch()), 1);
}

TEST_F(Rebuild, RepeatsFromTheSameSurvivorWithoutReusingEpochs) {
  const DiskSnapshot old_disk = survivor.get_disk().take_snapshot();
  put_value(destroy_and_rebuild(), "key", "between");
  survivor.restore_disk(old_disk);
  EXPECT_EQ(read_value(destroy_and_rebuild(), "key"), "between");
  EXPECT_EQ(summary.epoch.value, 2 * kEpochsPerRebuild);
}

TEST_F(Rebuild, ConcurrentCommandsNeverBothSucceedWithOneNumber) {
  stop_monitors();
  restart_running_nodes();
  const auto first_future = start_rebuild(survivor, {});
  const auto second_future = start_rebuild(second, {});
  const Result<RebuildSummary> first_result = cluster.wait_for(first_future);
  const Result<RebuildSummary> second_result = cluster.wait_for(second_future);
  ASSERT_FALSE(first_result && second_result);
  EXPECT_THAT((first_result ? second_result : first_result).error().message,
              HasSubstr("only one monitor"));
  stop_monitors();
  EXPECT_TRUE(run_rebuild());
}

}  // namespace
}  // namespace reckon::simulation
