#include "net/connect_budget.h"

#include <gtest/gtest.h>

namespace reckon::net {
namespace {

TEST(ConnectBudget, OnlyAnswersAndTimeAllowFurtherAttempts) {
  ConnectBudget budget;
  MonotonicTime time(1h);
  const auto count_attempts = [&] {
    int count = 0;
    for (; budget.has_credit(time); ++count) budget.record_attempt(time);
    return count;
  };

  EXPECT_EQ(count_attempts(), ConnectBudget::kMaxBurstSize);
  time += 3 * ConnectBudget::kAttemptInterval;
  EXPECT_EQ(count_attempts(), 3);
  budget.record_answer();
  EXPECT_EQ(count_attempts(), 2);
  for (int count = 0; count < 1000; ++count) budget.record_reply();
  EXPECT_EQ(count_attempts(), ConnectBudget::kMaxBurstSize);
}

}  // namespace
}  // namespace reckon::net
