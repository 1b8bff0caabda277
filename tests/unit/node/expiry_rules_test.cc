#include "pg/expiry_rules.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(RemainingLifetime, IsZeroOnlyIfBothClocksAgree) {
  EXPECT_EQ(get_remaining_lifetime(60s, {.wall_age = 60s, .cluster_age = 69s}), 0s);
  EXPECT_EQ(get_remaining_lifetime(60s, {.wall_age = 59s, .cluster_age = 48h}), 1s);
  EXPECT_EQ(get_remaining_lifetime(60s, {.wall_age = 48h, .cluster_age = 68s}), 1s);
  EXPECT_EQ(get_remaining_lifetime(60s, {.wall_age = 48h, .cluster_age = -1h}), 1h + 69s);
}

TEST(RemainingLifetime, AllowsForAClockThatGainsFivePercent) {
  for (const Lifetime lifetime : {Lifetime(1), Lifetime(86'400), Lifetime::max()}) {
    const auto cluster_age = std::chrono::ceil<std::chrono::seconds>(lifetime * 1.05);
    EXPECT_GT(get_remaining_lifetime(lifetime, {lifetime, cluster_age + 5s}), 0s);
    EXPECT_EQ(get_remaining_lifetime(lifetime, {lifetime, cluster_age + 6s}), 0s);
  }
}

TEST(ObjectLifetime, NeedsBothTimesAndNeverOverflows) {
  ObjectInfo info{.modified_time = WallTime(1500ms), .expiry_time = WallTime(61500ms)};
  EXPECT_EQ(info.get_lifetime(), std::nullopt);
  info.write_time = ClusterTime();
  EXPECT_EQ(info.get_lifetime(), 60s);
  info.modified_time = WallTime::min();
  info.expiry_time = WallTime::max();
  EXPECT_EQ(info.get_lifetime(), Lifetime::max());
}

TEST(ClusterAgeMeter, CountsDriftAndRoundingAsElapsedTime) {
  ClusterAgeMeter meter;
  meter.record_time(ClusterTime(1000s), MonotonicTime(0s));
  meter.record_time(ClusterTime(1107s), MonotonicTime(100s));
  EXPECT_EQ(meter.get_age(ClusterTime(900s)), 207s);
  EXPECT_EQ(meter.get_age(ClusterTime(1200s)), -93s);
}

TEST(ClusterAgeMeter, SubtractsEachStepFromTheAgesOfEarlierWrites) {
  ClusterAgeMeter meter;
  meter.record_time(ClusterTime(1000s), MonotonicTime(0s));
  meter.record_time(ClusterTime(5010s), MonotonicTime(10s));
  meter.record_time(ClusterTime(5030s), MonotonicTime(30s));
  meter.record_time(ClusterTime(9040s), MonotonicTime(40s));
  meter.record_time(ClusterTime(9050s), MonotonicTime(50s));
  EXPECT_EQ(meter.get_age(ClusterTime(1000s)), 50s);
  EXPECT_EQ(meter.get_age(ClusterTime(5020s)), 30s);
  // This write may have preceded a part of the second step.
  EXPECT_EQ(meter.get_age(ClusterTime(9035s)), 10s);
  EXPECT_EQ(meter.get_age(ClusterTime(9045s)), 5s);
}

TEST(ExpiryVotes, NeedTwoConfirmationsAndNoRefusal) {
  EXPECT_TRUE(is_expiry_confirmed({.member_count = 3, .confirmed_count = 3}));
  EXPECT_TRUE(is_expiry_confirmed({.member_count = 3, .confirmed_count = 2, .abstained_count = 1}));
  EXPECT_TRUE(is_expiry_confirmed({.member_count = 1, .confirmed_count = 1}));
  EXPECT_FALSE(is_expiry_confirmed({.member_count = 3, .confirmed_count = 2}));
  EXPECT_FALSE(
      is_expiry_confirmed({.member_count = 3, .confirmed_count = 1, .abstained_count = 2}));
  EXPECT_FALSE(is_expiry_confirmed({.member_count = 1, .abstained_count = 1}));
  EXPECT_FALSE(is_expiry_confirmed({}));
}

}  // namespace
}  // namespace reckon
