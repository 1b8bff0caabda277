#include "protocol/lifecycle.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(RuleExpiryTime, IsRoundedUpToMidnight) {
  using std::chrono::January;
  using std::chrono::sys_days;
  const sys_days midnight = January / 15 / 2014;
  EXPECT_EQ(get_rule_expiry_time(midnight, 3), sys_days(January / 18 / 2014));
  EXPECT_EQ(get_rule_expiry_time(midnight + 1ns, 3), sys_days(January / 19 / 2014));
  EXPECT_EQ(get_rule_expiry_time(midnight + 10h + 30min, 3), sys_days(January / 19 / 2014));
}

TEST(RuleExpiryTime, GivesAValidLifetimeForAnyModificationTime) {
  for (const WallTime modified_time : {WallTime::min(), WallTime(-1h), WallTime::max()}) {
    const std::chrono::seconds lifetime = get_rule_expiry_time(modified_time, kMaxLifecycleDays) -
                                          std::chrono::ceil<std::chrono::seconds>(modified_time);
    EXPECT_GE(lifetime, kMaxLifecycleDays * 24h);
    EXPECT_LE(lifetime, Lifetime::max());
  }
}

}  // namespace
}  // namespace reckon
