#include "protocol/range_set.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace reckon {
namespace {

constexpr Sequence kMaxSequence = 40;

// Bit n stands for sequence number n + 1.
uint64_t make_mask(SequenceRange range) {
  return range.is_empty() ? 0 : (1ULL << range.through) - (1ULL << range.after);
}

uint64_t make_mask(const RangeSet& set) {
  uint64_t mask = 0;
  for (const SequenceRange range : set.ranges) mask |= make_mask(range);
  return mask;
}

TEST(RangeSet, AgreesWithBitMask) {
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    const Sequence after = random() % kMaxSequence;
    return SequenceRange{after, after + random() % 6};
  };
  RangeSet set;
  uint64_t mask = 0;
  for (int step = 0; step < 20000; ++step) {
    const SequenceRange change = draw_range();
    if (random() % 2 == 0) {
      set.add(change);
      mask |= make_mask(change);
    } else {
      set.remove(change);
      mask &= ~make_mask(change);
    }
    ASSERT_TRUE(set.is_valid());
    ASSERT_EQ(make_mask(set), mask);
    ASSERT_EQ(set.get_prefix_end(), std::countr_one(mask));
    ASSERT_EQ(set.count_sequences(), std::popcount(mask));

    const SequenceRange query = draw_range();
    ASSERT_EQ(set.contains(query), (make_mask(query) & ~mask) == 0);
    ASSERT_EQ(make_mask(set.get_missing(query)), make_mask(query) & ~mask);
    RangeSet other;
    other.add(query);
    other.add(draw_range());
    ASSERT_EQ(make_mask(set.get_intersection(other)), make_mask(other) & mask);
  }
}

TEST(RangeSet, RejectsEmptyAdjacentAndUnsortedRanges) {
  EXPECT_FALSE((RangeSet{{{3, 3}}}).is_valid());
  EXPECT_FALSE((RangeSet{{{0, 3}, {3, 5}}}).is_valid());
  EXPECT_FALSE((RangeSet{{{6, 8}, {0, 3}}}).is_valid());
}

}  // namespace
}  // namespace reckon
