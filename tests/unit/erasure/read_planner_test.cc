#include "erasure/read_planner.h"

#include <gmock/gmock.h>

#include <random>

namespace reckon {
namespace {

using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

constexpr ErasureProfile kPlannedProfile{4, 2};
constexpr SlotSet kAllDataSlots(0b1111);

// Each character is the holder of one slot: fast, slow or down. A source's index is its slot.
ShardReadPlanner make_planner(SlotSet needed_slots, std::string_view holders) {
  std::vector<ShardSource> sources;
  sources.reserve(holders.size());
  for (size_t slot = 0; slot < holders.size(); ++slot) {
    sources.push_back({static_cast<SlotIndex>(slot),
                       static_cast<HolderHealth>(std::string_view("fsd").find(holders[slot]))});
  }
  return {kPlannedProfile, needed_slots, sources};
}

TEST(ShardReadPlanner, ReadsOnlyTheNeededShardsFromFastHolders) {
  EXPECT_THAT(make_planner(kAllDataSlots, "ffffff").plan_requests(),
              UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_THAT(make_planner(0b0110, "sffdff").plan_requests(), UnorderedElementsAre(1, 2));
  EXPECT_EQ(make_planner(0, "dddddd").get_status(), ShardReadStatus::Complete);
}

TEST(ShardReadPlanner, ReplacesSlowAndDownHoldersBeforeReading) {
  EXPECT_THAT(make_planner(kAllDataSlots, "sfdfff").plan_requests(),
              UnorderedElementsAre(1, 3, 4, 5));
  EXPECT_THAT(make_planner(0b0001, "sfffff").plan_requests(), UnorderedElementsAre(1, 2, 3, 4));
}

TEST(ShardReadPlanner, AsksEveryHolderAtOnceIfTheFastOnesAreTooFew) {
  for (const char* holders : {"sssfff", "sddfff", "dddfff"}) {
    EXPECT_THAT(make_planner(kAllDataSlots, holders).plan_requests(),
                UnorderedElementsAre(0, 1, 2, 3, 4, 5));
  }
}

TEST(ShardReadPlanner, ReadsARangeFromASlowHolderIfDecodingIsImpossible) {
  EXPECT_THAT(make_planner(0b0001, "sff").plan_requests(), UnorderedElementsAre(0));
}

TEST(ShardReadPlanner, HedgesEachOverdueRequestOnceAndAcceptsItsLateReply) {
  ShardReadPlanner planner = make_planner(kAllDataSlots, "ffffsf");
  planner.plan_requests();
  for (const size_t index : {0, 1, 2}) planner.record_outcome(index, ShardReadOutcome::Verified);
  planner.mark_overdue(0);
  EXPECT_THAT(planner.plan_requests(), IsEmpty());
  planner.mark_overdue(3);
  EXPECT_THAT(planner.plan_requests(), UnorderedElementsAre(5));
  EXPECT_THAT(planner.plan_requests(), IsEmpty());
  planner.mark_overdue(5);
  EXPECT_THAT(planner.plan_requests(), UnorderedElementsAre(4));
  planner.record_outcome(3, ShardReadOutcome::Verified);
  EXPECT_EQ(planner.get_status(), ShardReadStatus::Complete);
}

TEST(ShardReadPlanner, AsksAFormerHolderBeforeDecoding) {
  ShardReadPlanner planner(kPlannedProfile, 0b0001, {{0}, {1}, {2}, {3}, {4}, {5}, {0}});
  EXPECT_THAT(planner.plan_requests(), UnorderedElementsAre(0));
  planner.record_outcome(0, ShardReadOutcome::Missing);
  EXPECT_THAT(planner.plan_requests(), UnorderedElementsAre(6));
  planner.record_outcome(6, ShardReadOutcome::Unreachable);
  EXPECT_THAT(planner.plan_requests(), UnorderedElementsAre(1, 2, 3, 4));
}

// Replies and hedges occur in random order. Missing needs proof that no source can help.
TEST(ShardReadPlanner, EndsWithTheStatusThatItsSourcesDetermine) {
  for (uint32_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937 generator(seed);
    const SlotSet needed_slots(generator() % 15 + 1);
    std::vector<ShardSource> sources(generator() % 12);
    std::vector<ShardReadOutcome> outcomes;
    SlotSet intact_slots;
    SlotSet possible_slots;
    for (ShardSource& source : sources) {
      source = {static_cast<SlotIndex>(generator() % 6),
                static_cast<HolderHealth>(generator() % 3)};
      outcomes.push_back(static_cast<ShardReadOutcome>(generator() % 5 % 3));
      if (outcomes.back() == ShardReadOutcome::Verified) intact_slots.set(source.slot);
      if (outcomes.back() != ShardReadOutcome::Missing) possible_slots.set(source.slot);
    }
    ShardReadPlanner planner(kPlannedProfile, needed_slots, sources);
    std::vector<size_t> in_flight;
    std::vector<int> request_counts(sources.size());
    SlotSet received_slots;
    while (planner.get_status() == ShardReadStatus::InProgress) {
      for (const size_t index : planner.plan_requests()) {
        ASSERT_EQ(++request_counts[index], 1) << seed;
        in_flight.push_back(index);
      }
      ASSERT_FALSE(in_flight.empty()) << seed;
      const size_t index = in_flight[generator() % in_flight.size()];
      if (generator() % 3 == 0) {
        planner.mark_overdue(index);
        continue;
      }
      std::erase(in_flight, index);
      planner.record_outcome(index, outcomes[index]);
      if (outcomes[index] == ShardReadOutcome::Verified) received_slots.set(sources[index].slot);
    }
    const auto is_readable = [&](SlotSet slots) {
      return (slots & needed_slots) == needed_slots || slots.count() >= 4;
    };
    ASSERT_EQ(is_readable(received_slots), is_readable(intact_slots)) << seed;
    ASSERT_EQ(planner.get_status() == ShardReadStatus::Complete, is_readable(intact_slots)) << seed;
    const bool is_missing = planner.get_status() == ShardReadStatus::Missing;
    ASSERT_FALSE(is_missing && is_readable(possible_slots)) << seed;
    if (std::ranges::count(outcomes, ShardReadOutcome::Unreachable) == 0) {
      ASSERT_EQ(is_missing, !is_readable(intact_slots)) << seed;
    }
  }
}

// P9: holders that never answer must not block a read that k others can serve.
TEST(ShardReadPlanner, CompletesWhileAnyTwoHoldersStaySilent) {
  for (uint32_t mask = 0; mask < 64; ++mask) {
    const SlotSet silent_slots(mask);
    if (silent_slots.count() > 2) continue;
    for (uint32_t needed_mask = 1; needed_mask < 16; ++needed_mask) {
      ShardReadPlanner planner = make_planner(needed_mask, "fsfdsd");
      for (std::vector<size_t> indexes; !(indexes = planner.plan_requests()).empty();) {
        for (const size_t index : indexes) {
          if (!silent_slots[index]) planner.record_outcome(index, ShardReadOutcome::Verified);
          planner.mark_overdue(index);
        }
      }
      ASSERT_EQ(planner.get_status(), ShardReadStatus::Complete) << mask << " " << needed_mask;
    }
  }
}

}  // namespace
}  // namespace reckon
