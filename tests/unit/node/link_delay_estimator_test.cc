#include "node/link_delay_estimator.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

class LinkDelayEstimatorTest : public testing::Test {
 protected:
  LinkDelayEstimatorTest() { record_round_trips(10ms, 1s); }

  // Records a sample every 100 ms, and returns the final estimate.
  Duration record_round_trips(Duration round_trip_time, Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      estimator_.record_round_trip(round_trip_time, now_);
    }
    return estimator_.get_queue_delay(now_);
  }

  LinkDelayEstimator estimator_;
  MonotonicTime now_;
};

TEST_F(LinkDelayEstimatorTest, CountsOnlyADelayThatEveryRecentSampleHas) {
  EXPECT_EQ(record_round_trips(500ms, 700ms), 0s);
  EXPECT_EQ(record_round_trips(500ms, 100ms), 480ms);
  EXPECT_EQ(record_round_trips(10ms, 100ms), 0s);
}

TEST_F(LinkDelayEstimatorTest, TakesALastingDelayForDistance) {
  EXPECT_EQ(record_round_trips(500ms, 1min), 480ms);
  EXPECT_EQ(record_round_trips(500ms, 1min), 0s);
}

TEST_F(LinkDelayEstimatorTest, EstimateExpiresWithoutReplies) {
  record_round_trips(500ms, 1s);
  EXPECT_EQ(estimator_.get_queue_delay(now_ + 4s), 0s);
}

}  // namespace
}  // namespace reckon
