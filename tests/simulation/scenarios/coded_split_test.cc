// The interleavings of a split with the shard protocol. See journal/pg-split.md.

#include <ranges>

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

// The upper child cannot peer without its primary. Only former holders have its shard.
class BlockedChild : public CodedSplit {
 protected:
  BlockedChild() {
    FrameHold& digests = holds.hold_messages<DigestShardsRequest>();
    split_pool();
    wait_for_child_activation(upper);
    drain_unchanged_holders();
    cluster.run_for(2s);
    const std::vector<Member> members = cluster.find_pg_record(upper)->writable.members;
    primary = &cluster.get_node(members.front().node_id);
    for (const Member& member : members) cluster.get_node(member.node_id).crash();
    for (const Member& member : std::span(members).subspan(1))
      cluster.get_node(member.node_id).start();
    holds.release_frames(digests);
    cluster.run_for(3s);

    cluster.get_shard_checker().allow_data_loss();
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const std::vector<SlotHolder> holders = cluster.find_slot_table(upper)->slots[slot].holders;
      SimulatedNode& node = cluster.get_node(holders.back().node_id);
      if (&node == primary) continue;
      ShardStore& shards = node.get_store()->get_shards();
      if (holders.size() > 1) {
        former_sets[upper.get_shard_set(slot)] = &shards;
      } else {
        erase_upper_shard(shards, upper.get_shard_set(slot));
      }
    }
  }

  void drain_unchanged_holders() {
    const ReplicaSet members = cluster.get_replica_set(upper);
    for (const Slot& slot : std::vector(cluster.find_slot_table(upper)->slots)) {
      const NodeId id = slot.holders.front().node_id;
      if (slot.holders.size() > 1 || std::ranges::count(members, id) > 0) continue;
      change_nodes(NodeAction::Drain, {cluster.get_node(id)});
    }
  }

  void erase_upper_shard(ShardStore& shards, PgId set) {
    TaskScope erasure;
    erasure.spawn(shards.erase_shard(set, upper_shard));
    wait_until([&] { return erasure.get_task_count() == 0; });
  }

  Result<Epoch> declare_primary_lost() {
    return cluster.wait_for(
        cluster.call_admin(ChangeNodesRequest{NodeAction::DeclareLost, {primary->get_id()}}));
  }

  SimulatedNode* primary = nullptr;
  std::map<PgId, ShardStore*> former_sets;
};

// OPS-82.
TEST_F(BlockedChild, FormerHoldersShowThatItsPrimaryMayBeDeclaredLost) {
  const Result<Epoch> epoch = declare_primary_lost();
  ASSERT_TRUE(epoch) << epoch.error().message;
  wait_for_child_activation(upper);
  expect_both_values();
  wipe_nodes({*primary});
  start_nodes({*primary});
}

TEST_F(BlockedChild, FormerHolderWithAnotherShardDoesNotCount) {
  std::map<PgId, Shard> erased_shards;
  for (const auto& [set, shards] : former_sets | std::views::drop(1)) {
    erased_shards[set] = cluster.wait_for(shards->read_shard(set, upper_shard)).value();
    erase_upper_shard(*shards, set);
    cluster.wait_for(shards->write_placeholder(set, lower_shard, hash_object_name(upper_key)));
  }
  EXPECT_TRUE(has_error_code(declare_primary_lost(), ErrorCode::Unsafe));
  EXPECT_GT(count_events("pg_shard_sets_compared"), 0);
  for (const auto& [set, shard] : erased_shards) {
    ASSERT_TRUE(cluster.wait_for(former_sets[set]->write_shard(set, shard)));
  }
  start_nodes({*primary});
}

// `node lost` for the primary after all members have lost power, and with it their unsynced
// watermarks.
class LostPrimaryOfACodedPg : public SplitScenario<Scenario> {
 protected:
  LostPrimaryOfACodedPg()
      : SplitScenario([](ClusterOptions& options) {
          options.node_count = options.rack_count = 10;
          options.pool.coding = {ErasureProfile{2, 3}, 0s, 8};
          options.node.pg.chunk_grace_period = 0s;
          options.disk.tear_probability = 0;
        }) {
    put_coded_value(upper_key);
    cluster.wait_until(check_shard_convergence);
  }

  void put_coded_value(const std::string& key) {
    put_value(a, key, value);
    wait_until([&] { return a.get_store()->find_object(pg, make_object_key(key)).is_coded(); });
  }

