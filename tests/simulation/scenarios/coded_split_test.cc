// The interleavings of a split with the shard protocol. See journal/pg-split.md.

#include "simulation/checks/shard_convergence.h"
#include "simulation/runtime/outcome_name.h"
#include "simulation/scenarios/coding_scenario.h"
#include "simulation/scenarios/split_scenario.h"

namespace reckon::simulation {
namespace {

class CodedSplit : public SplitScenario<CodingScenario> {
 protected:
  using SplitScenario::SplitScenario;

  ShardTarget make_target(PgId id) const {
    return {id, outer_slot, outer_holder.get_store()->get_store_id(), parent_table.version};
  }

  void expect_both_values() {
    for (const std::string& key : {lower_key, upper_key}) {
      EXPECT_EQ(read_value(get_primary(key), key), kValue) << key;
    }
  }

  const ShardId lower_shard = put_coded_value(lower_key);
  const ShardId upper_shard = put_coded_value(upper_key);
  const SlotTable parent_table = get_table();
};

TEST_F(CodedSplit, EachChildKeepsOnlyTheShardsOfItsKeys) {
  split_pool(4);
  wait_for_shard_convergence();
  cluster.run_for(2 * kCheckInterval);
  expect_both_values();
  EXPECT_EQ(count_events("pg_shard_collected"), 0);
}

TEST_F(CodedSplit, MemberReadsShardsWhileTheChildPeersWithoutATableFromTheMonitors) {
  cluster.run_for(100ms);
  holds.hold_messages<ActivatePgRequest>();
  holds.hold_messages<ReadSlotTablesRequest>();
  split_pool();
  EXPECT_EQ(read_value(b, lower_key), kValue);
}

TEST_F(CodedSplit, LateTableOfTheParentDoesNotReplaceALaterOneOfAChild) {
  split_pool();
  wait_for_shard_convergence();
  SlotTableCache& tables = get_pg_host(get_primary(upper_key)).get_context().slot_tables;
  const uint64_t version = tables.find_table(upper)->version;
  ASSERT_GT(version, parent_table.version);
  tables.record_table(pg, parent_table);
  tables.split_tables(*cluster.get_latest_map());
  EXPECT_EQ(tables.find_table(upper)->version, version);
}

TEST_F(CodedSplit, HolderThatHasNotSplitServesReadsButReportsNoAbsence) {
  const ShardTarget target = make_target(upper);
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, ReadShardRequest{target, upper_shard})), "ok");
  const ShardId absent{upper_shard.version + 100, 1};
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, ReadShardRequest{target, absent})),
            "unavailable");
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, DigestShardsRequest{target})), "unavailable");
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, ListShardsRequest{target})), "unavailable");
}

TEST_F(CodedSplit, HolderThatHasSplitServesReadsOfTheParentAndNothingElse) {
  const ShardTarget target = make_target(pg);
  holds.hold_messages<UpdateSlotTableRequest>();
  split_pool();
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, ReadShardRequest{target, upper_shard})), "ok");
  EXPECT_EQ(get_outcome(call_as_peer(outer_holder, DigestShardsRequest{target})), "unavailable");
}

// The store then has no relative of the set, so only the map shows that the write is late.
TEST_F(CodedSplit, LateWriteCreatesNoSetOfTheParent) {
  SimulatedNode& node = cluster.add_node();
  wait_until([&] { return node.get_map() != nullptr; });
  change_nodes(NodeAction::Drain, {node});
  wait_for_shard_convergence();
  split_pool();
  const WritePlaceholderRequest request{
      {pg, outer_slot, node.get_store()->get_store_id(), parent_table.version}, lower_shard};
  EXPECT_EQ(get_outcome(call_as_peer(node, request)), "unavailable");
  EXPECT_TRUE(node.get_store()->get_shards().list_sets().empty());
}

// Such a write has passed the test of the map, and waited for its index lookup during the split.
TEST_F(CodedSplit, SetThatAWriteCreatesAfterTheSplitIsSplitToo) {
  SimulatedNode& node = cluster.add_node();
  wait_until([&] { return node.get_map() != nullptr; });
  change_nodes(NodeAction::Drain, {node});
  wait_for_shard_convergence();
  split_pool();
  ShardStore& shards = node.get_store()->get_shards();
  cluster.wait_for(shards.write_placeholder(pg.get_shard_set(outer_slot), lower_shard,
                                            hash_object_name(lower_key)));
  cluster.run_for(3s);
  const ShardTarget target{lower, outer_slot, node.get_store()->get_store_id()};
  EXPECT_EQ(get_outcome(call_as_peer(node, DigestShardsRequest{target})), "ok");
}

TEST_F(CodedSplit, HolderThatWasDownSplitsItsSetWhenItReturns) {
  outer_holder.crash();
  split_pool();
  wait_for_child_activation(upper);
  expect_both_values();
  outer_holder.start();
  wait_for_split({outer_holder});
  EXPECT_EQ(outer_holder.get_store()->get_shards().list_sets(),
            (std::vector{lower.get_shard_set(outer_slot), upper.get_shard_set(outer_slot)}));
}

// The members have no row under the parent's id any more.
TEST_F(CodedSplit, NoMemberVotesThatAShardOfTheSplitParentIsGarbage) {
  VersionCheck check{{pg, get_record(), get_replica(a).committed}};
  check.coding = {parent_table, {lower_shard, upper_shard}};
  split_pool();
  EXPECT_TRUE(call_as_peer(b, ConfirmVersionsRequest{{check}}).value().confirmed_indexes.empty());
}

}  // namespace
}  // namespace reckon::simulation
