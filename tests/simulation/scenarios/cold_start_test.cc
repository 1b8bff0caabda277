// Pg records and admin changes across a monitor cold start with one monitor absent and another on
// an old disk.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class ColdStart : public Scenario {
 protected:
  explicit ColdStart(void (*change_options)(ClusterOptions&) = set_intervals)
      : Scenario(change_options) {}

  static void set_intervals(ClusterOptions& options) {
    options.node.witness_write_delay = 1h;
    options.node.pg.purge_interval = 20s;
  }

  // After restart_followers(), only `leader` has the commits that follow this call.
  void snapshot_followers() {
    cluster.run_for(100ms);
    stopped_follower.crash();
    old_disk_ = restored_follower.get_disk().take_snapshot();
  }

  void restart_followers() {
    leader.crash(CrashMode::PowerLoss);
    restored_follower.restore_disk(old_disk_);
    restored_follower.start();
    stopped_follower.start();
  }

  // Afterwards all nodes run, and only `stopped_follower` runs on a current monitor disk.
  void restart_without_leader(const DiskSnapshot& old_disk) {
    stopped_follower.crash(CrashMode::PowerLoss);
    old_disk_ = old_disk;
    restart_followers();
    start_nodes({a, b, c, d, e, f});
  }

  Result<PoolInfo> create_pool() {
    return cluster.wait_for(cluster.call_admin(CreatePoolRequest{.name = "new", .pg_count = 1}));
  }

  bool elects_leader() {
    return cluster.run_until([&] { return cluster.find_leader() != nullptr; }, 30s);
  }

  // Deletes "key". Only `a` purges its tombstone, under a floor that then is only on the disk of
  // `leader`. So is the holder update that allowed it, unless `keeps_holder_update` is set.
  // Returns with `a` and `leader` down.
  void purge_and_roll_back(bool keeps_holder_update) {
    FrameHold& last_update = holds.hold_messages<UpdateHolderRequest>({.source = &a});
    ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
    const uint64_t version = get_record().version;
    wait_until([&] { return get_record().version == version + 2; });
    snapshot_followers();
    holds.hold_messages<UpdateHolderRequest>({.source = &b});
    holds.hold_messages<UpdateHolderRequest>({.source = &c});
    wait_for_comparison_report();
    FrameHold& heartbeat_replies = holds.hold_replies<HeartbeatRequest>();
    holds.hold_replies<WatchMapRequest>();
    FrameHold& notices = holds.hold_messages<RecordNotice>();
    // The held updates stay lost, because a second update would get the new floor witnessed.
    last_update.stop_holding();
    if (keeps_holder_update) {
      wait_until([&] { return get_record().version > version + 2; });
      ASSERT_EQ(get_record().purge_floor, 0);
      old_disk_ = restored_follower.get_disk().take_snapshot();
    }
    wait_until([&] { return get_stored_version(a, "key") == 0; });
    cluster.run_for(10ms);

    a.crash(CrashMode::PowerLoss);
    restart_followers();
    heartbeat_replies.stop_holding();
    notices.stop_holding();
  }

  // Exceeds the fault model: a second monitor disk is lost, and no witness is heard.
  void lose_purge_floor() {
    holds.hold_messages<WitnessReport>();
    purge_and_roll_back(/*keeps_holder_update=*/false);
    cluster.run_for(1s);
    const DeclareMonitorLostRequest request{leader.get_options().id, /*accepts_data_loss=*/true};
    SimulatedProcess& command =
        cluster.add_machine("operator").start_process(make_test_key(Role::Monitor));
    ASSERT_TRUE(cluster.wait_for(
        command.get_messenger().call(stopped_follower.get_options().listen_address, request, {})));
    wait_for_activation({b, c, d});
    ASSERT_EQ(get_record().purge_floor, 0);
  }

  SimulatedMonitor& leader = *cluster.find_leader();
  SimulatedMonitor& stopped_follower = get_follower(1);
  SimulatedMonitor& restored_follower = get_follower(2);

 private:
  SimulatedMonitor& get_follower(uint32_t offset) {
    return cluster.get_monitors()[(leader.get_options().id.value + offset) % 3];
  }

  DiskSnapshot old_disk_;
};

// The next two are the cases of journal/activation-witnesses.md.
TEST_F(ColdStart, ActivationNeedsNoWitnessIfEveryMonitorHasIt) {
  const DiskSnapshot old_disk = restored_follower.get_disk().take_snapshot();
  stopped_follower.get_disk().get_options().min_latency = 20ms;
  stopped_follower.get_disk().get_options().max_latency = 20ms;
  c.crash();
  wait_for_activation({a, b, d});
  put_value(a, "key", "acknowledged");
  EXPECT_EQ(count_events("node_activation_witnessed"), 0);

  crash_nodes({a, b, d, e, f}, CrashMode::PowerLoss);
  restart_without_leader(old_disk);
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(c, "key"), "acknowledged");
}

