#include "net/spin_policy.h"

#include <gtest/gtest.h>

namespace reckon::net {
namespace {

constexpr int kWaitCount = 64'000;

// Every `failure_interval`-th poll finds nothing.
int count_spins(SpinPolicy& policy, int failure_interval) {
  int spin_count = 0;
  for (int wait = 0; wait < kWaitCount; ++wait) {
    if (policy.should_spin()) policy.record_spin(++spin_count % failure_interval != 0);
  }
  return spin_count;
}

TEST(SpinPolicy, PollsOnlyWhileNearlyEveryPollSucceeds) {
  SpinPolicy policy;
  EXPECT_EQ(count_spins(policy, 1), kWaitCount / 64);
  EXPECT_GT(count_spins(policy, 100), kWaitCount * 0.99);
  EXPECT_LT(count_spins(policy, 2), kWaitCount / 20);
}

}  // namespace
}  // namespace reckon::net
