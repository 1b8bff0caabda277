// REC-60: stores with the last shards of a record that return after they counted as lost.

#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class ShardReturn : public CodingScenario {
 protected:
  ShardReturn() {
    put_coded_value("key");
    cluster.get_shard_checker().allow_data_loss();
    for (SlotIndex slot = 0; slot < kSlotCount && holders.size() < kSlotCount - 1; ++slot) {
      if (&get_holder(slot) != &a) holders.emplace_back(get_holder(slot));
    }
    crash_nodes(holders);
    cluster.run_for(3s);
  }

  void give_up_holders(NodeAction action) {
    ChangeNodesRequest request{.action = action, .accepts_data_loss = true};
    for (const SimulatedNode& node : holders) request.node_ids.insert(node.get_id());
    const Result<Epoch> epoch = cluster.wait_for(cluster.call_admin(request));
    ASSERT_TRUE(epoch) << epoch.error().message;
  }

  void wait_for_placeholders() {
    wait_until([&] { return count_events("pg_shard_irreparable") >= holders.size(); });
    cluster.run_for(2 * kCheckInterval);
    EXPECT_EQ(read_value(a, "key"), "corrupt");
  }

  // The m+1 holders that have stopped. The primary is not among them.
  Nodes holders;
};

TEST_F(ShardReturn, DirectoriesThatWereNotMountedRestoreTheRecord) {
  std::vector<DiskSnapshot> disks;
  for (SimulatedNode& node : holders) disks.push_back(node.get_disk().take_snapshot());
  wipe_nodes(holders);
  start_nodes(holders);
  wait_for_placeholders();
  // Otherwise a store that reads its table before the leader has reassigned the slot drops its set.
  EXPECT_EQ(std::ranges::count_if(get_table().slots, &Slot::is_verified), 1);

  crash_nodes(holders);
  for (size_t index = 0; index < holders.size(); ++index) {
    holders[index].get().restore_disk(std::move(disks[index]));
  }
  start_nodes(holders);
  wait_for_shard_convergence();
  EXPECT_EQ(read_value(a, "key"), kValue);
  wait_until([&] { return get_pg_host(a).get_damage_report().irreparable_objects.empty(); });
}

TEST_F(ShardReturn, OneNodeThatWasWronglyDeclaredLostRestoresTheRecord) {
  give_up_holders(NodeAction::DeclareLost);
  wait_for_placeholders();
  // A verified slot would release its lost holder.
  EXPECT_EQ(std::ranges::count_if(get_table().slots, &Slot::is_verified), 1);
  start_nodes({holders.front()});
  wait_until([&] { return count_events("pg_shard_repaired") >= holders.size(); });
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(ShardReturn, RemovedNodesRestoreTheRecord) {
  give_up_holders(NodeAction::DeclareLost);
  wait_for_placeholders();
  give_up_holders(NodeAction::Remove);
  start_nodes(holders);
  wait_until([&] { return count_events("pg_shard_repaired") >= holders.size(); });
  EXPECT_EQ(read_value(a, "key"), kValue);
}

TEST_F(ShardReturn, DeletionOfTheRecordReleasesTheLostHolders) {
  give_up_holders(NodeAction::DeclareLost);
  wait_for_placeholders();
  put_coded_value("later");
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  wait_until([&] { return std::ranges::all_of(get_table().slots, &Slot::is_verified); });
  EXPECT_EQ(read_value(a, "later"), kValue);
}

}  // namespace
}  // namespace reckon::simulation
