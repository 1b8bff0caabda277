// A pool whose replica count changes while it serves.

#include <gmock/gmock.h>

#include "protocol/feature_level_messages.h"
#include "protocol/peer_messages.h"
#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

using testing::HasSubstr;

Result<PoolInfo> set_replica_count(SimulatedCluster& cluster, uint32_t count) {
  return cluster.wait_for(
      cluster.call_admin(UpdatePoolRequest{.pool = PoolId{1}, .replica_count = count}));
}

PoolInfo get_first_pool(const SimulatedCluster& cluster) {
  return cluster.get_latest_map()->get_pools().front();
}

bool has_finished_change(const SimulatedCluster& cluster, uint32_t count) {
  const PoolInfo pool = get_first_pool(cluster);
  return pool.replica_count == count && !pool.replica_change;
}

class ReplicaCount : public Scenario {
 protected:
  ReplicaCount() { put_value(a, "key", "old"); }

  void wait_for_count(uint32_t count, Location location = Location::current()) {
    wait_until([&] { return has_finished_change(cluster, count); }, location);
  }

  bool has_copy(const SimulatedNode& node) const { return get_stored_version(node, "key") > 0; }
};

TEST_F(ReplicaCount, HigherCountIsReportedOnlyOnceTheNewMemberHasTheHistory) {
  FrameHold& copies = holds.hold_messages<CopyRequest>({&d});
  ASSERT_TRUE(set_replica_count(cluster, 4));
  wait_for_activation({a, b, c, d});
  cluster.run_for(20s);
  ASSERT_EQ(get_first_pool(cluster).replica_count, 3);
  EXPECT_THAT(cluster.wait_for(cluster.call_admin(GetStatusRequest{}))->warnings,
              testing::Contains(HasSubstr("replica count to 4, so some data has only 3")));

  holds.release_frames(copies);
  wait_for_count(4);
  wipe_nodes({a, b, c});
  start_nodes({a, b, c});
  wait_for_activation({a, b, c, d});
  EXPECT_EQ(read_value(a, "key"), "old");
}

TEST_F(ReplicaCount, LowerCountIsReportedOnlyOnceThePgHasPeered) {
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>({&a});
  ASSERT_TRUE(set_replica_count(cluster, 2));
  cluster.run_for(20s);
  ASSERT_EQ(get_first_pool(cluster).replica_count, 3);
  holds.release_frames(swaps);
  wait_for_count(2);
  wait_until([&] { return !has_copy(c); });
}

TEST_F(ReplicaCount, SurplusCopyStaysUntilTheRemainingMembersHaveTheHistory) {
  FrameHold& copies = holds.hold_messages<CopyRequest>({&b});
  wipe_nodes({b});
  start_nodes({b});
  ASSERT_TRUE(set_replica_count(cluster, 2));
  wait_for_activation({a, b});
  cluster.run_for(30s);
  ASSERT_TRUE(has_copy(c));
  holds.release_frames(copies);
  wait_for_count(2);
  wait_until([&] { return !has_copy(c); });
  EXPECT_TRUE(has_copy(b));
}

TEST_F(ReplicaCount, NoCopyIsDeletedForATargetThatAColdStartCouldLose) {
  const auto follower = std::ranges::find_if(cluster.get_monitors(), [&](const auto& monitor) {
    return &monitor != cluster.find_leader();
  });
  follower->crash();
  holds.hold_messages<PersistCommitStampRequest>();
  EXPECT_TRUE(has_error_code(set_replica_count(cluster, 2), ErrorCode::OutcomeUnknown));
  cluster.run_for(30s);
  EXPECT_EQ(get_first_pool(cluster).replica_change.value().changed_slices, 0);
  EXPECT_TRUE(has_copy(c));
  follower->start();
  holds.stop_all_holds();
  wait_for_count(2);
}

TEST_F(ReplicaCount, ReadOnlyPgBecomesWritableOnTheSameNodes) {
  crash_nodes({c, d, e, f});
  wait_for_activation({a, b});
  ASSERT_TRUE(get_record().read_only);
  ASSERT_TRUE(set_replica_count(cluster, 2));
  wait_for_count(2);
  put_value(a, "key", "new");
}

