#include "protocol/redundancy.h"

#include <random>

#include "slot_fixture.h"

namespace reckon {
namespace {

class RedundancyTest : public SlotFixture {
 protected:
  // Member 2 is copying the history from former member 3.
  RedundancyTest() {
    create_map(12, 12);
    record_.writable.start_after = 10;
    const std::array<SequenceRange, 4> ranges{{{0, 10}, {0, 10}, {5, 10}, {0, 7}}};
    for (uint32_t node = 0; node < ranges.size(); ++node) {
      record_.holders.push_back({NodeId{node}, get_store_id(node), {{ranges.at(node)}}});
    }
    table_ = create_slot_table(*map_, {2, 3}, make_ids({4, 5, 6, 7, 8}));
  }

  void stop_nodes(std::initializer_list<uint32_t> nodes) {
    for (const uint32_t node : nodes) set_liveness(node, &NodeLiveness::is_up, false);
  }

  Redundancy assess_with_slots() const {
    return assess_redundancy(*map_, record_, {{kWholeHistory}}, &table_);
  }
};

TEST_F(RedundancyTest, CountsTheRangeWithTheFewestLiveCopies) {
  EXPECT_EQ(assess_redundancy(*map_, record_).get_tolerated_failure_count(), 2);
  EXPECT_EQ(assess_redundancy(*map_, record_, {{{5, 7}}}).copy_count, 4);
  stop_nodes({0, 1});
  EXPECT_EQ(assess_redundancy(*map_, record_).get_tolerated_failure_count(), 0);
  EXPECT_TRUE(assess_redundancy(*map_, record_).needed_nodes.empty());
}

TEST_F(RedundancyTest, NeedsTheDownHoldersOfUnreachableRangesUnlessTheyAreLost) {
  stop_nodes({0, 1, 2});
  EXPECT_EQ(assess_redundancy(*map_, record_).get_tolerated_failure_count(), -1);
  EXPECT_EQ(assess_redundancy(*map_, record_).needed_nodes, make_ids({0, 1, 2}));
  stop_nodes({3});
  set_liveness(1, &NodeLiveness::is_in, false);
  set_liveness(1, &NodeLiveness::is_lost, true);
  EXPECT_EQ(assess_redundancy(*map_, record_, {{{0, 5}}}).needed_nodes, make_ids({0, 3}));
  EXPECT_EQ(assess_redundancy(*map_, record_, {{{20, 30}}}).needed_nodes, make_ids({0, 2}));
}

TEST_F(RedundancyTest, SlowHolderCounts) {
  set_liveness(0, &NodeLiveness::is_slow, true);
  EXPECT_EQ(assess_redundancy(*map_, record_).copy_count, 3);
}

TEST_F(RedundancyTest, ToleratesTheLesserOfSpareCopiesAndSpareSlots) {
  EXPECT_EQ(assess_with_slots().spare_slot_count, 3);
  EXPECT_EQ(assess_with_slots().get_tolerated_failure_count(), 2);
  stop_nodes({4, 5, 6});
  EXPECT_EQ(assess_with_slots().get_tolerated_failure_count(), 0);
  EXPECT_TRUE(assess_with_slots().needed_nodes.empty());
  stop_nodes({8});
  EXPECT_EQ(assess_with_slots().get_tolerated_failure_count(), -1);
  EXPECT_EQ(assess_with_slots().needed_nodes, make_ids({4, 5, 6, 8}));
}

TEST_F(RedundancyTest, MovingSlotNeedsAllItsHoldersAndAGapDoesNotCount) {
  assign_targets(make_ids({9, 5, 6, 7, 8}));
  EXPECT_EQ(assess_with_slots().spare_slot_count, 3);
  stop_nodes({4});
  EXPECT_EQ(assess_with_slots().spare_slot_count, 2);
  ASSERT_TRUE(update_slots({0}));
  EXPECT_EQ(assess_with_slots().spare_slot_count, 3);
  ASSERT_TRUE(update_slots({}, {1}));
  EXPECT_EQ(assess_with_slots().spare_slot_count, 2);
}

TEST(CopyCount, EqualsTheMinimumOverEverySequenceNumber) {
  constexpr Sequence kEnd = 12;
  for (uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 generator(seed);
    const auto draw_ranges = [&] {
      RangeSet ranges;
      for (size_t count = generator() % 6; count > 0; --count) {
        ranges.add({generator() % kEnd, generator() % kEnd + 1});
      }
      return ranges;
    };
    const RangeSet ranges = draw_ranges();
    std::vector<RangeSet> copies(generator() % 6);
    std::ranges::generate(copies, draw_ranges);
    size_t expected_count = copies.size();
    for (Sequence after = 0; after < kEnd; ++after) {
      const auto has_write = [&](const RangeSet& set) {
        return set.contains(SequenceRange{after, after + 1});
      };
      if (!has_write(ranges)) continue;
      expected_count = std::min<size_t>(expected_count, std::ranges::count_if(copies, has_write));
    }
    ASSERT_EQ(count_fewest_copies(ranges, copies), expected_count) << seed;
  }
}

}  // namespace
}  // namespace reckon
