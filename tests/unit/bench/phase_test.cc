#include <gtest/gtest.h>

#include "bench/scan_phase.h"
#include "bench/timed_phase.h"

namespace reckon::bench {
namespace {

constexpr MonotonicTime kStartTime{100s};

class PhaseTest : public testing::Test {
 protected:
  TimedPhase make_timed_phase(std::optional<double> ops_per_s, Duration timeout = 10s) {
    return {
        generator, {kStartTime, end_time, ops_per_s, /*max_in_flight_count=*/4, timeout}, result};
  }

  // Completes each operation at once, but sends nothing in the second second.
  IntervalResult run_with_stall(TimedPhase phase) {
    for (Duration offset = 0s; phase.get_wakeup_time(); offset += offset == 1s ? 1s : 1ms) {
      while (const auto operation = phase.take_operation(kStartTime + offset, 0)) {
        phase.handle_completion(
            {.operation = *operation, .reply = Object(), .end_time = kStartTime + offset});
      }
    }
    IntervalResult total;
    for (const IntervalResult& second : result.series) total.merge_from(second);
    return total;
  }

  const Reply unavailable = make_error(ErrorCode::Unavailable, "timeout");
  const Workload workload = load_workload("get").value();
  SharedKeyStates key_states{workload};
  KeySpace key_space{"test", 1, workload, key_states};
  OperationGenerator generator{workload, key_space};
  std::atomic<MonotonicTime> end_time = kStartTime + 4s;
  BenchResult result;
};

TEST_F(PhaseTest, OpenLoopCountsLatencyFromTheScheduledTime) {
  const IntervalResult total = run_with_stall(make_timed_phase(10'000));
  EXPECT_NEAR(total.read_latencies.get_count(), 40'000, 1500);
  // A quarter of the operations waited for 0 to 1 s.
  EXPECT_NEAR(total.read_latencies.get_quantile(0.875) / 1.0s, 0.5, 0.06);
  EXPECT_EQ(total.error_count, 0U);
}

TEST_F(PhaseTest, OpenLoopFollowsItsRateChanges) {
  const auto changes = parse_rate_changes({"1s:20000", "2s:0.01", "3000ms:5e3"}).value();
  run_with_stall({generator,
                  {kStartTime,
                   end_time,
                   10'000,
                   /*max_in_flight_count=*/4,
                   10s,
                   {changes.begin(), changes.end()}},
                  result});
  ASSERT_EQ(result.series.size(), 4U);
  EXPECT_NEAR(result.series[0].read_latencies.get_count(), 10'000, 700);
  EXPECT_NEAR(result.series[1].read_latencies.get_count(), 20'000, 1000);
  EXPECT_LT(result.series[2].read_latencies.get_count(), 5U);
  EXPECT_NEAR(result.series[3].read_latencies.get_count(), 5000, 500);
}

TEST(RateChange, RejectsMalformedValuesAndTimesThatDoNotIncrease) {
  for (const char* text :
       {"", "30s", "30s:", ":5", "0s:5", "30s:0", "30s:nan", "30s:1e8", "1s:2:3"}) {
    EXPECT_FALSE(parse_rate_changes({text})) << text;
  }
  EXPECT_FALSE(parse_rate_changes({"2s:5", "2s:6"}));
}

TEST_F(PhaseTest, OpenLoopCountsAnArrivalThatExpiresUnsentAsAMiss) {
  const IntervalResult total = run_with_stall(make_timed_phase(10'000, 200ms));
  EXPECT_NEAR(total.error_count, 8000, 600);
  EXPECT_EQ(total.read_latencies.get_quantile(0.9), kMissLatency);
}

TEST_F(PhaseTest, ClosedLoopSendsUpToItsConcurrencyBetweenStartAndEnd) {
  TimedPhase phase = make_timed_phase(std::nullopt);
  EXPECT_FALSE(phase.take_operation(kStartTime - 1s, 0));
  EXPECT_TRUE(phase.get_wakeup_time() == kStartTime);
  EXPECT_TRUE(phase.take_operation(kStartTime, 3));
  EXPECT_FALSE(phase.take_operation(kStartTime, 4));
  EXPECT_FALSE(phase.take_operation(end_time, 0));
  EXPECT_FALSE(phase.get_wakeup_time());
}

TEST_F(PhaseTest, FastRefusalIsAMissAndNotThroughput) {
  TimedPhase phase = make_timed_phase(std::nullopt);
  phase.handle_completion({.operation = *phase.take_operation(kStartTime, 0),
                           .reply = unavailable,
                           .end_time = kStartTime + 1ms});
  EXPECT_EQ(result.series[0].completed_count, 0U);
  EXPECT_EQ(result.series[0].read_latencies.max_latency, kMissLatency);
  EXPECT_EQ(result.error_counts["unavailable"], 1U);
}

TEST_F(PhaseTest, ScanRepeatsAFailedKeyUntilItsRetryTimeout) {
  ScanPhase phase(generator, OperationKind::Get, {{KeyClass::Preloaded, 1, 6, 2}}, 1, 10s);
  const auto complete_next = [&](const Reply& reply, Duration offset) {
    const Operation operation = phase.take_operation(kStartTime, 0).value();
    phase.handle_completion(
        {.operation = operation, .reply = reply, .end_time = kStartTime + offset});
    return operation.key;
  };
  EXPECT_EQ(complete_next(unavailable, 0s), "test/object-1");
  EXPECT_EQ(complete_next(Object(), 9s), "test/object-1");
  EXPECT_EQ(complete_next(unavailable, 20s), "test/object-3");
  EXPECT_EQ(complete_next(unavailable, 30s), "test/object-3");
  EXPECT_FALSE(phase.take_operation(kStartTime, 0));
  EXPECT_TRUE(has_error_code(phase.get_result(), ErrorCode::Unavailable));
}

}  // namespace
}  // namespace reckon::bench
