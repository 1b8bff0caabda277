// The erasure of shards that no locator needs.

#include "pg/holders/version_confirmation.h"
#include "pg/holders/version_scan.h"
#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {
namespace {

class ShardCollection : public CodingScenario {
 protected:
  // Leaves shards of "key" in all slots but the outer one, without a locator.
  void abandon_encoding() {
    FrameHold& writes = holds.hold_messages<WriteShardRequest>({&a, &outer_holder});
    put_value(a, "key", kValue);
    wait_for_frame(writes);
    wait_until([&] { return count_shards() == kSlotCount - 1; });
  }

  bool does_confirm_garbage(SimulatedNode& member, ShardId id) {
    const VersionCheck check{.view = {pg, get_record(), get_replica(a).committed},
                             .coding = CodingCheck{get_table(), {id}}};
    PgContext& context = get_pg_host(member).get_context();
    return !cluster.wait_for(confirm_versions(context, {{check}})).confirmed_indexes.empty();
  }
};

TEST_F(ShardCollection, ReplacedLocatorLosesItsShardsAfterTheGracePeriodWithoutAListing) {
  put_coded_value("overwritten");
  put_coded_value("deleted");
  put_value(a, "overwritten", "later");
  ASSERT_EQ(run_mutation(a, make_delete("deleted")), "applied");
  cluster.run_for(1s);
  EXPECT_EQ(count_shards(), 2 * kSlotCount);
  cluster.run_for(4s);
  EXPECT_EQ(count_shards(), 0);
  EXPECT_EQ(count_events("pg_slots_listed"), 0);
}

TEST_F(ShardCollection, HolderThatWasDownErasesItsShardsWithoutAListing) {
  put_coded_value("key");
  crash_nodes({outer_holder});
  ASSERT_EQ(run_mutation(a, make_delete("key")), "applied");
  wait_until([&] { return count_shards() == 0; });
  start_nodes({outer_holder});
  EXPECT_EQ(count_shards(), 1);
  wait_for_shard_convergence();
  EXPECT_EQ(count_events("pg_slots_listed"), 0);
}

TEST_F(ShardCollection, ListingFindsWhatARestartedPrimaryHasForgotten) {
  put_coded_value("kept");
  put_coded_value("deleted");
  ASSERT_EQ(run_mutation(a, make_delete("deleted")), "applied");
  crash_nodes({a});
  start_nodes({a});
  wait_for_shard_convergence();
  EXPECT_EQ(count_shards(), kSlotCount);
  EXPECT_EQ(read_value(a, "kept"), kValue);
}

TEST_F(ShardCollection, ShardsOfACurrentVersionStayUntilItIsReplaced) {
  abandon_encoding();
  cluster.run_for(kGapDelay - 2s);
  EXPECT_EQ(count_events("pg_shard_collected"), 0);
  put_value(a, "key", "later");
  wait_until([&] { return count_shards() == 0; });
}

TEST_F(ShardCollection, MissingRowOfThePrimaryErasesNoShardOfAnAbandonedEncoding) {
  abandon_encoding();
  set_wrong_row(a, {make_object_key("key")});
  cluster.run_for(2 * kCheckInterval);
  EXPECT_EQ(count_shards(), kSlotCount - 1);
  put_value(a, "key", "later");
}

TEST_F(ShardCollection, MissingRowOfThePrimaryErasesNoListedShard) {
  put_coded_value("key");
  set_wrong_row(a, {make_object_key("key")});
  cluster.run_for(3 * kCheckInterval);
  EXPECT_GT(count_events("pg_slots_listed"), 0);
  EXPECT_EQ(count_shards(), kSlotCount);
  a.get_faulty_store()->clear_wrong_row(pg, make_object_key("key"));
}

TEST_F(ShardCollection, ShardAboveTheWatermarkIsCollectedOnceTheWatermarkCoversIt) {
  const ShardId id{.version = 2, .content_hash = 1};
  ShardStore& shards = outer_holder.get_store()->get_shards();
  cluster.wait_for(shards.write_placeholder(pg.get_shard_set(outer_slot), id, /*key_hash=*/0));
  cluster.run_for(2 * kCheckInterval);
  EXPECT_EQ(count_events("pg_slots_listed"), 1);
  EXPECT_EQ(count_shards(), 1);
  // Version 2 is replaced before any listing can find its key.
  for (const char* value : {"first", "second", "third"}) put_value(a, "key", value);
  wait_until([&] { return count_shards() == 0; });
}

TEST_F(ShardCollection, MemberConfirmsOnlyCommittedVersionsThatNoRowNeeds) {
  const ShardId replaced = put_coded_value("key");
  const ShardId coded = put_coded_value("key", kValue + " later");
  put_value(a, "small", "value");
  const Sequence replicated = get_info("small").sequence;
  cluster.run_for(100ms);
  EXPECT_TRUE(does_confirm_garbage(b, replaced));
  EXPECT_TRUE(does_confirm_garbage(b, {coded.version, coded.content_hash + 1}));
  EXPECT_FALSE(does_confirm_garbage(b, coded));
  EXPECT_FALSE(does_confirm_garbage(b, {replicated, 1}));
  EXPECT_FALSE(does_confirm_garbage(b, {replicated + 1, 1}));
}

TEST_F(ShardCollection, MemberWithoutTheHistoryConfirmsNoGarbage) {
  const ShardId id = put_coded_value("key");
  crash_nodes({c});
  wait_for_activation({a, b, d});
  EXPECT_FALSE(does_confirm_garbage(d, id));
}

TEST_F(ShardCollection, ScanFindsAVersionThatIsStoredAgainAboveItsPosition) {
  put_value(a, "key", "value");
  for (int index = 0; index < 1100; ++index) put_value(a, fmt::format("later{}", index), "value");
  VersionScan scan(*a.get_store(), pg);
  size_t match_count = 0;
  for (bool is_first_page = true; !scan.is_finished(); is_first_page = false) {
    const std::vector<IndexedObject> rows = cluster.wait_for(scan.read_page());
    match_count += std::ranges::count(rows, make_object_key("key"), &IndexedObject::key);
    if (!is_first_page) continue;
    ASSERT_EQ(match_count, 0);
    rewrite_record(a, make_object_key("key"));
  }
  EXPECT_EQ(match_count, 1);
}

}  // namespace
}  // namespace reckon::simulation
