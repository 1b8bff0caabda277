// `node lost` counts the shards of a pg that has no active primary.

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace reckon::simulation
