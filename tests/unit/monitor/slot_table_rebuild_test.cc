#include "monitor/rebuild/slot_table_rebuild.h"

#include <gmock/gmock.h>

#include "map/map_editor.h"
#include "monitor/rebuild/state_rebuild.h"
#include "monitor/state/slot_table_set.h"

namespace reckon {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Eight nodes in four racks, and a pool with one pg.
class SlotRebuild : public testing::Test {
 protected:
  static constexpr ErasureProfile kProfile{3, 3};
  static constexpr PgId kPg{PoolId{1}, 0};
  static constexpr ActivationId kActivation{Epoch{1}, 1};

  static NodeInfo make_node(uint32_t id) {
    return {NodeId{id},
            fmt::format("node{}:1", id),
            fmt::format("rack{}", id % 4),
            fmt::format("host{}", id),
            kUnitWeight,
            StoreId{100 + id}};
  }
  static SlotHolder make_holder(uint32_t id) { return {NodeId{id}, make_node(id).store_id}; }

  SlotRebuild() {
    options_.monitor.monitors = {{MonitorId{0}, "monitor:1"}};
    options_.monitor.monitor_key = {.name = "monitor", .role = Role::Monitor};
    survivor_.history.lineages.emplace_back();
    for (uint32_t id = 0; id < 3; ++id) {
      ReplicaSummary replica{
          .pg = kPg, .activation = kActivation, .pending = {5, 5}, .locator_digest = {5}};
      replica.claims.add({0, 5});
      replica.intact_claims = replica.claims;
      pages_[id].replicas.push_back(replica);
    }
    for (uint32_t slot = 0; slot < 6; ++slot) add_set(2 + slot, slot, 5);
  }

  void add_set(uint32_t node_id, uint32_t slot, uint64_t shard_count) {
    pages_[node_id].shard_counts[kPg.get_shard_set(slot)] = shard_count;
    pages_[node_id].profiles[kPg.pool] = kProfile;
  }

  RebuiltState rebuild(const std::set<NodeId>& lost_ids = {}) {
    MapEditor editor(ClusterId{7});
    EXPECT_TRUE(editor.set_initial_feature_level(kMaxFeatureLevel));
    EXPECT_TRUE(editor.set_monitors(options_.monitor.monitors));
    EXPECT_TRUE(editor.create_pool({.name = "pool", .pg_count = 1, .coding = coding_}));
    for (uint32_t id = 0; id < pages_.size(); ++id) {
      EXPECT_TRUE(editor.set_node(make_node(id)));
      EXPECT_TRUE(editor.set_liveness(NodeId{id}, {.is_in = true}));
    }
    survivor_.state = ReplicatedState();
    EXPECT_TRUE(survivor_.state.apply_command(StateChange{editor.build_delta()}));
    survivor_.committed_map = survivor_.state.get_map();
    StoreSurvey survey(survivor_.committed_map, survivor_.history, lost_ids);
    for (uint32_t id = 0; id < pages_.size(); ++id) {
      pages_[id].is_last = true;
      EXPECT_TRUE(survey.handle_report(
          {.cluster_id = ClusterId{7}, .node = make_node(id), .page = pages_[id]}, "node"));
    }
    return rebuild_state(options_, survivor_, survey, 1).value();
  }

  static const SlotTable& get_table(const RebuiltState& rebuilt) {
    return *rebuilt.state.get_slot_tables().find_table(kPg);
  }

