#include "rpc/send_window.h"

#include <gmock/gmock.h>

#include "rpc/latency_estimator.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  MonotonicTime get_time() const { return process_.get_time(); }

  void complete_requests(int request_count, Duration latency) {
    for (int index = 0; index < request_count; ++index) {
      const MonotonicTime send_time = get_time();
      window_.add_requests(1);
      simulation_.run_for(latency);
      window_.record_sample({send_time, get_time()});
      window_.remove_requests(1);
    }
  }

  // Returns how many requests the window admits at once, up to 1,000.
  size_t count_permits(SendWindow& window) const {
    std::vector<SendPermit> permits(1000);
    return std::ranges::count_if(
        permits, [&](SendPermit& permit) { return permit.acquire(window, get_time()).is_ready(); });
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
  SendWindow window_{process_};
  SendWindow slow_start_window_{process_, {.initial_limit = 2}};
  MonotonicTime server_idle_time_;
  int reply_count_ = 0;
  TaskScope tasks_;
};

TEST_F(SendWindowTest, KeepsTheQueueOfASaturatedServerAtTheTarget) {
  for (int index = 0; index < 2000; ++index) tasks_.spawn(send_requests(&window_));
  simulation_.run_for(5s);
  for (int step = 0; step < 50; ++step) {
    simulation_.run_for(100ms);
    EXPECT_NEAR((server_idle_time_ - get_time()) / 1ms, 250, 50);
  }
  EXPECT_GE(reply_count_, 9990);
}

TEST_F(SendWindowTest, InitialLimitGrowsWithoutABurstAndReturnsWhenIdle) {
  for (int index = 0; index < 2000; ++index) tasks_.spawn(send_requests(&slow_start_window_));
  EXPECT_EQ(slow_start_window_.get_in_flight_count(), 2);
  EXPECT_FALSE(simulation_.run_until([&] { return server_idle_time_ - get_time() > 300ms; }, 5s));
  EXPECT_GT(slow_start_window_.get_in_flight_count(), 200);
  tasks_.cancel_all();
  simulation_.run_for(6s);
  EXPECT_EQ(count_permits(slow_start_window_), 2);
}

TEST_F(SendWindowTest, OneLateReplyLimitsTheSender) {
  complete_requests(10, 1ms);
  EXPECT_EQ(count_permits(window_), 1000);
  complete_requests(1, 1s);
  EXPECT_EQ(count_permits(window_), 1);
}

TEST_F(SendWindowTest, LimitEndsAfterTimelyRepliesOrIdleness) {
  complete_requests(5, 1s);
  complete_requests(40, 1ms);
  EXPECT_EQ(count_permits(window_), 1000);
  complete_requests(5, 1s);
  simulation_.run_for(6s);
  EXPECT_EQ(count_permits(window_), 1000);
}

TEST_F(SendWindowTest, OvertakenRequestsSetNoLimit) {
  const MonotonicTime send_time = get_time();
  simulation_.run_for(2s);
  complete_requests(1, 1ms);
  window_.record_sample({send_time, get_time()});
  EXPECT_FALSE(window_.is_limited(get_time()));
}

TEST_F(SendWindowTest, PermitsAreGrantedInOrderAndNeverInsideARelease) {
  complete_requests(5, 1s);
  std::array<SendPermit, 4> permits;
  ASSERT_TRUE(permits[0].acquire(window_, get_time()).is_ready());
  std::vector<Future<>> grants;
  for (int index = 1; index < 4; ++index)
    grants.push_back(permits[index].acquire(window_, get_time()));
  const auto get_states = [&] {
    return std::array{grants[0].is_ready(), grants[1].is_ready(), grants[2].is_ready()};
  };
  simulation_.run_for(1min);
  permits[2].release();
  permits[0].release();
  EXPECT_FALSE(permits[0].acquire(window_, get_time()).is_ready());
  EXPECT_THAT(get_states(), testing::ElementsAre(false, false, false));
  simulation_.run_for(1ms);
  EXPECT_THAT(get_states(), testing::ElementsAre(true, false, false));
  permits[1].release();
  simulation_.run_for(1ms);
  EXPECT_THAT(get_states(), testing::ElementsAre(true, false, true));
}

TEST(LatencyEstimator, TimeoutFollowsTheLatencyButNotOneOutlier) {
  LatencyEstimator estimator(25ms);
  const auto get_timeout_after = [&](int sample_count, Duration latency) {
    for (int index = 0; index < sample_count; ++index) estimator.record_latency(latency);
    return estimator.get_timeout();
  };
  EXPECT_EQ(get_timeout_after(20, 1ms), 25ms);
  EXPECT_LT(get_timeout_after(1, 5s), 60ms);
  EXPECT_GT(get_timeout_after(10, 2s), 2s);
  EXPECT_EQ(get_timeout_after(60, 1ms), 25ms);
}

}  // namespace
}  // namespace reckon
