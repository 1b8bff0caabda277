#include "monitor/pools/autoscale_policy.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace reckon {
namespace {

constexpr uint64_t kTebibyte = 1024 * kGiB;
constexpr uint32_t kFullCount = 32768;

PoolActivity make_activity(uint64_t size_bytes, uint64_t requests_per_second = 0) {
  return {3 * size_bytes, 3 * size_bytes / (64 * kKiB), requests_per_second};
}

// Returns the decision for a pool of 32 pgs on 600 nodes of 4 TiB.
PgCountDecision decide_beside(const PoolActivity& pool, PoolActivity others = {},
                              uint64_t other_pg_count = 0) {
  return decide_pg_count(32, 3, pool, {600, 2400 * kTebibyte, other_pg_count + 32, others += pool});
}

TEST(AutoscalePolicy, SplitsASmallPoolOnlyUnderAHighLoad) {
  EXPECT_EQ(decide_beside({}), (PgCountDecision{32}));
  EXPECT_EQ(decide_beside(make_activity(10 * kMiB, 5000)), (PgCountDecision{32}));
  EXPECT_EQ(decide_beside(make_activity(10 * kMiB, 50'000)), (PgCountDecision{64}));
}

TEST(AutoscalePolicy, GivesAPoolItsShareOfTheData) {
  EXPECT_EQ(decide_beside(make_activity(100 * kGiB)).pg_count, kFullCount);
  EXPECT_EQ(decide_beside(make_activity(100 * kGiB), make_activity(300 * kGiB)).pg_count,
            kFullCount / 4);
  EXPECT_EQ(decide_beside(make_activity(kGiB), make_activity(100 * kTebibyte)).pg_count, 32);
}

TEST(AutoscalePolicy, CountsSmallObjectsAsData) {
  const PoolActivity small_objects{3 * kGiB, 30'000'000};
  EXPECT_EQ(decide_beside(small_objects, {300 * kGiB, 1000}).pg_count, kFullCount);
}

TEST(AutoscalePolicy, LeavesRecordsForEveryPg) {
  EXPECT_EQ(decide_beside({3 * kGiB, 3 * 256}).pg_count, 128);
}

TEST(AutoscalePolicy, FollowsTheNodeCountAndNeverShrinks) {
  const PoolActivity pool = make_activity(100 * kGiB);
  EXPECT_EQ(decide_pg_count(32, 3, pool, {60, 240 * kTebibyte, 32, pool}).pg_count, 2048);
  EXPECT_EQ(decide_pg_count(2048, 3, pool, {600, 2400 * kTebibyte, 2048, pool}).pg_count, 32768);
  EXPECT_EQ(decide_pg_count(2048, 3, pool, {6, 24 * kTebibyte, 2048, pool}).pg_count, 2048);
}

TEST(AutoscalePolicy, SpreadsABulkLoadBesideALargePool) {
  const PoolActivity large_pool = make_activity(500 * kTebibyte);
  EXPECT_EQ(decide_beside(make_activity(kGiB, 20'000), large_pool, kFullCount).pg_count, 4096);
  EXPECT_EQ(decide_beside(make_activity(kGiB, 50), large_pool, kFullCount).pg_count, 32);
  const PoolActivity busy_pool = make_activity(500 * kTebibyte, 300'000);
  EXPECT_EQ(decide_beside(make_activity(kGiB, 20'000), busy_pool, kFullCount).pg_count, 256);
}

TEST(AutoscalePolicy, BoundsThePgsOfSuccessiveBulkLoads) {
  PoolActivity others;
  uint64_t total_count = 0;
  size_t spread_pool_count = 0;
  for (size_t index = 0; index < 1000; ++index) {
    const PgCountDecision decision =
        decide_beside(make_activity(kGiB, 20'000), others, total_count);
    EXPECT_EQ(decision.is_limited, decision.pg_count < 4096);
    spread_pool_count += !decision.is_limited;
    total_count += decision.pg_count;
    others += make_activity(kGiB);
  }
  EXPECT_GE(spread_pool_count, 100);
  EXPECT_LE(total_count, 17 * kFullCount);
}

TEST(AutoscalePolicy, SplitsAPoolThatFillsTheDisksWhateverTheOtherPgs) {
  EXPECT_EQ(decide_beside(make_activity(50 * kTebibyte), {}, 20 * kFullCount).pg_count,
            kFullCount / 4);
}

TEST(AutoscalePolicy, SpreadsOnlyANewAndSmallPoolOfALargeCluster) {
  EXPECT_EQ(compute_spread_pg_count(32, 3, make_activity(kGiB), 600), 2048);
  EXPECT_EQ(compute_spread_pg_count(32, 1, make_activity(kGiB), 600), 8192);
  EXPECT_EQ(compute_spread_pg_count(64, 3, make_activity(kGiB), 600), 0);
  EXPECT_EQ(compute_spread_pg_count(32, 3, make_activity(4 * kGiB), 600), 0);
  EXPECT_EQ(compute_spread_pg_count(32, 3, make_activity(kMiB), 31), 0);
}

TEST(AutoscalePolicy, ExtrapolatesOnlyGrowthUnderLoad) {
  EXPECT_EQ(extrapolate_activity({3000, 30, 100}, {2000, 20, 50}),
            (PoolActivity{13'000, 130, 100}));
  EXPECT_EQ(extrapolate_activity({3000, 30, 100}, {4000, 40, 50}), (PoolActivity{3000, 30, 100}));
  // The first reports after an election look like growth.
  EXPECT_EQ(extrapolate_activity({3000, 30, 99}, {}), (PoolActivity{3000, 30, 99}));
}

TEST(AutoscalePolicy, StartsTheMaximumOfPoolsWithAFractionOfTheFullCount) {
  uint64_t total_count = 0;
  for (size_t count = 0; count < 4096; ++count) total_count += compute_initial_pg_count(count);
  EXPECT_EQ(compute_initial_pg_count(0), 32);
  EXPECT_EQ(compute_initial_pg_count(4095), 1);
  EXPECT_LT(total_count, compute_full_pg_count(600) / 4);
}

}  // namespace
}  // namespace reckon
