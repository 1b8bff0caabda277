#include "pg/context/expiry_rules.h"

#include <gtest/gtest.h>

#include "protocol/expiry_time.h"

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

TEST(ObjectLifetime, OverflowedExpiryTimeIsNotShort) {
  const ObjectInfo info{.modified_time = WallTime::max(),
                        .expiry_time = WallTime::min() + 1h,
                        .write_time = ClusterTime()};
  EXPECT_EQ(info.get_lifetime(), Lifetime::max());
}

TEST(RemainingLifetime, IsNotZeroWithoutProof) {
  EXPECT_EQ(get_remaining_lifetime(60s, {48h, 48h, /*is_proven=*/false}), 1s);
}

TEST(ExpiryClockReading, UpperBoundAllowsForAFasterLeader) {
  const ExpiryClockReading reading{kExpiryClockStart + Lifetime(10), MonotonicTime(0s)};
  EXPECT_EQ(reading.get_upper_bound(MonotonicTime(100s)), kExpiryClockStart + Lifetime(115));
}

TEST(ExpiryClockReading, CountsAClusterTimeAsTheStart) {
  const ExpiryClockReading reading{kExpiryClockStart + Lifetime(100)};
  EXPECT_EQ(reading.get_age(ClusterTime(900s)), 100s);
  EXPECT_EQ(reading.get_age(kExpiryClockStart + Lifetime(30)), 70s);
  EXPECT_EQ(reading.get_age(kExpiryClockStart + Lifetime(193)), -93s);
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