// Its members have not stored the tail, which has an acknowledged write.
TEST_F(ReplicaCount, StageForAReadOnlyActivationDoesNotCommitAsWritable) {
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>({&a});
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "new");
  crash_nodes({c, d, e, f});
  wait_until([&] { return get_pg_host(a).find_pg(pg)->get_membership().is_staged_read_only(); });
  wait_for_frame(swaps);
  ASSERT_TRUE(set_replica_count(cluster, 2));
  wait_until([&] { return get_replica_count(*cluster.get_latest_map(), pg) == 2; });
  const Epoch change_epoch = cluster.get_latest_map()->get_epoch();
  holds.release_frames(swaps);
  wait_until([&] { return get_record().writable.members.size() == 2; });
  ASSERT_GE(get_record().writable.id.epoch, change_epoch);
  wait_for_activation({a, b});
  EXPECT_EQ(read_value(b, "key"), "new");
}

TEST_F(ReplicaCount, HigherCountWaitsForEnoughHostsAndCanBeWithdrawn) {
  crash_nodes({d, e, f});
  wait_until([&] { return compute_replica_set(*cluster.get_latest_map(), pg).size() == 3; });
  cluster.run_for(5s);
  ASSERT_TRUE(set_replica_count(cluster, 4));
  cluster.run_for(10s);
  ASSERT_EQ(get_first_pool(cluster).replica_change.value().changed_slices, 0);
  put_value(a, "key", "new");
  ASSERT_TRUE(set_replica_count(cluster, 3));
  wait_for_count(3);
}

TEST_F(ReplicaCount, IncreaseThatCannotFinishIsReversed) {
  holds.hold_messages<CopyRequest>({&d});
  ASSERT_TRUE(set_replica_count(cluster, 5));
  wait_for_activation({a, b, c, d});
  crash_nodes({d, e, f});
  wait_until([&] { return get_record().read_only.has_value(); });
  ASSERT_TRUE(set_replica_count(cluster, 3));
  wait_for_count(3);
  put_value(a, "key", "new");
}

TEST_F(ReplicaCount, NodesThatAreAboutToHaveTheOnlyCopiesMayNotStop) {
  const auto can_stop = [&](const SimulatedNode& node) {
    const PreviewStopRequest request{{node.get_id()}};
    return cluster.wait_for(cluster.call_admin(request)).value().needed_nodes.empty();
  };
  ASSERT_TRUE(can_stop(a));
  ASSERT_TRUE(set_replica_count(cluster, 1));
  EXPECT_FALSE(can_stop(a));
  EXPECT_TRUE(can_stop(c));
  wait_for_count(1);
  put_value(a, "key", "new");
  ASSERT_TRUE(set_replica_count(cluster, 3));
  wait_for_count(3);
}

TEST_F(ReplicaCount, LostNewMemberDoesNotCountAsACopy) {
  ASSERT_TRUE(set_replica_count(cluster, 4));
  wait_until([&] {
    return get_record().holders.size() == 4 && get_record().holders[3].ranges.get_prefix_end() > 0;
  });
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  FrameHold& swaps = holds.hold_messages<ActivatePgRequest>({&a});
  wipe_nodes({d});
  start_nodes({d});
  cluster.run_for(20s);
  ASSERT_EQ(get_first_pool(cluster).replica_count, 3);
  holds.release_frames(swaps);
  holds.release_frames(copies);
  wait_for_count(4);
  EXPECT_TRUE(has_copy(d));
}

TEST(CodedPoolReplicaCount, CodedObjectsSurviveADecreaseAndAnIncrease) {
  CheckedCluster cluster(
      1, {.node_count = 8,
          .rack_count = 4,
          .pool = {.name = "default", .pg_count = 4, .coding = CodingChange{{{4, 3}}, 0s, 1}}});
  SimulatedClient& client = cluster.add_client();
  for (const uint32_t count : {2, 3}) {
    ASSERT_TRUE(set_replica_count(cluster, count));
    for (int index = 0; !has_finished_change(cluster, count); ++index) {
      const ObjectName name{fmt::format("{}/{}", count, index)};
      ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, name)));
      cluster.run_for(100ms);
    }
    cluster.check_final_state();
  }
  cluster.check_survival_of_maximum_loss();
}

using CodedReplicaCount = CodingScenario;

TEST_F(CodedReplicaCount, CountMustSuitTheCode) {
  put_coded_value("key");
  EXPECT_THAT(set_replica_count(cluster, 4).error().message, HasSubstr("less durable"));
  EXPECT_THAT(set_replica_count(cluster, 2).error().message, HasSubstr("saves no space"));
  EXPECT_FALSE(get_first_pool(cluster).replica_change);
}

class PoolReplicaCount : public testing::Test {
 protected:
  static constexpr uint32_t kPgCount = 64;

  void write_every_key() {
    std::vector<Future<Result<Version>>> puts;
    puts.reserve(100);
    for (int index = 0; index < 100; ++index) {
      puts.push_back(cluster.get_history().put_object(client, {std::to_string(index)}));
    }
    for (const auto& put : puts) EXPECT_TRUE(cluster.wait_for(put));
    cluster.run_for(200ms);
  }

