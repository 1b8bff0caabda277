#include "monitor/liveness/join_pacer.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

class JoinPacerTest : public testing::Test {
 protected:
  static constexpr Duration kSampleInterval = 500ms;

  // Returns how long the next batch waits while the nodes have `latency`.
  Duration measure_pause(Duration latency) {
    const MonotonicTime start_time = now_;
    do {
      now_ += kSampleInterval;
    } while (pacer_.decide_batch_size(600, latency, now_) == 0);
    return now_ - start_time;
  }

  JoinPacer pacer_;
  MonotonicTime now_;
};

TEST_F(JoinPacerTest, AdmitsAnEighthOfTheClusterAtOnceAndThenPauses) {
  EXPECT_EQ(pacer_.decide_batch_size(600, 5ms, now_), 75);
  EXPECT_EQ(measure_pause(20ms), 2s);
}

TEST_F(JoinPacerTest, WaitsWhileClientsAreDelayedButNotForever) {
  measure_pause(5ms);
  EXPECT_EQ(measure_pause(1s), 10s);
  EXPECT_EQ(measure_pause(5ms), 2s);
}

TEST_F(JoinPacerTest, ReturnsToItsFullRateIfTheLatencyHasAnotherCause) {
  measure_pause(5ms);
  EXPECT_EQ(measure_pause(80ms), 10s);
  for (int count = 0; count < 4; ++count) measure_pause(80ms);
  EXPECT_EQ(measure_pause(80ms), 2s);
}

TEST_F(JoinPacerTest, ForgetsTheLatencyOfEarlierJoins) {
  measure_pause(5ms);
  now_ += 1h;
  EXPECT_EQ(measure_pause(1s), kSampleInterval);
  EXPECT_EQ(measure_pause(1s), 2s);
}

}  // namespace
}  // namespace reckon
