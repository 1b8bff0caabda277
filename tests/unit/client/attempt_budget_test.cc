#include "client/attempts/attempt_budget.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class AttemptBudgetTest : public testing::Test {
 protected:
  AttemptBudgetTest() { spend_budget(); }

  size_t spend_budget(double cost = 1) {
    size_t send_count = 0;
    for (; budget_.is_available(process_.get_time()); ++send_count) {
      budget_.record_send(cost, process_.get_time());
    }
    return send_count;
  }

  void record_successes(int success_count, size_t size_bytes, bool has_low_queue_delay) {
    for (int index = 0; index < success_count; ++index) {
      budget_.record_success(size_bytes, has_low_queue_delay);
    }
  }

  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.add_machine("client").start_process();
  AttemptBudget budget_{process_};
};

TEST_F(AttemptBudgetTest, DelayedRepliesPayForThreePercentOfASend) {
  record_successes(3, 0, /*has_low_queue_delay=*/true);
  EXPECT_EQ(spend_budget(), 3);
  record_successes(101, 0, /*has_low_queue_delay=*/false);
  EXPECT_EQ(spend_budget(), 3);
  record_successes(1000, 0, /*has_low_queue_delay=*/true);
  EXPECT_EQ(spend_budget(), AttemptBudget::kMaxCredit);
}

TEST_F(AttemptBudgetTest, DuplicateOfALargeReplyCostsItsSize) {
  budget_.record_duplicate_reply(kMiB);
  record_successes(30, kMiB, /*has_low_queue_delay=*/false);
  EXPECT_EQ(spend_budget(), 0);
  record_successes(10, kMiB, /*has_low_queue_delay=*/false);
  EXPECT_EQ(spend_budget(), 1);
}

TEST_F(AttemptBudgetTest, ClientWithoutCreditSendsTwiceASecondWhateverItsDebt) {
  budget_.record_duplicate_reply(kMiB);
  simulation_.run_for(400ms);
  EXPECT_EQ(spend_budget(), 0);
  simulation_.run_for(1min);
  EXPECT_EQ(spend_budget(AttemptBudget::get_cost(kMiB)), 1);
  simulation_.run_for(500ms);
  EXPECT_EQ(spend_budget(), 1);
}

TEST_F(AttemptBudgetTest, AnswerWithoutQueueDelayShortensTheFloorIntervalForTwoSeconds) {
  const auto count_sends = [this](Duration duration) {
    size_t send_count = 0;
    for (; duration > 0s; duration -= 50ms) {
      simulation_.run_for(50ms);
      send_count += spend_budget();
    }
    return send_count;
  };
  budget_.refund_credit(1);
  EXPECT_EQ(spend_budget(), 1);
  EXPECT_EQ(count_sends(2s), 20);
  EXPECT_EQ(count_sends(2s), 4);
}

TEST_F(AttemptBudgetTest, CreditIsSuspendedWhileNothingIsAnswered) {
  record_successes(5, 0, /*has_low_queue_delay=*/true);
  budget_.record_send(1, process_.get_time());
  simulation_.run_for(durations::kMinPollInterval);
  EXPECT_EQ(spend_budget(), AttemptBudget::kMaxUnansweredCount - 1);
  budget_.record_answer();
  EXPECT_EQ(spend_budget(), 2);
}

TEST_F(AttemptBudgetTest, UsefulSendsDrainABacklogAtAnExponentialRate) {
  std::vector<AttemptBudget::Waiter> waiters(1000);
  size_t send_count = 0;
  for (AttemptBudget::Waiter& waiter : waiters) {
    budget_.add_waiter(waiter, [&] {
      ++send_count;
      budget_.record_send(1, process_.get_time());
      process_.start_timer(10ms, [this] { budget_.record_useful_send(1); });
    });
  }
  simulation_.run_for(durations::kStep + 5ms);
  EXPECT_EQ(send_count, 1);
  simulation_.run_for(100ms);
  EXPECT_EQ(send_count, waiters.size());
}

}  // namespace
}  // namespace reckon
