#include "net/busy_detector.h"

#include <gtest/gtest.h>

namespace reckon::net {
namespace {

class BusyDetectorTest : public testing::Test {
 protected:
  // Returns in how many of its iterations the loop was busy.
  int run_iterations(int iteration_count, Duration wait_duration, Duration work_duration) {
    int busy_count = 0;
    for (int index = 0; index < iteration_count; ++index) {
      detector_.record_wait(time_, time_ + wait_duration);
      time_ += wait_duration + work_duration;
      busy_count += detector_.detect_busy_loop(time_) ? 1 : 0;
    }
    return busy_count;
  }

  BusyDetector detector_;
  MonotonicTime time_{1h};
};

TEST_F(BusyDetectorTest, OccasionalLargeFramesLeaveALoopIdle) {
  EXPECT_EQ(run_iterations(100, 20ms, 2ms), 0);
}

TEST_F(BusyDetectorTest, LoopStaysBusyWhileHandoffsLowerItsUtilization) {
  ASSERT_EQ(run_iterations(1, 1s, 1ms), 0);
  EXPECT_GE(run_iterations(20, 100us, 900us), 15);
  EXPECT_EQ(run_iterations(150, 900us, 100us), 150);
  run_iterations(100, 900us, 100us);
  EXPECT_EQ(run_iterations(100, 900us, 100us), 0);
}

}  // namespace
}  // namespace reckon::net
