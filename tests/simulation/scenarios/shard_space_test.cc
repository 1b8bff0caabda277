// The space that encoding takes while it cannot finish.

#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

using ShardSpace = CodingScenario;

// No locator can commit, and the shards of a current version are never collected.
TEST_F(ShardSpace, OtherHoldersTakeOneBatchWhileTwoRefuseShards) {
  constexpr size_t kRecordCount = 400;
  constexpr size_t kBatchRecordCount = 32;
  constexpr size_t kFailingHolderCount = 2;
  change_coding({.encode_after = 1h});
  for (size_t index = 0; index < kRecordCount; ++index) put_value(a, std::to_string(index), kValue);
  for (size_t slot = 0, count = 0; count < kFailingHolderCount; ++slot) {
    if (&get_holder(slot) == &a) continue;
    holds.hold_messages<WriteShardRequest>({&a, &get_holder(slot)});
    ++count;
  }

  change_coding({.encode_after = 0s});
  cluster.run_for(3min);
  EXPECT_EQ(count_events("pg_record_encoded"), 0);
  EXPECT_LE(count_shards(), kBatchRecordCount * (kSlotCount - kFailingHolderCount));

  holds.stop_all_holds();
  wait_until([&] { return count_events("pg_record_encoded") == kRecordCount; });
}

TEST_F(ShardSpace, PgStartsNoBatchThatAFullHolderWouldRefuse) {
  get_pg_host(a).get_context().full_peers[outer_holder.get_id()] = a.get_process().get_time();
  put_value(a, "key", kValue);
  cluster.run_for(kGapDelay / 2);
  EXPECT_EQ(count_shards(), 0);
  wait_for_locator("key");
}

}  // namespace
}  // namespace reckon::simulation