  RebuildOptions options_;
  Survivor survivor_;
  std::optional<PoolCoding> coding_ = PoolCoding{kProfile};
  std::array<InventoryPage, 8> pages_;
};

TEST_F(SlotRebuild, NoReportedSetCanBeDropped) {
  add_set(0, 4, 1);
  const RebuiltState rebuilt = rebuild();
  const SlotTable& table = get_table(rebuilt);
  EXPECT_GE(table.version, kEpochsPerRebuild);
  for (uint32_t slot = 0; slot < 6; ++slot) {
    EXPECT_THAT(table.slots[slot].holders, Contains(make_holder(2 + slot)));
    EXPECT_FALSE(table.slots[slot].is_complete);
  }
  EXPECT_THAT(table.slots[4].holders, Contains(make_holder(0)));
  EXPECT_THAT(rebuilt.summary.incomplete_pgs, IsEmpty());
}

TEST_F(SlotRebuild, SlotsWithoutASetGetTheTargets) {
  for (InventoryPage& page : pages_) page.shard_counts.clear();
  const RebuiltState rebuilt = rebuild();
  std::set<NodeId> ids;
  for (const Slot& slot : get_table(rebuilt).slots) {
    ASSERT_EQ(slot.holders.size(), 1);
    EXPECT_FALSE(slot.is_complete);
    EXPECT_NE(rebuilt.state.get_map()->find_node(slot.holders[0].node_id), nullptr);
    ids.insert(slot.holders[0].node_id);
  }
  EXPECT_EQ(ids.size(), 6);
}

TEST_F(SlotRebuild, LossOfMoreThanMSlotsIsDataLoss) {
  EXPECT_THAT(rebuild({NodeId{5}, NodeId{6}, NodeId{7}}).summary.incomplete_pgs, IsEmpty());
  EXPECT_THAT(rebuild({NodeId{4}, NodeId{5}, NodeId{6}, NodeId{7}}).summary.incomplete_pgs,
              ElementsAre(kPg));
}

TEST_F(SlotRebuild, LocatorsOfARecoveringMemberCountOnlyWithoutAWholeHistory) {
  const auto make_recovering = [&](uint32_t id, SequenceRange claims, uint64_t locator_count) {
    ReplicaSummary& replica = pages_[id].replicas.front();
    replica.claims = {};
    replica.claims.add(claims);
    replica.intact_claims = replica.claims;
    replica.locator_digest = {locator_count};
  };
  const std::set<NodeId> lost_ids{NodeId{5}, NodeId{6}, NodeId{7}};
  make_recovering(0, {0, 3}, 6);
  EXPECT_THAT(rebuild(lost_ids).summary.incomplete_pgs, IsEmpty());
  make_recovering(1, {3, 5}, 2);
  make_recovering(2, {3, 5}, 2);
  EXPECT_THAT(rebuild(lost_ids).summary.incomplete_pgs, ElementsAre(kPg));
}

TEST_F(SlotRebuild, PgWithShardsNeverStartsEmpty) {
  for (InventoryPage& page : pages_) page.replicas.clear();
  const RebuiltState rebuilt = rebuild();
  EXPECT_FALSE(rebuilt.state.get_pg_records().find_record(kPg)->writable.members.empty());
  EXPECT_THAT(rebuilt.summary.incomplete_pgs, ElementsAre(kPg));
  EXPECT_THAT(rebuilt.summary.unreported_pgs, IsEmpty());
}

TEST_F(SlotRebuild, CodeThatNoMapHasComesFromTheShards) {
  coding_.reset();
  const RebuiltState rebuilt = rebuild();
  EXPECT_EQ(rebuilt.state.get_map()->find_pool(kPg.pool)->coding,
            (PoolCoding{kProfile, PoolCoding::kMaxEncodeAfter}));
  EXPECT_THAT(get_table(rebuilt).slots[0].holders, Contains(make_holder(2)));
}

TEST_F(SlotRebuild, TablesSurviveASnapshotAndSkipVersionsAtAColdStart) {
  const RebuiltState rebuilt = rebuild();
  ReplicatedState state;
  ASSERT_TRUE(state.load_snapshot(rebuilt.state.save_snapshot()));
  EXPECT_EQ(*state.get_slot_tables().find_table(kPg), get_table(rebuilt));

  state.skip_identifiers(100);
  ASSERT_TRUE(state.load_snapshot(state.save_snapshot()));
  EXPECT_EQ(state.get_slot_tables().find_table(kPg)->version, get_table(rebuilt).version + 100);
  EXPECT_EQ(state.get_slot_tables().find_table(kPg)->slots, get_table(rebuilt).slots);
}

TEST_F(SlotRebuild, AssignmentAppliesOnlyToTheVersionThatItFollows) {
  RebuiltState rebuilt = rebuild();
  const SlotTable table = get_table(rebuilt);
  const auto assign_version = [&](uint64_t version) {
    SlotTable changed = table;
    changed.version = version;
    changed.slots[0].is_complete = true;
    EXPECT_TRUE(rebuilt.state.apply_command(std::vector<SlotAssignment>{{kPg, changed}}));
    return get_table(rebuilt) == changed;
  };
  EXPECT_FALSE(assign_version(1));
  EXPECT_FALSE(assign_version(table.version));
  EXPECT_TRUE(assign_version(table.version + 1));
}

}  // namespace
}  // namespace reckon
