#include "pg/context/former_stores.h"

#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "map/synthetic_map.h"
#include "protocol/rebuild.h"

namespace reckon {
namespace {

// Node 0 has replaced its store, and all three members have reported the history.
class FormerStoresTest : public testing::Test {
 protected:
  FormerStoresTest() {
    for (const Member& member : record_.writable.members) {
      record_.holders.push_back({member.node_id, member.store_id, {{{0, 100}}}});
    }
    record_.holders.push_back(
        {.node_id = NodeId{0}, .store_id = StoreId{999}, .last_activation_end = 100});
  }

  bool is_redundant() const { return are_former_stores_redundant(*map_, record_, self_); }

  MapPointer map_ = make_synthetic_map({.node_count = 4, .rack_count = 4, .pg_count = 1}).value();
  PgRecord record_{
      .writable = {.members = get_members(*map_, std::array{NodeId{0}, NodeId{1}, NodeId{2}}),
                   .start_after = 100}};
  Member self_ = record_.writable.members[0];
};

TEST_F(FormerStoresTest, EveryMemberMustHaveTheHistory) {
  EXPECT_TRUE(is_redundant());
  for (size_t index = 0; index < 3; ++index) {
    record_.holders[index].ranges.remove(SequenceRange{49, 50});
    EXPECT_FALSE(is_redundant()) << index;
    record_.holders[index].ranges.add(SequenceRange{49, 50});
  }
}

TEST_F(FormerStoresTest, StoreThatAResetHasAbandonedIsKept) {
  record_.holders.pop_back();
  record_.abandoned_stores[StoreId{998}] = NodeId{3};
  EXPECT_TRUE(is_redundant());
  record_.abandoned_stores[StoreId{999}] = NodeId{0};
  EXPECT_FALSE(is_redundant());
}

TEST_F(FormerStoresTest, ShardsNeedKIntactSlotsAndThoseOfTheNode) {
  SlotTable table =
      create_slot_table(*map_, {2, 2}, std::array{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}});
  EXPECT_TRUE(are_former_shards_redundant(table, {1, {0, 1}}, self_));
  EXPECT_FALSE(are_former_shards_redundant(table, {2, {0, 1}}, self_));
  EXPECT_FALSE(are_former_shards_redundant(table, {1, {0}}, self_));
  EXPECT_FALSE(are_former_shards_redundant(table, {1, {1, 2, 3}}, self_));
  table.slots[0].holders.push_back({NodeId{0}, StoreId{999}});
  EXPECT_FALSE(are_former_shards_redundant(table, {1, {0, 1, 2, 3}}, self_));
}

TEST_F(FormerStoresTest, EveryMemberMustBeUp) {
  record_.holders.pop_back();
  MapEditor editor(map_);
  ASSERT_TRUE(editor.set_liveness(NodeId{2}, {.boot_id = self_.boot_id, .is_in = true}));
  map_ = editor.build_map();
  EXPECT_FALSE(is_redundant());
}

TEST_F(FormerStoresTest, ReportFromBeforeTheRepairDoesNotCount) {
  ++self_.boot_id.value;
  EXPECT_FALSE(is_redundant());
}

TEST_F(FormerStoresTest, PgOfOtherNodesIsIrrelevant) {
  record_.holders[1].ranges = {};
  self_ = get_members(*map_, std::array{NodeId{3}})[0];
  EXPECT_TRUE(is_redundant());
}

TEST_F(FormerStoresTest, EveryPgCountsAfterARebuild) {
  record_.holders[1].ranges = {};
  self_ = get_members(*map_, std::array{NodeId{3}})[0];
  map_ = apply_delta(nullptr, MapEditor(map_).build_epoch_jump(kEpochsPerRebuild)).value();
  EXPECT_FALSE(is_redundant());
}

}  // namespace
}  // namespace reckon
