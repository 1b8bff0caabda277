#include "pg/context/recovery_throttle.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class RecoveryThrottleTest : public testing::Test {
 protected:
  // Runs steps of 1 MiB that take 10 ms each.
  Task<void> run_steps(size_t copy_count) {
    while (true) {
      const RecoveryThrottle::Permit permit(throttle_, copy_count, /*remaining_bytes=*/kGiB);
      co_await permit.wait_for_grant();
      co_await sleep_for(process_, 10ms);
      throttle_.record_page(kMiB, throttle_.get_granted_count(), 10ms);
      ++step_counts_[copy_count];
    }
  }

  void serve_client() {
    throttle_.record_latency(BackgroundPacer::SampleKind::Read, 1ms, process_.get_time());
  }

  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.add_machine("node").start_process();
  const PgOptions options_;
  RecoveryThrottle throttle_{process_, options_};
  std::map<size_t, int> step_counts_;
  TaskScope tasks_;
};

TEST_F(RecoveryThrottleTest, StepsLargerThanTheWindowRunForAShareOfTheTime) {
  serve_client();
  for (int index = 0; index < 8; ++index)
    tasks_.spawn(run_steps(RecoveryThrottle::kLowestPriority));
  simulation_.run_for(1s);
  // The initial window is an eighth of a step.
  EXPECT_NEAR(step_counts_[RecoveryThrottle::kLowestPriority], 13, 2);
}

TEST_F(RecoveryThrottleTest, LastCopyNeverPausesAndPrecedesOtherWork) {
  serve_client();
  for (const size_t copy_count : {2, 1}) tasks_.spawn(run_steps(copy_count));
  simulation_.run_for(500ms);
  EXPECT_GE(step_counts_[1], 49);
  EXPECT_LE(step_counts_[2], 2);
}

TEST_F(RecoveryThrottleTest, ProgressSumsThePermitsAndMeasuresTheRate) {
  for (int index = 0; index < 2; ++index) tasks_.spawn(run_steps(2));
  simulation_.run_for(30s);
  EXPECT_EQ(throttle_.get_progress().remaining_bytes, 2 * kGiB);
  EXPECT_NEAR(throttle_.get_progress().bytes_per_second, 200 * kMiB, 2 * kMiB);
  tasks_.cancel_all();
  EXPECT_EQ(throttle_.get_progress().remaining_bytes, 0);
}

}  // namespace
}  // namespace reckon
