// Objects with a lifetime of their own: never deleted early, and never very late.

#include "client/stored_object.h"
#include "client/stream_writer.h"
#include "monitor/rebuild/survivor.h"
#include "protocol/confirmation_messages.h"
#include "simulation/scenarios/expiry_scenario.h"

namespace reckon::simulation {
namespace {

class Expiry : public ExpiryScenario {
 protected:
  static constexpr Lifetime kLifetime{60};
  // The margin of 9 s, and PgOptions::expiry_interval.
  static constexpr Duration kMaxDelay = 22s;

  Expiry()
      : ExpiryScenario([](ClusterOptions& options) {
          options.client.chunk_size = 100;
          // A comparison would repair a wrong index row.
          options.node.pg.purge_interval = 24h;
        }) {}

  // Returns the earliest time at which the object may be deleted.
  MonotonicTime put_expiring_value(const std::string& key = "key", Lifetime lifetime = kLifetime) {
    Mutation mutation = make_put(key, "value");
    mutation.lifetime = lifetime;
    const MonotonicTime expiry_time = get_time() + lifetime;
    EXPECT_EQ(run_mutation(get_primary(), mutation), "applied");
    return expiry_time;
  }

  // Leaves `f` stopped, with a cluster time that is ahead by more than kLifetime.
  void cold_start_without_latest_time() {
    cut_all_power();
    f.start();
    cluster.run_for(3 * kLifetime);
    f.get_store()->sync_changes([] {});
    cluster.run_for(2s);
    f.crash();
    start_monitors();
    start_nodes({a, b, c, d, e});
    wait_for_activation({a, b, c});
  }

