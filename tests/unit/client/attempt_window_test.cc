#include "client/attempts/attempt_window.h"

#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

constexpr Duration kTimeout = 10s;

// Clients that share one FIFO server, which needs 1 ms for each request.
class AttemptWindowTest : public testing::Test {
 protected:
  struct Outcome {
    MonotonicTime start_time;
    Duration latency{};
  };

  void add_clients(size_t client_count) {
    while (windows_.size() < client_count) {
      windows_.emplace_back(process_, AttemptWindowOptions{25ms, 100ms, 150ms, 250ms});
      windows_.back().record_round_trip(3ms);
    }
  }

  // Records a latency of kTimeout if the request is not sent by then.
  Task<void> run_request(AttemptWindow* window, RequestKind kind) {
    const MonotonicTime start_time = process_.get_time();
    AttemptWindow::Permit permit(*window, kind, start_time, kTimeout);
    if (!permit.try_acquire()) {
      const Future<> wakeup;
      Timer timer(process_);
      timer.start(kTimeout, wakeup.get_callback());
      permit.wait_for_grant(wakeup.get_callback());
      co_await wakeup;
    }
    if (permit.is_granted()) {
      const MonotonicTime send_time = process_.get_time();
      server_idle_time_ = std::max(server_idle_time_, send_time) + 1ms;
      co_await sleep_for(process_, server_idle_time_ - send_time);
      window->record_reply(kind, process_.get_time() - send_time, false, process_.get_time());
    }
    outcomes_.push_back({start_time, process_.get_time() - start_time});
  }

  Task<void> run_closed_loop(AttemptWindow* window) {
    while (true) co_await run_request(window, draw_kind());
  }

  void run_open_loop(int rate, Duration duration) {
    for (int64_t index = 0; index < duration / 1s * rate; ++index) {
      tasks_.spawn(run_request(&windows_[index % windows_.size()], draw_kind()));
      simulation_.run_for(Duration(1s) / rate);
    }
  }

  RequestKind draw_kind() {
    return simulation_.get_random().draw_bool(0.1) ? RequestKind::Mutation : RequestKind::Read;
  }

  Duration get_max_latency(MonotonicTime min_start_time = MonotonicTime::min()) const {
    Duration latency{};
    for (const Outcome& outcome : outcomes_) {
      if (outcome.start_time >= min_start_time) latency = std::max(latency, outcome.latency);
    }
    return latency;
  }

  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.add_machine("client").start_process();
  std::deque<AttemptWindow> windows_;
  MonotonicTime server_idle_time_;
  std::vector<Outcome> outcomes_;
  TaskScope tasks_;
};

TEST_F(AttemptWindowTest, KeepsTheQueueOfASaturatedServerNearTheTarget) {
  add_clients(1);
  for (int index = 0; index < 2000; ++index) tasks_.spawn(run_closed_loop(&windows_[0]));
  simulation_.run_for(5s);
  for (int step = 0; step < 50; ++step) {
    simulation_.run_for(100ms);
    EXPECT_NEAR((server_idle_time_ - process_.get_time()) / 1ms, 150, 50);
  }
  EXPECT_GE(outcomes_.size(), 9990);
}

TEST_F(AttemptWindowTest, ClosedLoopBelowHalfOfTheTimeoutHasNoFailure) {
  add_clients(30);
  for (int index = 0; index < 4800; ++index) tasks_.spawn(run_closed_loop(&windows_[index % 30]));
  simulation_.run_for(90s);
  EXPECT_LT(get_max_latency(), kTimeout);
}

TEST_F(AttemptWindowTest, BacklogIsGoneOneTimeoutAfterAnOverload) {
  add_clients(30);
  run_open_loop(1600, 30s);
  const MonotonicTime end_time = process_.get_time();
  run_open_loop(700, 20s);
  EXPECT_LT(get_max_latency(end_time + kTimeout + 1s), 50ms);
}

