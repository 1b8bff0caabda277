// The jobs of an EventLoop, and the turns that its threads take.

#include <gtest/gtest.h>

#include <latch>

#include "common/result.h"
#include "net/event_loop.h"

namespace reckon {
namespace {

class LoopThreadsTest : public testing::Test {
 protected:
  LoopThreadsTest() { loop_.set_max_job_count(2); }

  // Runs `job` once the loop is idle enough. `on_start` runs on the loop just before it.
  void start_job(Callback<> job, Callback<> on_start = [] {}) {
    loop_.start_timer(1ms, [this, job = std::move(job), on_start = std::move(on_start)]() mutable {
      if (!loop_.can_run_job()) return start_job(std::move(job), std::move(on_start));
      on_start();
      loop_.run_job(std::move(job));
    });
  }

  void post_stop() {
    loop_.post([this] { loop_.stop(); });
  }

  EventLoop loop_;
};

TEST_F(LoopThreadsTest, JobRunsOnTheThreadThatStartedIt) {
  EXPECT_FALSE(loop_.can_run_job());
  std::thread::id starting_thread;
  start_job(
      [&] {
        EXPECT_EQ(std::this_thread::get_id(), starting_thread);
        post_stop();
      },
      [&] { starting_thread = std::this_thread::get_id(); });
  EXPECT_TRUE(loop_.run());
}

TEST_F(LoopThreadsTest, LoopServesTimersAndDeferredCallbacksWhileAllJobsBlock) {
  std::latch release(1);
  std::atomic<int> finished_count = 0;
  int started_count = 0;
  int deferred_count = 0;
  const std::function<void()> defer_again = [&] {
    if (++deferred_count < 100) return loop_.defer(defer_again);
    loop_.start_timer(20ms, [&] {
      EXPECT_FALSE(loop_.can_run_job());
      release.count_down();
      loop_.stop();
    });
  };
  for (int count = 0; count < 2; ++count) {
    start_job(
        [&] {
          release.wait();
          std::this_thread::sleep_for(5ms);
          ++finished_count;
        },
        [&] {
          if (++started_count == 2) defer_again();
        });
  }
  EXPECT_TRUE(loop_.run());
  EXPECT_EQ(finished_count, 2);
}

TEST_F(LoopThreadsTest, CallbacksNeverOverlapAndNoPostIsLost) {
  constexpr int kJobCount = 500;
  std::atomic<int> running_count = 0;
  int finished_count = 0;
  const std::function<void()> start_next_job = [&] {
    start_job([&, duration = loop_.generate_random() % 1500 * 1us] {
      std::this_thread::sleep_for(duration);
      loop_.post([&] {
        EXPECT_EQ(++running_count, 1);
        ++finished_count == kJobCount ? loop_.stop() : start_next_job();
        std::this_thread::yield();
        --running_count;
      });
    });
  };
  for (int count = 0; count < 3; ++count) start_next_job();
  EXPECT_TRUE(loop_.run());
  EXPECT_GE(finished_count, kJobCount);
}

TEST_F(LoopThreadsTest, CpuTimeCoversAllTurnsAndNoJob) {
  const auto use_cpu_time = [this](Duration duration) {
    const Duration end = loop_.PollingScheduler::get_cpu_time() + duration;
    while (loop_.PollingScheduler::get_cpu_time() < end) {
    }
  };
  std::latch release(1);
  const Duration start = loop_.get_cpu_time();
  start_job(
      [&] {
        use_cpu_time(200ms);
        release.wait();
        post_stop();
      },
      [&] {
        use_cpu_time(20ms);
        loop_.start_timer(1ms, [&] {
          use_cpu_time(20ms);
          release.count_down();
        });
      });
  EXPECT_TRUE(loop_.run());
  EXPECT_GE(loop_.get_cpu_time() - start, 40ms);
  EXPECT_LT(loop_.get_cpu_time() - start, 200ms);
}

TEST_F(LoopThreadsTest, RunReportsAFailureOnAnotherThread) {
  const auto fail_during_job = [this](const std::function<void()>& fail) {
    const auto release = std::make_shared<std::latch>(1);
    start_job([release] { release->wait(); },
              [=, this] {
                loop_.start_timer(50ms, [=] {
                  release->count_down();
                  fail();
                });
              });
    return loop_.run();
  };
  EXPECT_THROW(std::ignore = fail_during_job([] { throw std::bad_alloc(); }), std::bad_alloc);
  EXPECT_TRUE(has_error_code(
      fail_during_job([this] { loop_.stop_with_error({ErrorCode::IoError, "failed"}); }),
      ErrorCode::IoError));
}

TEST_F(LoopThreadsTest, StopDoesNotDropAJobThatWasStarted) {
  bool has_run = false;
  start_job([&] { loop_.post([&] { has_run = true; }); }, [this] { loop_.stop(); });
  EXPECT_TRUE(loop_.run());
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace reckon
