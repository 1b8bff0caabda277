#include "monitor/pools/split_window.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

class SplitWindowTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 640;
  static constexpr uint32_t kMinLimit = 10;
  static constexpr uint32_t kInitialLimit = 40;
  static constexpr Duration kInterval = 100ms;

  SplitWindowTest() { record_samples(5ms, 0, kInterval); }

  void record_samples(std::optional<Duration> latency, size_t moving_count, Duration duration) {
    for (; duration > 0s; duration -= kInterval) {
      window_.record_sample({kNodeCount, latency, moving_count}, kInterval);
    }
  }

  SplitWindow window_;
};

TEST_F(SplitWindowTest, HasNoLimitWithoutClientTraffic) {
  record_samples(1s, kInitialLimit, 1s);
  record_samples(std::nullopt, kInitialLimit, kInterval);
  window_.record_batch(1000);
  EXPECT_EQ(window_.get_limit(), std::nullopt);
  EXPECT_TRUE(window_.can_begin_batch());
}

TEST_F(SplitWindowTest, GrowsOnlyToTwiceWhatIsInUse) {
  record_samples(20ms, 0, 1min);
  EXPECT_EQ(window_.get_limit(), kInitialLimit);
  record_samples(20ms, 100, 1min);
  EXPECT_NEAR(window_.get_limit().value_or(0), 200, 5);
}

TEST_F(SplitWindowTest, PausesAfterABatchAndGrowsAlthoughItsChildrenHaveMoved) {
  window_.record_batch(kInitialLimit);
  record_samples(5ms, 0, 900ms);
  EXPECT_FALSE(window_.can_begin_batch());
  record_samples(5ms, 0, kInterval);
  EXPECT_TRUE(window_.can_begin_batch());
  EXPECT_GT(window_.get_limit(), kInitialLimit);
}

TEST_F(SplitWindowTest, ShrinksAndStaysClosedWhileItsChildrenDelayTheClients) {
  record_samples(50ms, kInitialLimit, kInterval);
  EXPECT_EQ(window_.get_limit(), kInitialLimit / 2);
  record_samples(50ms, kInitialLimit, 10min);
  EXPECT_EQ(window_.get_limit(), kMinLimit);
  EXPECT_FALSE(window_.can_begin_batch());
  record_samples(5ms, 0, kInterval);
  EXPECT_TRUE(window_.can_begin_batch());
}

TEST_F(SplitWindowTest, OpensAgainIfTheLatencyHasAnotherCause) {
  record_samples(200ms, 0, 10s);
  EXPECT_FALSE(window_.can_begin_batch());
  record_samples(200ms, 0, 90s);
  EXPECT_TRUE(window_.can_begin_batch());
  EXPECT_EQ(window_.get_limit(), kInitialLimit);
}

TEST_F(SplitWindowTest, CountsALongGapBetweenSamplesAsAShortOne) {
  window_.record_sample({kNodeCount, 5ms, kInitialLimit}, 1h);
  EXPECT_LT(window_.get_limit(), 2 * kInitialLimit);
  window_.record_sample({kNodeCount, 5ms, 0}, 1h);
  record_samples(5ms, 0, kInterval);
  EXPECT_TRUE(window_.can_begin_batch());
}

TEST_F(SplitWindowTest, AcceptsTheLatencyOfSlowDisksFromTheStart) {
  window_ = {};
  record_samples(100ms, 0, kInterval);
  record_samples(190ms, kInitialLimit, 1s);
  EXPECT_TRUE(window_.can_begin_batch());
}

}  // namespace
}  // namespace reckon