TEST_F(AttemptWindowTest, ClosedLoopReturnsToOrderAfterAnOverload) {
  add_clients(1);
  run_open_loop(3000, 15s);
  for (int index = 0; index < 2000; ++index) tasks_.spawn(run_closed_loop(&windows_[0]));
  simulation_.run_for(3 * kTimeout);
  outcomes_.clear();
  simulation_.run_for(2 * kTimeout);
  EXPECT_LT(get_max_latency(), 3s);
}

TEST_F(AttemptWindowTest, ReducedLimitExpiresOnlyWhileNothingIsInFlight) {
  add_clients(1);
  AttemptWindow& window = windows_[0];
  std::deque<AttemptWindow::Permit> permits;
  const auto try_acquire = [&] {
    return permits.emplace_back(window, RequestKind::Mutation, process_.get_time(), kTimeout)
        .try_acquire();
  };
  window.record_silence(RequestKind::Mutation, process_.get_time());
  EXPECT_TRUE(try_acquire());
  simulation_.run_for(2s);
  EXPECT_FALSE(try_acquire());

  permits.clear();
  for (int index = 0; index < DelayLimit::kInitialLimit; ++index) EXPECT_TRUE(try_acquire());
  EXPECT_FALSE(try_acquire());
}

TEST_F(AttemptWindowTest, LowestLimitAllowsSeveralAttemptsBelowTheMinimumSize) {
  const auto count_permits = [&](size_t size_bytes) {
    AttemptWindow window(process_, {250ms, 250ms, 1s, 1s, /*min_size_bytes=*/kMiB});
    window.record_overload(RequestKind::Read, process_.get_time());
    std::deque<AttemptWindow::Permit> permits;
    while (
        permits.emplace_back(window, RequestKind::Read, process_.get_time(), kTimeout, size_bytes)
            .try_acquire()) {
    }
    return permits.size() - 1;
  };
  EXPECT_EQ(count_permits(4 * kMiB), 1);
  EXPECT_EQ(count_permits(667'000), 1);
  EXPECT_EQ(count_permits(200'000), 5);
  EXPECT_EQ(count_permits(1), DelayLimit::kInitialLimit);
}

TEST_F(AttemptWindowTest, PermitsAreGrantedInOrderAndNeverInsideARelease) {
  add_clients(1);
  AttemptWindow& window = windows_[0];
  window.record_overload(RequestKind::Read, process_.get_time());
  std::deque<AttemptWindow::Permit> permits;
  std::vector<int> granted_indexes;
  for (int index = 0; index < 6; ++index) {
    const MonotonicTime start_time = process_.get_time() + (index == 5 ? -1ms : index * 1ms);
    auto& permit = permits.emplace_back(
        window, index == 3 ? RequestKind::Mutation : RequestKind::Read, start_time, kTimeout);
    ASSERT_EQ(permit.try_acquire(), index == 0);
    if (index == 0) continue;
    permit.wait_for_grant([&, index] {
      granted_indexes.push_back(index);
      permits[index].release();
    });
  }
  simulation_.run_for(1min);
  permits[2].release();
  permits[0].release();
  EXPECT_THAT(granted_indexes, testing::IsEmpty());
  EXPECT_FALSE(permits[0].try_acquire());
  simulation_.run_for(1ms);
  EXPECT_THAT(granted_indexes, testing::ElementsAre(5, 1, 3, 4));
}

TEST_F(AttemptWindowTest, ReturningOperationsKeepTheirRankByAge) {
  add_clients(1);
  AttemptWindow& window = windows_[0];
  window.record_overload(RequestKind::Read, process_.get_time());
  std::deque<AttemptWindow::Permit> permits;
  std::vector<int> granted_ages;
  for (const int age : {0, 4, 2, 1, 9, 7, 8, 3}) {
    auto& permit =
        permits.emplace_back(window, RequestKind::Read, process_.get_time() - age * 1ms, kTimeout);
    if (permit.try_acquire()) continue;
    permit.wait_for_grant([&, age] {
      granted_ages.push_back(age);
      permit.release();
    });
  }
  permits.front().release();
  simulation_.run_for(1ms);
  EXPECT_THAT(granted_ages, testing::ElementsAre(9, 8, 7, 4, 3, 2, 1));
}

}  // namespace
}  // namespace reckon