  // Unlike make_put(), a client follows a cluster time that has moved backward.
  MonotonicTime put_through_client(const std::string& value) {
    const MonotonicTime expiry_time = get_time() + kLifetime;
    EXPECT_TRUE(cluster.wait_for(put_large_object(
        router, {"default", "key"}, Bytes::copy_from(value), {.expires_in = kLifetime})));
    return expiry_time;
  }
};

TEST_F(Expiry, DeletesOnlyTheExpiredObjectOnEveryMember) {
  put_value(a, "permanent", "value");
  put_expiring_value("later", 1h);
  expect_expiry("value", put_expiring_value(), kMaxDelay);
  for (const SimulatedNode& node : Nodes{a, b, c}) EXPECT_EQ(count_keys(node), 2);
}

TEST_F(Expiry, ScansARangeOnlyIfItHasChangedOrIsDue) {
  put_value(a, "permanent", "value");
  cluster.run_for(30s);
  EXPECT_EQ(count_events("pg_expiring_range_scanned"), 0);
  put_expiring_value("key", 1h);
  cluster.run_for(1min);
  EXPECT_EQ(count_events("pg_expiring_range_scanned"), 1);
  put_value(a, "key", "permanent");
  EXPECT_TRUE(a.get_store()->list_expiring_pgs().empty());
}

TEST_F(Expiry, KeepsUpWithALiveWindow) {
  constexpr size_t kPutsPerSecond = 8;
  for (size_t index = 0; index < 120 * kPutsPerSecond; ++index) {
    client.get_core().put("default", fmt::format("live/{}", index), {}, {.expires_in = kLifetime},
                          [](const Result<Version>& version) { EXPECT_TRUE(version); });
    cluster.run_for(1000ms / kPutsPerSecond);
  }
  EXPECT_GE(count_keys(a), kLifetime / 1s * kPutsPerSecond);
  EXPECT_LE(count_keys(a), (kLifetime + kMaxDelay) / 1s * kPutsPerSecond);
}

TEST_F(Expiry, CollectsTheChunksOfALargeObject) {
  const MonotonicTime expiry_time = put_through_client(std::string(300, 'x'));
  run_until_time(expiry_time);
  EXPECT_EQ(count_keys(b, KeySpace::Chunk), 3);
  cluster.run_for(kMaxDelay + cluster.get_options().node.pg.chunk_grace_period);
  EXPECT_EQ(count_keys(b) + count_keys(b, KeySpace::Chunk), 0);
}

TEST_F(Expiry, MetadataUpdateKeepsTheExpiryTime) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(50s);
  const auto add_entry = [](Metadata& metadata) { metadata["name"] = "value"; };
  ASSERT_TRUE(cluster.wait_for(update_metadata(router, {"default", "key"}, add_entry, 5s)));
  expect_expiry("value", expiry_time, kMaxDelay);
}

// Clocks.

TEST_F(Expiry, IgnoresTheWallClockOfTheClient) {
  client.get_machine().get_clock().step_wall_time(48h);
  expect_expiry("value", put_through_client("value"), kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyAfterAWallClockStepOnThePrimary) {
  const MonotonicTime expiry_time = put_expiring_value();
  a.get_machine().get_clock().step_wall_time(48h);
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyAfterAWallClockStepOnEveryMachine) {
  const MonotonicTime expiry_time = put_expiring_value();
  step_wall_clocks(48h);
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyWithAFastMonotonicClockAndWrongWallClocks) {
  f.get_machine().get_clock().set_drift(0.049);
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    monitor.get_machine().get_clock().set_drift(0.049);
  }
  const MonotonicTime expiry_time = put_expiring_value("key", 8min);
  step_wall_clocks(48h);
  // The primary plans its next scan by its own clock, and this write causes an earlier one.
  run_until_time(expiry_time - 12s);
  put_expiring_value("other");
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyAfterStepsOfAMonotonicClockAndEveryWallClock) {
  const MonotonicTime expiry_time = put_expiring_value();
  step_wall_clocks(48h);
  f.get_machine().get_clock().advance_time(1h);
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyWhenANodeReturnsWithALaterClusterTime) {
  cold_start_without_latest_time();
  const MonotonicTime expiry_time = put_through_client("value");
  const auto get_cluster_time = [&] {
    const auto reply =
        router.get_context().messenger.call(b.get_destination(), GetMapRequest{}, {1s});
    return cluster.wait_for(reply).value().cluster_time;
  };
  const ClusterTime earlier_time = get_cluster_time();
  step_wall_clocks(48h);
  // The primary does not observe the step.
  crash_nodes({a});
  start_nodes({f});
  cluster.run_for(2s);
  ASSERT_GT(get_cluster_time(), earlier_time + 2 * kLifetime);
  start_nodes({a});
  wait_for_activation({a, b, c});
  expect_expiry("value", expiry_time, kMaxDelay);
  // It has not even proposed an early deletion.
  EXPECT_EQ(count_events("pg_expiry_postponed"), 0);
}

TEST_F(Expiry, IsNotEarlyAfterAClusterTimeStepThatNoMemberObserves) {
  cold_start_without_latest_time();
  const MonotonicTime expiry_time = put_through_client("value");
  crash_nodes({a, b, c});
  start_nodes({f});
  cluster.run_for(2s);
  start_nodes({a, b, c});
  wait_for_activation({a, b, c});
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyAfterAStepOfTheMonitorsMonotonicClocks) {
  const MonotonicTime expiry_time = put_expiring_value();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    monitor.get_machine().get_clock().advance_time(1h);
  }
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, IsNotEarlyAfterStepsOfBothClocksOfThePrimary) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(1s);
  a.get_machine().get_clock().advance_time(1h);
  a.get_machine().get_clock().step_wall_time(48h);
  expect_expiry("value", expiry_time, kMaxDelay);
  EXPECT_GT(count_events("pg_expiry_postponed"), 0);
}

TEST_F(Expiry, WaitsForWallClocksThatAreBehindUntilTheyAreCorrected) {
  const MonotonicTime expiry_time = put_expiring_value();
  step_wall_clocks(-48h);
  run_until_time(expiry_time + kMaxDelay);
  EXPECT_EQ(read_value(a, "key"), "value");
  step_wall_clocks(48h);
  cluster.run_for(kLifetime + kMaxDelay);
  EXPECT_EQ(read_value(a, "key"), "not_found");
}

// Races and wrong indexes.

TEST_F(Expiry, OverwriteDuringTheVoteIsKept) {
  FrameHold& votes = holds.hold_replies<ConfirmVersionsRequest>();
  run_until_time(put_expiring_value());
  wait_until([&] { return votes.frame_count == 2; });
  put_value(a, "key", "new");
  holds.release_frames(votes);
  cluster.run_for(kMaxDelay);
  EXPECT_EQ(count_events("pg_expiry_postponed"), 0);
  EXPECT_EQ(read_value(a, "key"), "new");
}

