#include "pg/context/background_pacer.h"

#include <gtest/gtest.h>

#include <functional>

namespace reckon {
namespace {

class BackgroundPacerTest : public testing::Test {
 protected:
  using Kind = BackgroundPacer::SampleKind;

  // Records a sample every 5 ms, and returns the mean window of the second half of `duration`.
  double run_requests(Duration duration, Kind kind,
                      const std::function<Duration(double window)>& compute_latency) {
    const int64_t sample_count = duration / 5ms;
    double window_sum = 0;
    for (int64_t index = 0; index < sample_count; ++index) {
      now_ += 5ms;
      pacer_.record_latency(kind, compute_latency(pacer_.get_window(now_)), now_);
      if (2 * index >= sample_count) window_sum += pacer_.get_window(now_);
    }
    return 2 * window_sum / static_cast<double>(sample_count);
  }

  double run_reads(Duration duration, Duration latency) {
    return run_requests(duration, Kind::Read, [=](double) { return latency; });
  }

  // Runs steps of 16 KiB on a path with a round trip of 2 ms, beside reads that see no queue.
  void run_steps(Duration duration, double bytes_per_second) {
    constexpr double kStepBytes = 16 * kKiB;
    double unrecorded_bytes = 0;
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      run_reads(10ms, 1ms);
      const double window_bytes = pacer_.get_window(now_) * BackgroundPacer::kUnitBytes;
      unrecorded_bytes +=
          std::min<double>(bytes_per_second, window_bytes / (2ms / 1.0s)) * (10ms / 1.0s);
      while (unrecorded_bytes >= kStepBytes) {
        pacer_.record_step(kStepBytes, 2ms, now_);
        unrecorded_bytes -= kStepBytes;
      }
    }
  }

  BackgroundPacer pacer_;
  MonotonicTime now_;
};

TEST_F(BackgroundPacerTest, WorkThatDelaysNoRequestGetsTheLargestWindow) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  EXPECT_EQ(run_reads(12s, 1ms), BackgroundPacer::kMaxWindow);
}

TEST_F(BackgroundPacerTest, RepairOnAFastLinkReachesTheLargestWindowWithinHalfASecond) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  run_steps(500ms, /*bytes_per_second=*/1e9);
  EXPECT_EQ(pacer_.get_window(now_), BackgroundPacer::kMaxWindow);
}

TEST_F(BackgroundPacerTest, RepairOnASlowLinkStartsWithAShortQueue) {
  constexpr double kBytesPerSecond = 10e6;
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  run_steps(500ms, kBytesPerSecond);
  EXPECT_LT(pacer_.get_window(now_) * BackgroundPacer::kUnitBytes / kBytesPerSecond * 1s, 40ms);
}

TEST_F(BackgroundPacerTest, FastStepsDoNotRaiseTheWindowWhileRequestsAreLate) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  run_requests(300ms, Kind::Read, [&](double) {
    pacer_.record_step(kMiB, 2ms, now_);
    return 80ms;
  });
  EXPECT_LT(pacer_.get_window(now_), BackgroundPacer::kInitialWindow);
}

TEST_F(BackgroundPacerTest, RequestsLimitARepairThatBeganBeforeTheFirstOne) {
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  const auto compute_latency = [](double window) { return 1ms + static_cast<int>(window) * 1ms; };
  EXPECT_NEAR(run_requests(20s, Kind::Read, compute_latency), 25, 5);
}

TEST_F(BackgroundPacerTest, WindowStaysNearTheSizeThatAddsTheAllowedDelay) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  const auto compute_latency = [](double window) { return 1ms + static_cast<int>(window) * 1ms; };
  EXPECT_NEAR(run_requests(20s, Kind::Read, compute_latency), 25, 5);
}

TEST_F(BackgroundPacerTest, RequestsThatWereSlowBeforeTheWorkDoNotLimitIt) {
  run_reads(1s, 200ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  EXPECT_EQ(run_reads(12s, 250ms), BackgroundPacer::kMaxWindow);
}

TEST_F(BackgroundPacerTest, RareSlowRequestsDoNotLimitTheWork) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  int index = 0;
  EXPECT_EQ(run_requests(16s, Kind::Read, [&](double) { return ++index % 50 == 0 ? 90ms : 1ms; }),
            BackgroundPacer::kMaxWindow);
}

TEST_F(BackgroundPacerTest, WorkResumesAfterADelayThatItDoesNotCause) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  run_reads(300ms, 80ms);
  EXPECT_EQ(pacer_.get_window(now_), BackgroundPacer::kMinWindow);
  EXPECT_EQ(run_reads(20s, 80ms), BackgroundPacer::kMaxWindow);
}

TEST_F(BackgroundPacerTest, HeartbeatsLimitTheWorkOnlyWhileClientsAreServed) {
  run_requests(1s, Kind::Heartbeat, [](double) { return 10ms; });
  pacer_.set_work(BackgroundPacer::WorkKind::Repair, now_);
  const auto get_long_latency = [](double) { return 70ms; };
  EXPECT_EQ(run_requests(1s, Kind::Heartbeat, get_long_latency), BackgroundPacer::kMaxWindow);
  run_reads(5ms, 1ms);
  EXPECT_LT(run_requests(500ms, Kind::Heartbeat, get_long_latency), 2);
}

TEST_F(BackgroundPacerTest, OptionalWorkStartsSlowly) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Optional, now_);
  run_reads(5s, 1ms);
  EXPECT_NEAR(pacer_.get_window(now_), 2 * BackgroundPacer::kInitialWindow, 0.5);
}

TEST_F(BackgroundPacerTest, OptionalWorkStartsSlowlyOnAFastLink) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Optional, now_);
  run_steps(5s, /*bytes_per_second=*/1e9);
  EXPECT_NEAR(pacer_.get_window(now_), 2 * BackgroundPacer::kInitialWindow, 0.5);
}

TEST_F(BackgroundPacerTest, SlowStepsLimitTheWorkAlthoughLocalRequestsAreFast) {
  run_reads(1s, 1ms);
  pacer_.set_work(BackgroundPacer::WorkKind::Optional, now_);
  for (int index = 0; index < 1000; ++index) {
    run_reads(100ms, 1ms);
    pacer_.record_step(kMiB, pacer_.get_window(now_) > 20 ? 200ms : 40ms, now_);
  }
  EXPECT_NEAR(pacer_.get_window(now_), 20, 3);
}

}  // namespace
}  // namespace reckon