TEST_F(ColdStart, MembersOtherThanThePrimaryWitnessAnActivation) {
  snapshot_followers();
  c.crash();
  wait_for_activation({a, b, d});
  put_value(a, "key", "acknowledged");

  crash_nodes({a, b, d, e, f}, CrashMode::PowerLoss);
  restart_followers();
  start_nodes({b, c, d, e, f});
  ASSERT_FALSE(elects_leader());

  leader.start();
  a.start();
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(c, "key"), "acknowledged");
}

// The case of journal/absent-rack.md: all members are absent, but two are down in the old map.
TEST_F(ColdStart, ActivationOnReturnedNodesIsWitnessedByOthers) {
  SimulatedNode& added = cluster.add_node();
  cluster.run_for(1s);
  change_nodes(NodeAction::Drain, {added});
  crash_nodes({b, c});
  wait_for_activation({a, d, e});
  cluster.run_for(1s);
  snapshot_followers();
  crash_nodes({d, e}, CrashMode::PowerLoss);
  start_nodes({b, c});
  wait_for_activation({a, b, c});
  put_value(a, "key", "acknowledged");

  crash_nodes({a, b, c, f, added}, CrashMode::PowerLoss);
  restart_followers();
  start_nodes({d, e, f, added});
  ASSERT_FALSE(elects_leader());
}

TEST_F(ColdStart, ReturnWithTooFewWitnessesWaitsAndIsReported) {
  cluster.run_for(1s);
  stopped_follower.crash();
  crash_nodes({b, c, d, e, f});
  wait_for_activation({a});
  b.start();
  wait_for_activation({a, b});
  cluster.run_for(2s);
  EXPECT_THAT(cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value().warnings,
              testing::Contains(testing::HasSubstr("wait until every monitor or more nodes")));

  c.start();
  wait_for_activation({a, b, c});
  put_value(a, "key", "value");
}

TEST_F(ColdStart, LeaderReachesWitnessesThroughAFollower) {
  stopped_follower.crash();
  for (SimulatedNode& node : cluster.get_nodes()) {
    cluster.get_network().block_port(leader.get_machine(), node.get_machine());
  }
  // The first attempt detects the blocked links.
  std::ignore = create_pool();
  EXPECT_TRUE(create_pool());
  EXPECT_GT(count_events("rpc_message_forwarded"), 0);
}

// The next four are the cases of journal/admin-change-durability.md.
TEST_F(ColdStart, AdminChangeIsWitnessedBeforeItIsAcknowledged) {
  cluster.run_for(1s);
  snapshot_followers();
  crash_nodes({d, e, f}, CrashMode::PowerLoss);
  const PoolId pool = create_pool().value().id;

  crash_nodes({a, b, c}, CrashMode::PowerLoss);
  restart_followers();
  start_nodes({c, d, e, f});
  ASSERT_FALSE(elects_leader());

  leader.start();
  ASSERT_TRUE(elects_leader());
  EXPECT_NE(cluster.get_latest_map()->find_pool(pool), nullptr);
}

TEST_F(ColdStart, AdminChangeNeedsNoWitnessIfEveryMonitorHasIt) {
  crash_nodes({a, b, c, d, e, f}, CrashMode::PowerLoss);
  const DiskSnapshot old_disk = restored_follower.get_disk().take_snapshot();
  stopped_follower.get_disk().get_options() = {.min_latency = 40ms, .max_latency = 40ms};
  const PoolId pool = create_pool().value().id;

  restart_without_leader(old_disk);
  ASSERT_TRUE(elects_leader());
  EXPECT_NE(cluster.get_latest_map()->find_pool(pool), nullptr);
}

TEST_F(ColdStart, AdminChangeWithTooFewWitnessesTakesEffectButIsNotAcknowledged) {
  cluster.run_for(1s);
  stopped_follower.crash();
  crash_nodes({c, d, e, f});
  EXPECT_TRUE(has_error_code(create_pool(), ErrorCode::OutcomeUnknown));
  EXPECT_EQ(cluster.get_latest_map()->get_pools().size(), 2);

  c.start();
  wait_for_activation({a, b, c});
  EXPECT_TRUE(create_pool());
}