TEST_F(Expiry, OverwriteStartsANewLifetime) {
  run_until_time(put_expiring_value());
  expect_expiry("value", put_expiring_value(), kMaxDelay);
}

class WrongIndexExpiry : public Expiry {
 protected:
  void expect_kept_overwrite(MonotonicTime expiry_time) {
    run_until_time(expiry_time + kMaxDelay);
    EXPECT_GT(count_events("pg_expiry_postponed"), 0);
    a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
    EXPECT_EQ(read_value(a, "key"), "new");
  }
};

TEST_F(WrongIndexExpiry, OutdatedRowOfThePrimaryDeletesNothing) {
  const MonotonicTime expiry_time = put_expiring_value();
  hide_overwrite_from_primary();
  expect_kept_overwrite(expiry_time);
}

TEST_F(WrongIndexExpiry, SubstitutesConfirmNothing) {
  const MonotonicTime expiry_time = put_expiring_value();
  hide_overwrite_from_primary();
  holds.hold_messages<CopyRequest>();
  crash_nodes({b, c});
  wait_for_activation({a, d, e});
  expect_kept_overwrite(expiry_time);
}

TEST_F(WrongIndexExpiry, OneMemberWithALaterVersionOutvotesTheOthers) {
  const MonotonicTime expiry_time = put_expiring_value();
  const std::string key = make_object_key("key");
  const StoredObject old_row{key, a.get_store()->find_object(pg, key)};
  crash_nodes({c});
  wait_for_activation({a, b, d});
  hide_overwrite_from_primary();
  b.get_faulty_store()->set_wrong_row(pg, old_row, IndexFaultScope::WholeIndex);
  expect_kept_overwrite(expiry_time);
  b.get_faulty_store()->clear_wrong_row(pg, key);
}

// Failures.

TEST_F(Expiry, ContinuesWithASubstituteAfterAFailover) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(50s);
  crash_nodes({a});
  wait_for_activation({b, c, d});
  expect_expiry("value", expiry_time, kMaxDelay);
  EXPECT_EQ(get_replica(d).claims.get_prefix_end(), 0);
}

TEST_F(Expiry, ContinuesUnderAPrimaryThatLacksTheObject) {
  const MonotonicTime expiry_time = put_expiring_value();
  promote_node_without_history();
  expect_expiry("value", expiry_time, kMaxDelay);
  EXPECT_EQ(count_events("pg_expiry_sent_to_primary"), 1);
}

TEST_F(Expiry, ContinuesOnStoresThatCopiedTheObject) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(30s);
  change_nodes(NodeAction::Drain, {a, b, c});
  wait_for_activation({d, e, f});
  expect_expiry("value", expiry_time, kMaxDelay);
}

TEST_F(Expiry, CountsTheIdleTimeBeforeAPowerLoss) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(50s);
  cut_all_power();
  start_monitors();
  start_nodes({a, b, c, d, e, f});
  expect_expiry("value", expiry_time, kMaxDelay + 10s);
}

TEST_F(Expiry, IsNeitherEarlyNorLostAfterAMonitorRebuild) {
  const MonotonicTime expiry_time = put_expiring_value();
  cluster.run_for(20s);
  step_wall_clocks(48h);
  rebuild_monitors();
  expect_expiry("value", expiry_time, kMaxDelay + 10s);
}

TEST_F(Expiry, SecondRebuildFromANewerSurvivorDoesNotStepTheClock) {
  const auto get_run_time = [&] {
    return load_survivor(cluster.get_admin_process(),
                         cluster.get_monitors()[0].get_process().get_file_system())
        .value()
        .state.get_cluster_record()
        .clocks.expiry_run_time;
  };
  SimulatedMonitor& monitor = cluster.get_monitors()[0];
  const DiskSnapshot backup = monitor.get_disk().take_snapshot();
  cluster.run_for(5min);
  const DiskSnapshot newer_disk = monitor.get_disk().take_snapshot();
  ASSERT_GT(get_run_time(), 4min);
  for (const DiskSnapshot& disk : {backup, newer_disk}) {
    monitor.restore_disk(disk);
    rebuild_monitors();
    EXPECT_LT(get_run_time(), 1min);
  }
}

}  // namespace
}  // namespace reckon::simulation
