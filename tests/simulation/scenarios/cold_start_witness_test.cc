// Which storage nodes must witness a commit, and which must report to a cold start.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class ColdStartWitnesses : public Scenario {
 protected:
  ColdStartWitnesses() { cluster.run_for(1s); }

  Result<PoolInfo> create_small_pool(uint32_t replica_count) {
    return cluster.wait_for(cluster.call_admin(
        CreatePoolRequest{.name = "small", .pg_count = 1, .replica_count = replica_count}));
  }

  bool elects_leader() {
    return cluster.run_until([&] { return cluster.find_leader() != nullptr; }, 20s);
  }

  SimulatedMonitor& get_follower(uint32_t offset) {
    return cluster.get_monitors()[(leader.get_options().id.value + offset) % 3];
  }

  SimulatedMonitor& leader = *cluster.find_leader();
  SimulatedMonitor& intact_follower = get_follower(1);
  SimulatedMonitor& restored_follower = get_follower(2);
};

TEST_F(ColdStartWitnesses, NodeThatAnUnappliedEntryMarksUpMustReport) {
  SimulatedNode& added = cluster.add_node();
  cluster.run_for(1s);
  change_nodes(NodeAction::Drain, {added});
  c.crash();
  wait_for_activation({a, b, d});
  cluster.run_for(3s);
  const DiskSnapshot old_disk = restored_follower.get_disk().take_snapshot();

  // The disk has room for the entry that marks `c` up, but not for a later commit index.
  SimulatedDisk& disk = intact_follower.get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes() + File::kSectorSize;
  crash_nodes({d, e, f, added}, CrashMode::PowerLoss);
  c.start();
  wait_until([&] { return cluster.get_latest_map()->get_liveness(c.get_id()).is_up; });
  cluster.run_for(100ms);

  crash_nodes({a, b, c}, CrashMode::PowerLoss);
  leader.crash(CrashMode::PowerLoss);
  intact_follower.crash();
  disk.get_options() = cluster.get_options().disk;
  restored_follower.restore_disk(old_disk);
  intact_follower.start();
  restored_follower.start();
  ASSERT_FALSE(intact_follower.get_map()->get_liveness(c.get_id()).is_up);
  start_nodes({d, e, f, added});
  EXPECT_FALSE(elects_leader());
}

TEST_F(ColdStartWitnesses, PoolWithFewerReplicasTakesNoWriteThatAColdStartCouldLose) {
  crash_nodes({c, d, e, f});
  wait_for_activation({a, b});
  intact_follower.crash();
  ASSERT_TRUE(has_error_code(create_small_pool(2), ErrorCode::OutcomeUnknown));
  SimulatedClient& client = cluster.add_client();
  EXPECT_FALSE(cluster.wait_for(cluster.get_history().put_object(client, {"key", "small"})));
  c.start();
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key", "small"})));
}

TEST_F(ColdStartWitnesses, PoolWithOneReplicaDoesNotMakeAColdStartWaitForEveryNode) {
  ASSERT_TRUE(create_small_pool(1));
  cluster.run_for(1s);
  a.crash(CrashMode::PowerLoss);
  leader.crash(CrashMode::PowerLoss);
  intact_follower.crash();
  intact_follower.start();
  EXPECT_TRUE(elects_leader());
}

TEST_F(ColdStartWitnesses, ActivationOfOneReplicaNeedsASecondWitness) {
  ASSERT_TRUE(create_small_pool(1));
  cluster.run_for(1s);
  const PgId small_pg{cluster.get_latest_map()->find_pool("small")->id, 0};
  SimulatedNode& holder = cluster.get_node(cluster.get_replica_set(small_pg).front());
  intact_follower.crash();
  FrameHold& stamps = holds.hold_messages<PersistCommitStampRequest>();
  holds.hold_messages<ForwardRequest>();
  std::ignore = cluster.wait_for(
      cluster.call_admin(ChangeNodesRequest{NodeAction::Drain, {holder.get_id()}}));
  ASSERT_NE(cluster.get_replica_set(small_pg).front(), holder.get_id());
  SimulatedClient& client = cluster.add_client();
  EXPECT_FALSE(cluster.wait_for(cluster.get_history().put_object(client, {"key", "small"})));
  stamps.stop_holding();
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key", "small"})));
}

TEST_F(ColdStartWitnesses, PoolWithTwoReplicasWritesOnItsLastTwoNodesWithoutAMonitor) {
  ASSERT_TRUE(create_small_pool(2));
  cluster.run_for(1s);
  const ReplicaSet members =
      cluster.get_replica_set({cluster.get_latest_map()->find_pool("small")->id, 0});
  intact_follower.crash();
  size_t other_count = 0;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_id() == members[1] || (node.get_id() != members[0] && ++other_count > 1)) {
      node.crash();
    }
  }
  EXPECT_TRUE(
      cluster.wait_for(cluster.get_history().put_object(cluster.add_client(), {"key", "small"})));
}

}  // namespace
}  // namespace reckon::simulation
