#include "net/spin_policy.h"

#include <gtest/gtest.h>

namespace reckon::net {
namespace {

constexpr int kWaitCount = 64'000;

// Every `long_wait_interval`-th wait outlasts a poll.
int count_spins(SpinPolicy& policy, int long_wait_interval) {
  int spin_count = 0;
  for (int wait = 0; wait < kWaitCount; ++wait) {
    spin_count += policy.should_spin();
    policy.record_wait(wait % long_wait_interval == 0 ? 1ms : 50us);
  }
  return spin_count;
}

TEST(SpinPolicy, PollsOnlyWhileNearlyEveryPollSucceeds) {
  SpinPolicy policy;
  EXPECT_EQ(count_spins(policy, 1), 0);
  EXPECT_GT(count_spins(policy, 100), kWaitCount * 0.99);
  EXPECT_LT(count_spins(policy, 2), kWaitCount / 20);
  EXPECT_EQ(count_spins(policy, 10), 0);
}

TEST(SpinPolicy, NeverPollsOnceDisabled) {
  SpinPolicy policy;
  policy.disable_spinning();
  EXPECT_EQ(count_spins(policy, 100), 0);
}

TEST(SpinPolicy, DoesNotPollForThePacketsOfLargeFrames) {
  SpinPolicy policy;
  for (int wait = 0; wait < kWaitCount; ++wait) {
    ASSERT_FALSE(policy.should_spin());
    policy.record_wait(50us);
    if (wait % 3 != 0) policy.record_large_frame();
  }
}

}  // namespace
}  // namespace reckon::net
