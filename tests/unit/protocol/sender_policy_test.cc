#include "rpc/sender_policy.h"

#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class SenderPolicyTest : public testing::Test {
 protected:
  MonotonicTime get_time() const { return process_.get_time(); }

  void complete_requests(int request_count, Duration latency, Duration reported_delay = 0s) {
    for (int index = 0; index < request_count; ++index) {
      const MonotonicTime send_time = get_time();
      window_.add_requests(1);
      simulation_.run_for(latency);
      policy_.record_reply(RequestKind::Read, {send_time, get_time(), reported_delay});
      window_.remove_requests(1);
    }
  }

  // Returns how many requests the window admits at once, up to 1,000.
  size_t count_permits(SendWindow& window) const {
    std::vector<SendPermit> permits(1000);
    return std::ranges::count_if(
        permits, [&](SendPermit& permit) { return permit.try_acquire(window, get_time()); });
  }

  size_t spend_budget() {
    size_t send_count = 0;
    while (policy_.try_start_extra_send(get_time())) ++send_count;
    return send_count;
  }

  // Sends requests in a loop to a FIFO server that needs 1 ms for each.
  Task<void> send_requests(SendWindow* window) {
    while (true) {
      SendPermit permit;
      co_await permit.acquire(*window, get_time());
      const MonotonicTime send_time = get_time();
      server_idle_time_ = std::max(server_idle_time_, send_time) + 1ms;
      co_await sleep_for(process_, server_idle_time_ - send_time);
      window->record_sample({send_time, get_time()});
      ++reply_count_;
    }
  }

  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.add_machine("sender").start_process();
  SenderPolicy policy_{process_, 25ms};
  SendWindow& window_ = policy_.get_window(RequestKind::Read);
  SendWindow slow_start_window_{process_, {.initial_limit = 2}};
  MonotonicTime server_idle_time_;
  int reply_count_ = 0;
  TaskScope tasks_;
};

TEST_F(SenderPolicyTest, KeepsTheQueueOfASaturatedServerAtTheTarget) {
  for (int index = 0; index < 2000; ++index) tasks_.spawn(send_requests(&window_));
  simulation_.run_for(5s);
  for (int step = 0; step < 50; ++step) {
    simulation_.run_for(100ms);
    EXPECT_NEAR((server_idle_time_ - get_time()) / 1ms, 250, 50);
  }
  EXPECT_GE(reply_count_, 9990);
}

TEST_F(SenderPolicyTest, InitialLimitGrowsWithoutABurstAndReturnsWhenIdle) {
  for (int index = 0; index < 2000; ++index) tasks_.spawn(send_requests(&slow_start_window_));
  EXPECT_EQ(slow_start_window_.get_in_flight_count(), 2);
  EXPECT_FALSE(simulation_.run_until([&] { return server_idle_time_ - get_time() > 300ms; }, 5s));
  EXPECT_GT(slow_start_window_.get_in_flight_count(), 200);
  tasks_.cancel_all();
  simulation_.run_for(6s);
  EXPECT_EQ(count_permits(slow_start_window_), 2);
}

TEST_F(SenderPolicyTest, OneLateReplyDoesNotHoldBackAQuietSenderButSeveralDo) {
  complete_requests(10, 1ms);
  EXPECT_EQ(count_permits(window_), 1000);
  complete_requests(1, 1s);
  EXPECT_GE(count_permits(window_), 8);
  complete_requests(3, 1s);
  EXPECT_EQ(count_permits(window_), 1);
}

TEST_F(SenderPolicyTest, LimitEndsAfterTimelyRepliesOrIdleness) {
  complete_requests(5, 1s);
  complete_requests(40, 1ms);
  EXPECT_EQ(count_permits(window_), 1000);
  complete_requests(5, 1s);
  simulation_.run_for(6s);
  EXPECT_EQ(count_permits(window_), 1000);
}

TEST_F(SenderPolicyTest, OvertakenRequestsSetNoLimitUnlessTheirReceiverReportsAQueue) {
  const MonotonicTime send_time = get_time();
  simulation_.run_for(2s);
  complete_requests(1, 1ms);
  policy_.record_silence(RequestKind::Read, {send_time, get_time()});
  policy_.record_reply(RequestKind::Read, {send_time, get_time()});
  EXPECT_FALSE(window_.is_limited(get_time()));
  policy_.record_reply(RequestKind::Read, {send_time, get_time(), /*reported_delay=*/1s});
  EXPECT_TRUE(window_.is_limited(get_time()));
}

TEST_F(SenderPolicyTest, PermitsAreGrantedInOrderAndNeverInsideARelease) {
  complete_requests(5, 1s);
  std::array<SendPermit, 5> permits;
  std::vector<int> granted_indexes;
  ASSERT_TRUE(permits[0].try_acquire(window_, get_time()));
  for (int index = 1; index < 5; ++index) {
    permits[index].wait_for_grant(window_, /*is_first=*/index == 4, [&, index] {
      granted_indexes.push_back(index);
      permits[index].release();
    });
  }
  simulation_.run_for(1min);
  permits[2].release();
  permits[0].release();
  EXPECT_THAT(granted_indexes, testing::IsEmpty());
  EXPECT_FALSE(permits[0].try_acquire(window_, get_time()));
  simulation_.run_for(1ms);
  EXPECT_THAT(granted_indexes, testing::ElementsAre(4, 1, 3));
}

TEST_F(SenderPolicyTest, TimeoutFollowsTheLatencyButNotOneOutlier) {
  complete_requests(20, 1ms);
  EXPECT_EQ(policy_.get_timeout(), 25ms);
  complete_requests(1, 5s);
  EXPECT_LT(policy_.get_timeout(), 60ms);
  complete_requests(10, 2s);
  EXPECT_GT(policy_.get_timeout(), 2s);
  complete_requests(60, 1ms);
  EXPECT_EQ(policy_.get_timeout(), 25ms);
}

TEST_F(SenderPolicyTest, SlowRepliesPayForFivePercentOfAnExtraSend) {
  complete_requests(1, 1ms);
  spend_budget();
  complete_requests(3, 1ms);
  EXPECT_EQ(spend_budget(), 3);
  complete_requests(61, 150ms);
  EXPECT_EQ(spend_budget(), 3);
}

TEST_F(SenderPolicyTest, SenderWithoutCreditOrRepliesOnlyPollsTwiceASecond) {
  spend_budget();
  simulation_.run_for(400ms);
  EXPECT_FALSE(policy_.try_start_poll(get_time()));
  simulation_.run_for(1min);
  EXPECT_EQ(spend_budget(), 0);
  EXPECT_TRUE(policy_.try_start_poll(get_time()));
  EXPECT_FALSE(policy_.try_start_poll(get_time()));
  simulation_.run_for(500ms);
  EXPECT_TRUE(policy_.try_start_poll(get_time()));
}

}  // namespace
}  // namespace reckon
