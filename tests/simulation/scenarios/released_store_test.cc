// MON-80: a store that starts with a shard set whose slot the table shows as verified elsewhere.

#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class ReleasedStore : public CodingScenario {
 protected:
  ReleasedStore() {
    crash_nodes({outer_holder});
    drain_outer_holder();
    wait_until([&] { return get_table().slots[outer_slot].is_verified(); });
  }

  uint64_t count_released_shards() const {
    return get_shards(outer_holder, outer_slot).digest.version_count;
  }

  const ShardId id = put_coded_value("key");
};

TEST_F(ReleasedStore, DropsItsSetOnceThePrimaryReportsTheSlotIntact) {
  start_nodes({outer_holder});
  cluster.run_for(3s);
  EXPECT_EQ(count_released_shards(), 0);
}

TEST_F(ReleasedStore, KeepsItsSetWhileTheLeaderSendsNoTable) {
  FrameHold& reads = holds.hold_messages<LeaderRequest<ReadSlotTablesRequest>>({&outer_holder});
  start_nodes({outer_holder});
  cluster.run_for(10s);
  EXPECT_EQ(count_released_shards(), 1);
  reads.stop_holding();
  wait_until([&] { return count_released_shards() == 0; });
}

TEST_F(ReleasedStore, KeepsItsSetWhileTheSuccessorLacksAShard) {
  // The table then stays verified, as an outdated one would.
  FrameHold& listings = holds.hold_messages<ListShardsRequest>();
  destroy_shard(outer_slot, id);
  wait_for_frame(listings);
  start_nodes({outer_holder});
  cluster.run_for(10s);
  ASSERT_TRUE(get_table().slots[outer_slot].is_verified());
  EXPECT_EQ(count_released_shards(), 1);
  holds.release_frames(listings);
  wait_until([&] { return count_released_shards() == 0; });
}

}  // namespace
}  // namespace reckon::simulation
