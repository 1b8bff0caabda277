#include "protocol/slot_table.h"

#include <fmt/ranges.h>

#include <random>

#include "map/slot_placer.h"
#include "slot_fixture.h"

namespace reckon {
namespace {

class SlotTableTest : public SlotFixture {
 protected:
  // Nodes 0 and 4 share a rack, as in specs/shards.pml.
  SlotTableTest() {
    create_map(5, 4);
    table_ = create_slot_table(*map_, {2, 1}, make_ids({0, 1, 2}));
  }

  // Lists the nodes of each slot, the current holder first.
  std::string format_holders() const {
    std::vector<std::string> slots(table_.slots.size());
    for (size_t index = 0; index < slots.size(); ++index) {
      for (const SlotHolder& holder : table_.slots[index].holders) {
        slots[index] += fmt::format("{}", holder.node_id);
      }
    }
    return fmt::format("{}", fmt::join(slots, " "));
  }

  void edit_node(uint32_t id, auto modify) {
    MapEditor editor(map_);
    NodeInfo node = *editor.find_node(NodeId{id});
    modify(node);
    ASSERT_TRUE(editor.set_node(node));
    map_ = editor.build_map();
  }

  size_t count_most_slots(std::string NodeInfo::* label) const {
    std::map<std::string, SlotSet> slots;
    size_t most_count = 0;
    for (size_t index = 0; index < table_.slots.size(); ++index) {
      for (const SlotHolder& holder : table_.slots[index].holders) {
        most_count =
            std::max(most_count, slots[map_->find_node(holder.node_id)->*label].set(index).count());
      }
    }
    return most_count;
  }