// The four stopped nodes are a minority of the cluster, but a majority of the map on the old disks.
TEST_F(ColdStart, AdminChangeNeedsWitnessesFromTheMapBeforeAnExpansion) {
  cluster.run_for(1s);
  snapshot_followers();
  crash_nodes({c, d, e, f}, CrashMode::PowerLoss);
  for (int count = 0; count < 6; ++count) cluster.add_node();
  cluster.run_for(5s);
  ASSERT_EQ(cluster.get_latest_map()->get_nodes().size(), 12);
  EXPECT_TRUE(has_error_code(create_pool(), ErrorCode::OutcomeUnknown));

  // Once `c` has witnessed the expansion, it is no longer needed.
  c.start();
  cluster.run_for(5s);
  c.crash();
  EXPECT_TRUE(create_pool());
}

// The next three are the cases of journal/lost-purge-floor.md.
TEST_F(ColdStart, LastHolderReplicatesAfterALostPurgeFloorIsRestored) {
  put_value(a, "key", "deleted");
  put_value(a, "other", "kept");
  purge_and_roll_back(/*keeps_holder_update=*/true);
  ASSERT_TRUE(elects_leader());
  EXPECT_EQ(get_record().purge_floor, 3);

  wipe_nodes({b, c});
  holds.stop_all_holds();
  start_nodes({a, b, c});
  leader.start();
  wait_for_convergence();
  EXPECT_EQ(read_value(c, "key"), "not_found");
  EXPECT_EQ(read_value(c, "other"), "kept");
}

TEST_F(ColdStart, StoreWithALostPurgeFloorCanStage) {
  put_value(a, "key", "deleted");
  lose_purge_floor();
  put_value(b, "other", "missed by a");

  a.start();
  ASSERT_EQ(get_replica(a).purge_floor, 2);
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "other"), "missed by a");
}

// Unlike the primary, another member gets its request rows with the stage.
TEST_F(ColdStart, StoreWithALostPurgeFloorCanStageWithRequestRows) {
  put_value(a, "key", "value");
  put_value(a, "other", "replaced");
  c.get_store()->raise_purge_floor(pg, 1);
  cluster.run_for(1s);
  c.crash();
  wait_for_activation({a, b, d});
  put_value(a, "other", "missed by c");

  c.start();
  ASSERT_GT(get_replica(c).purge_floor, get_record().purge_floor);
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(c, "other"), "missed by c");
}

TEST_F(ColdStart, RangeIsNotCopiedFromAStoreWithALostPurgeFloor) {
  put_value(a, "key", "deleted");
  put_value(a, "other", "kept");
  const DiskSnapshot snapshot = c.get_disk().take_snapshot();
  lose_purge_floor();

  holds.hold_messages<CopyRequest>({.destination = &b});
  holds.hold_messages<CopyRequest>({.destination = &d});
  FrameHold& pages = holds.hold_replies<CopyRequest>({.source = &a, .destination = &c});
  c.restore_disk(snapshot);
  start_nodes({a, c});
  ASSERT_EQ(get_stored_version(c, "key"), 1);
  wait_for_activation({a, b, c});
  wait_for_frame(pages);
  holds.release_frames(pages);
  cluster.run_for(100ms);
  EXPECT_EQ(read_value(c, "key"), "not_found");
}

// With a second holder up, the comparison of the two pages would also find the tombstone.
TEST_F(ColdStart, RangeIsNotCopiedFromTheOnlyLiveHolderWithALostPurgeFloor) {
  put_value(a, "key", "deleted");
  put_value(a, "other", "kept");
  const DiskSnapshot snapshot = c.get_disk().take_snapshot();
  lose_purge_floor();

  FrameHold& requests = holds.hold_messages<CopyRequest>();
  c.restore_disk(snapshot);
  start_nodes({a, c});
  wait_for_activation({a, b, c});
  crash_nodes({b, d});
  wait_for_activation({a, c, e});
  ASSERT_EQ(get_stored_version(c, "key"), 1);
  ASSERT_GT(get_replica(a).purge_floor, get_record().purge_floor);

  FrameHold& pages = holds.hold_replies<CopyRequest>({.source = &a, .destination = &c});
  holds.release_frames(requests);
  wait_for_frame(pages);
  holds.release_frames(pages);
  cluster.run_for(100ms);
  EXPECT_EQ(read_value(c, "key"), "unavailable");

  b.start();
  wait_for_activation({a, b, c});
  wait_until([&] { return get_stored_version(c, "key") != 1; });
  EXPECT_EQ(read_value(c, "key"), "not_found");
}

}  // namespace
}  // namespace reckon::simulation