  // Returns the sequence number of the deletion, whose watermark `b` and `c` have not synced.
  Sequence delete_value_without_sync() {
    put_coded_value(lower_key);
    cluster.wait_until(check_shard_convergence);
    FrameHold& notices = holds.hold_messages<CommitNotice>();
    FrameHold& votes = holds.hold_messages<ConfirmVersionsRequest>();
    EXPECT_EQ(run_mutation(a, make_delete(lower_key)), "applied");
    for (SimulatedNode& node : Nodes{b, c}) {
      node.get_disk().get_options().enqueue_sync = [] { return 1h; };
    }
    holds.release_frames(notices);
    wait_for_frame(votes);
    holds.release_frames(votes);
    cluster.run_for(100ms);
    for (SimulatedNode& node : Nodes{b, c}) node.get_disk().get_options().enqueue_sync = nullptr;
    return get_replica(a).committed;
  }

  // The value is too short to be encoded.
  void sync_watermarks() { put_value(a, "other", ""); }

  // Leaves each resulting pg unable to peer until `a` returns or is declared lost.
  void block_peering(bool splits_pool = false) {
    crash_nodes({a, b, c}, CrashMode::PowerLoss);
    if (splits_pool) split_at_monitors();
    start_nodes({b, c});
    cluster.run_for(3s);
  }

  // The upper child inherits the pending locator of `lower_key`, but none of its shards.
  void block_peering_with_pending_locator() {
    holds.hold_messages<CommitNotice>();
    put_coded_value(lower_key);
    const Sequence locator_sequence = get_replica(a).committed;
    block_peering(/*splits_pool=*/true);
    for (const SimulatedNode& node : Nodes{b, c}) {
      const ReplicaState& replica = node.get_store()->get_replica(upper);
      ASSERT_LT(replica.committed, locator_sequence);
      ASSERT_GE(replica.get_end(), locator_sequence);
    }
  }

  // Returns false if the command demands --accept-data-loss. Then restarts `a`, and checks a read.
  bool try_declare_primary_lost() {
    const Result<Epoch> epoch = cluster.wait_for(
        cluster.call_admin(ChangeNodesRequest{NodeAction::DeclareLost, {a.get_id()}}));
    EXPECT_TRUE(epoch || has_error_code(epoch, ErrorCode::Unsafe)) << epoch.error().message;
    holds.stop_all_holds();
    if (epoch) wipe_nodes({a});
    start_nodes({a});
    wait_for_convergence();
    EXPECT_EQ(read_value(get_primary(upper_key), upper_key), value);
    return epoch.has_value();
  }

  const std::string value = "a value that is long enough to be encoded";
};

TEST_F(LostPrimaryOfACodedPg, IsAcceptedAfterASplitWithACommittedLocator) {
  put_coded_value(lower_key);
  const Sequence locator_sequence = get_replica(a).committed;
  sync_watermarks();
  block_peering(/*splits_pool=*/true);
  ASSERT_GE(b.get_store()->get_replica(upper).committed, locator_sequence);
  EXPECT_TRUE(try_declare_primary_lost());
}

// OPS-82.
TEST_F(LostPrimaryOfACodedPg, IsAcceptedAfterASplitWithAPendingLocator) {
  block_peering_with_pending_locator();
  EXPECT_TRUE(try_declare_primary_lost());
}

// The uncollected shards of `upper_key` make the digests differ, so a replica lists its locators.
TEST_F(LostPrimaryOfACodedPg, IsAcceptedAfterASplitWithAPendingLocatorAndUncollectedShards) {
  get_pg_host(a).get_context().options.chunk_grace_period = 1h;
  put_coded_value(upper_key);
  block_peering_with_pending_locator();
  EXPECT_TRUE(try_declare_primary_lost());
  EXPECT_GT(count_events("pg_shard_sets_compared"), 0);
}

TEST_F(LostPrimaryOfACodedPg, IsAcceptedAfterACollectionWithASyncedWatermark) {
  put_coded_value(lower_key);
  ASSERT_EQ(run_mutation(a, make_delete(lower_key)), "applied");
  const Sequence deletion_sequence = get_replica(a).committed;
  wait_until([&] { return count_events("pg_shard_collected") > 0; });
  sync_watermarks();
  block_peering();
  ASSERT_GE(get_replica(b).committed, deletion_sequence);
  EXPECT_TRUE(try_declare_primary_lost());
}

// OPS-82. The vote for the collection waits for the members' syncs.
TEST_F(LostPrimaryOfACodedPg, IsAcceptedDuringACollectionWithALostWatermark) {
  const Sequence deletion_sequence = delete_value_without_sync();
  EXPECT_EQ(count_events("pg_shard_collected"), 0);
  block_peering();
  ASSERT_LT(get_replica(b).committed, deletion_sequence);
  ASSERT_LT(get_replica(c).committed, deletion_sequence);
  EXPECT_TRUE(try_declare_primary_lost());
}

}  // namespace
}  // namespace reckon::simulation