  int64_t count_pgs_with_members(size_t member_count) const {
    return std::ranges::count_if(list_all_pgs(*cluster.get_latest_map()), [&](PgId pg) {
      return cluster.find_pg_record(pg)->writable.members.size() == member_count;
    });
  }

  CheckedCluster cluster{
      1,
      {.node_count = 12,
       .rack_count = 6,
       .zone_count = 3,
       .pool = {.name = "default", .pg_count = kPgCount, .failure_domain = FailureDomain::Zone}},
      /*durability_check_fraction=*/0.02};
  SimulatedClient& client = cluster.add_client();
};

TEST_F(PoolReplicaCount, ChangesOneSliceAndOneReplicaAtATime) {
  write_every_key();
  ASSERT_TRUE(set_replica_count(cluster, 5));
  ASSERT_TRUE(cluster.run_until([&] {
    const auto is_changing = [&](PgId pg) {
      return cluster.find_pg_record(pg)->writable.members.size() !=
             get_replica_count(*cluster.get_latest_map(), pg);
    };
    EXPECT_LE(std::ranges::count_if(list_all_pgs(*cluster.get_latest_map()), is_changing),
              kPgCount / DomainConversion::kSliceCount);
    EXPECT_TRUE(count_pgs_with_members(3) == 0 || count_pgs_with_members(5) == 0);
    return HasFailure() || has_finished_change(cluster, 5);
  }));
  EXPECT_EQ(count_pgs_with_members(5), kPgCount);
  cluster.check_final_state();
  cluster.check_survival_of_maximum_loss();
}

TEST_F(PoolReplicaCount, ContinuesUnderLoadAfterAnElectionAndCanBeReversed) {
  ASSERT_TRUE(set_replica_count(cluster, 2));
  SimulatedMonitor& leader = *cluster.find_leader();
  leader.crash();
  while (count_pgs_with_members(2) < kPgCount / 2) write_every_key();
  leader.start();
  ASSERT_TRUE(set_replica_count(cluster, 3));
  while (!has_finished_change(cluster, 3)) write_every_key();
  EXPECT_EQ(count_pgs_with_members(3), kPgCount);
  cluster.check_final_state();
}

TEST_F(PoolReplicaCount, ContinuesAfterARebuildOfTheMonitors) {
  write_every_key();
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  const DiskSnapshot backup = monitors[0].get_disk().take_snapshot();
  ASSERT_TRUE(set_replica_count(cluster, 4));
  ASSERT_TRUE(cluster.run_until([&] { return count_pgs_with_members(4) >= kPgCount / 2; }));
  for (SimulatedServer* const server : cluster.get_servers()) server->crash();
  for (SimulatedMonitor& monitor : monitors) monitor.wipe_disk();
  monitors[0].restore_disk(backup);
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  const Result<RebuildSummary> summary = cluster.wait_for(start_rebuild(monitors[0], {}));
  ASSERT_TRUE(summary) << summary.error().message;
  monitors[0].crash();
  for (SimulatedMonitor& monitor : monitors) monitor.start();
  cluster.wait_until(check_convergence);
  EXPECT_TRUE(has_finished_change(cluster, 4));
}

TEST(ReplicaCountLimits, ChangeNeedsHostsAndTheExclusionOfOldClients) {
  CheckedCluster cluster(1, {.node_count = 4, .feature_level = kRelease05FeatureLevel - 1});
  const auto call = [&](auto request) { return cluster.wait_for(cluster.call_admin(request)); };
  EXPECT_TRUE(set_replica_count(cluster, 3));
  EXPECT_THAT(set_replica_count(cluster, 0).error().message, HasSubstr("from 1 to 5"));
  EXPECT_THAT(set_replica_count(cluster, 5).error().message, HasSubstr("on 4 hosts"));
  EXPECT_THAT(set_replica_count(cluster, 4).error().message, HasSubstr("reckon cluster finalize"));
  ASSERT_TRUE(call(FinalizeUpgradeRequest{}));
  EXPECT_THAT(set_replica_count(cluster, 4).error().message, HasSubstr("require-client-level 5"));
  ASSERT_TRUE(call(RequireClientLevelRequest{kRelease05FeatureLevel}));
  ASSERT_TRUE(set_replica_count(cluster, 4));
  cluster.check_final_state();
  EXPECT_TRUE(has_finished_change(cluster, 4));
}

}  // namespace
}  // namespace reckon::simulation