  // Takes nodes in and out between releases, and then lets the table converge.
  void check_random_moves(uint32_t seed, ErasureProfile profile, FailureDomain domain) {
    std::mt19937 generator(seed);
    const PgId pg{map_->get_pools()[0].id, 0};
    const auto compute_targets = [&] {
      return SlotPlacer(*map_, domain, profile).compute_targets(pg);
    };
    table_ = create_slot_table(*map_, profile, compute_targets());
    for (int step = 0; step < 200; ++step) {
      const MapPointer previous_map = map_;
      for (int count = 0; count < 3; ++count) {
        set_liveness(generator() % map_->get_nodes().size(), &NodeLiveness::is_in,
                     generator() % 3 != 0);
      }
      if (compute_targets().size() < profile.get_slot_count()) map_ = previous_map;
      assign_targets(compute_targets(), domain);
      ASSERT_EQ(count_most_slots(&NodeInfo::host), 1);
      ASSERT_LE(count_most_slots(domain == FailureDomain::Zone ? &NodeInfo::zone : &NodeInfo::rack),
                profile.parity_count);
      ASSERT_TRUE(update_slots({static_cast<SlotIndex>(generator() % table_.slots.size())}));
    }
    const SlotTargets targets = compute_targets();
    for (int round = 0; round < 2; ++round) {
      for (size_t slot = 0; slot < table_.slots.size(); ++slot) {
        ASSERT_TRUE(update_slots({static_cast<SlotIndex>(slot)}));
      }
      assign_targets(targets, domain);
    }
    std::set<NodeId> current_ids;
    for (const Slot& slot : table_.slots) current_ids.insert(slot.holders.front().node_id);
    ASSERT_EQ(current_ids, std::set(targets.begin(), targets.end()));
  }
};

TEST_F(SlotTableTest, NewTargetTakesTheVacatedSlotAndVerificationReleasesItsPredecessor) {
  EXPECT_FALSE(assign_targets(make_ids({2, 1, 0})));
  EXPECT_TRUE(assign_targets(make_ids({3, 2, 0})));
  EXPECT_EQ(format_holders(), "0 31 2");
  EXPECT_FALSE(table_.slots[1].is_verified());
  ASSERT_TRUE(update_slots({1}));
  EXPECT_EQ(format_holders(), "0 3 2");
  EXPECT_TRUE(table_.slots[1].is_verified());
  EXPECT_EQ(table_.version, 3);
}

TEST_F(SlotTableTest, ReturningNodeGetsItsOwnSlotAndMustBeVerifiedAgain) {
  assign_targets(make_ids({0, 3, 2}));
  assign_targets(make_ids({4, 1, 2}));
  EXPECT_EQ(format_holders(), "40 13 2");
  EXPECT_FALSE(table_.slots[1].is_verified());
}

TEST_F(SlotTableTest, FormerHolderTakesNoOtherSlotUntilItsRelease) {
  assign_targets(make_ids({3, 1, 2}), FailureDomain::Host);
  EXPECT_FALSE(assign_targets(make_ids({3, 0, 2}), FailureDomain::Host));
  ASSERT_TRUE(update_slots({0}));
  assign_targets(make_ids({3, 0, 2}), FailureDomain::Host);
  EXPECT_EQ(format_holders(), "3 01 2");
}

TEST_F(SlotTableTest, AnotherNodeOfAHoldersHostTakesOnlyThatHostsSlot) {
  edit_node(4, [&](NodeInfo& node) { node.host = map_->find_node(NodeId{0})->host; });
  assign_targets(make_ids({3, 4, 2}), FailureDomain::Host);
  EXPECT_EQ(format_holders(), "40 31 2");
}

TEST_F(SlotTableTest, FormerHoldersCountTowardTheRackLimit) {
  assign_targets(make_ids({3, 1, 2}));
  EXPECT_FALSE(assign_targets(make_ids({3, 4, 2})));
  ASSERT_TRUE(update_slots({0}));
  assign_targets(make_ids({3, 4, 2}));
  EXPECT_EQ(format_holders(), "3 41 2");
}

TEST_F(SlotTableTest, NewStoreOfANodeSucceedsItsOldStore) {
  edit_node(1, [](NodeInfo& node) { node.store_id.value += 100; });
  assign_targets(make_ids({0, 1, 2}));
  EXPECT_EQ(format_holders(), "0 11 2");
  EXPECT_EQ(table_.slots[1].holders.front().store_id, get_store_id(1));
}

TEST_F(SlotTableTest, UpdateNeedsTheLatestActivationAndTableVersion) {
  const auto get_code = [&](const SlotUpdate& update) {
    return apply_slot_update(table_, record_, update).error().code;
  };
  const ActivationId id = record_.writable.id;
  EXPECT_EQ(get_code({id.get_predecessor(), 1, {0}}), ErrorCode::ConditionFailed);
  EXPECT_EQ(get_code({id, 0, {0}}), ErrorCode::ConditionFailed);
  EXPECT_EQ(get_code({id, 1, {3}}), ErrorCode::InvalidArgument);
  EXPECT_EQ(get_code({id, 1, {}, {3}}), ErrorCode::InvalidArgument);
  record_.read_only = Activation{{Epoch{2}, 1}};
  EXPECT_EQ(get_code({id, 1, {0}}), ErrorCode::ConditionFailed);
}

TEST_F(SlotTableTest, LocatorOmitsOnlyRecordedGapsAndKeepsEnoughShards) {
  create_map(5, 5);
  table_ = create_slot_table(*map_, {2, 3}, make_ids({0, 1, 2, 3, 4}));
  EXPECT_TRUE(can_commit_locator(table_, 0b11111, 3));
  EXPECT_FALSE(can_commit_locator(table_, 0b11110, 3));
  ASSERT_TRUE(update_slots({}, {0}));
  EXPECT_TRUE(can_commit_locator(table_, 0b11110, 3));
  EXPECT_FALSE(can_commit_locator(table_, 0b11101, 3));
  EXPECT_EQ(update_slots({}, {1}).error().code, ErrorCode::Unsafe);
  // A rebuilt table has no complete slot.
  for (Slot& slot : table_.slots) slot.is_complete = false;
  EXPECT_FALSE(can_commit_locator(table_, 0b00111, 3));
  EXPECT_TRUE(update_slots({0}));
}

TEST_F(SlotTableTest, StoreDropsItsSetOnlyOnALaterTableThatIsVerifiedElsewhere) {
  const StoreId store_id = get_store_id(1);
  EXPECT_FALSE(can_drop_shard_set(table_, 1, store_id, 0));
  assign_targets(make_ids({0, 3, 2}));
  EXPECT_FALSE(can_drop_shard_set(table_, 1, store_id, 0));
  ASSERT_TRUE(update_slots({1}));
  EXPECT_TRUE(can_drop_shard_set(table_, 1, store_id, table_.version - 1));
  EXPECT_FALSE(can_drop_shard_set(table_, 1, store_id, table_.version));
  EXPECT_FALSE(can_drop_shard_set(table_, 3, store_id, 0));
  table_.slots[1].is_complete = false;
  EXPECT_FALSE(can_drop_shard_set(table_, 1, store_id, 0));
}

TEST_F(SlotTableTest, RandomMovesKeepTheLimitsAndConverge) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    for (const uint32_t rack_count : {4, 5, 15}) {
      create_map(30, rack_count);
      check_random_moves(seed, {8, 3}, FailureDomain::Rack);
    }
    create_map(18, 3);
    check_random_moves(seed, {6, 3}, FailureDomain::Rack);
    create_map(30, 6, 3);
    check_random_moves(seed, {7, 5}, FailureDomain::Zone);
  }
}

}  // namespace
}  // namespace reckon
