// Giving up a holder of shards, with `node lost` or `monitor recover --lost`.

#include <gmock/gmock.h>

#include "simulation/cluster/simulated_rebuild.h"
#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class ShardRetirement : public CodingScenario {
 protected:
  // Leaves the pg unable to peer until `outer_holder` and `a` are declared lost.
  void block_peering() {
    crash_nodes({a, b, c, outer_holder});
    start_nodes({b, c});
    cluster.run_for(3s);
    const auto status = cluster.wait_for(cluster.call_admin(GetStatusRequest{}));
    ASSERT_EQ(status.value().pgs.get_count(PgState::Blocked), 1);
  }

  Result<Epoch> declare_nodes_lost() {
    return cluster.wait_for(cluster.call_admin(
        ChangeNodesRequest{NodeAction::DeclareLost, {a.get_id(), outer_holder.get_id()}}));
  }
};

TEST_F(ShardRetirement, HoldersAnswerForAPgThatCannotPeer) {
  put_coded_value("key");
  block_peering();
  const Result<Epoch> epoch = declare_nodes_lost();
  ASSERT_TRUE(epoch) << epoch.error().message;
  wait_for_activation({b, c, d});
  EXPECT_EQ(read_value(b, "key"), kValue);
  wipe_nodes({a, outer_holder});
  start_nodes({a, outer_holder});
}

TEST_F(ShardRetirement, HolderWithoutItsShardDoesNotCount) {
  const ShardId id = put_coded_value("key");
  block_peering();
  // Of the two shards that remain, one is on a node that is to be given up.
  bool has_kept_shard = false;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (get_holder(slot).is_running() && std::exchange(has_kept_shard, true))
      destroy_shard(slot, id);
  }
  EXPECT_TRUE(has_error_code(declare_nodes_lost(), ErrorCode::Unsafe));
  start_nodes({a, outer_holder});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(ShardRetirement, HoldersWithUncollectedShardsCount) {
  put_coded_value("key");
  put_coded_value("key", kValue + " later");
  block_peering();
  const Result<Epoch> epoch = declare_nodes_lost();
  ASSERT_TRUE(epoch) << epoch.error().message;
  EXPECT_GT(count_events("pg_shard_sets_compared"), 0);
  wait_for_activation({b, c, d});
  EXPECT_EQ(read_value(b, "key"), kValue + " later");
  wipe_nodes({a, outer_holder});
  start_nodes({a, outer_holder});
}

// OPS-82. `b` loses the watermark of the deletion, so it has the locator again.
TEST_F(ShardRetirement, PartlyCollectedShardsAreNoMissingOnes) {
  const ShardId id = put_coded_value("deleted");
  put_coded_value("key");
  // Any later log write of `b` would make the watermark durable.
  FrameHold& notices = holds.hold_messages<CommitNotice>({.destination = &b});
  ASSERT_EQ(run_mutation(a, make_delete("deleted")), "applied");
  cluster.run_for(100ms);
  b.crash(CrashMode::PowerLoss);
  notices.stop_holding();
  const MutateFuture put = start_mutation(a, make_put("other", ""));
  cluster.run_for(50ms);
  crash_nodes({a, c, outer_holder});
  start_nodes({b, c});
  cluster.run_for(3s);
  ASSERT_LT(get_replica(b).committed, get_replica(c).committed);
  bool has_kept_shard = false;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (get_holder(slot).is_running() && std::exchange(has_kept_shard, true))
      destroy_shard(slot, id);
  }
  const Result<Epoch> epoch = declare_nodes_lost();
  ASSERT_TRUE(epoch) << epoch.error().message;
  wait_for_activation({b, c, d});
  EXPECT_EQ(read_value(b, "key"), kValue);
  wipe_nodes({a, outer_holder});
  start_nodes({a, outer_holder});
}

// OPS-80.
TEST_F(ShardRetirement, UncollectedShardDoesNotCountForAMissingOne) {
  put_coded_value("key");
  const ShardId id = put_coded_value("key", kValue + " later");
  block_peering();
  bool has_kept_shard = false;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!get_holder(slot).is_running() || !std::exchange(has_kept_shard, true)) continue;
    destroy_shard(slot, id);
    ASSERT_EQ(get_shards(get_holder(slot), slot).digest.version_count, 1);
  }
  EXPECT_TRUE(has_error_code(declare_nodes_lost(), ErrorCode::Unsafe));
  start_nodes({a, outer_holder});
  wait_for_activation({a, b, c});
  EXPECT_EQ(read_value(a, "key"), kValue + " later");
}

// REC-61.
TEST_F(ShardRetirement, RebuildIgnoresTheDeletedLocatorsOfARecoveringMember) {
  const std::vector<std::string> deleted_keys{"1", "2", "3", "4", "5"};
  put_coded_value("key");
  for (const std::string& key : deleted_keys) put_coded_value(key);
  c.crash();
  wait_for_activation({a, b, d});
  for (const std::string& key : deleted_keys) {
    ASSERT_EQ(run_mutation(a, make_delete(key)), "applied");
  }
  wait_until([&] { return count_shards() <= kSlotCount; });
  FrameHold& copies = holds.hold_messages<CopyRequest>();
  c.start();
  wait_for_activation({a, b, c});
  put_value(a, "small", "1");

  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
  copies.stop_holding();
  outer_holder.wipe_disk();
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (&node != &outer_holder) node.start();
  }
  SimulatedMonitor& survivor = cluster.get_monitors()[0];
  const Result<RebuildSummary> summary =
      cluster.wait_for(start_rebuild(survivor, {.lost_node_ids = {outer_holder.get_id()}}));
  ASSERT_TRUE(summary) << summary.error().message;
  ASSERT_EQ(c.get_store()->get_contents(pg).locator_digest.version_count, 1 + deleted_keys.size());
  survivor.crash();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.start();
  outer_holder.start();
  wait_for_convergence();
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(ShardRetirement, StoreThatJoinedAfterARebuildRestartsWithOnlyShards) {
  put_coded_value("key");
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
  outer_holder.wipe_disk();
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (&node != &outer_holder) node.start();
  }
  SimulatedMonitor& survivor = cluster.get_monitors()[0];
  ASSERT_TRUE(
      cluster.wait_for(start_rebuild(survivor, {.lost_node_ids = {outer_holder.get_id()}})));
  survivor.crash();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.start();
  outer_holder.start();
  wait_until([&] {
    return outer_holder.is_running() && !outer_holder.get_store()->get_shards().list_sets().empty();
  });
  wait_for_shard_convergence();
  ASSERT_THAT(outer_holder.get_store()->list_pgs(), testing::IsEmpty());

  outer_holder.crash(CrashMode::PowerLoss);
  outer_holder.start();
  cluster.run_for(3s);
  EXPECT_TRUE(outer_holder.is_running());
  EXPECT_EQ(read_value(a, "key"), kValue);
}

}  // namespace
}  // namespace reckon::simulation
