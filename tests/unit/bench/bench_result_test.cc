#include <gtest/gtest.h>

#include "bench/bench_report.h"

namespace reckon::bench {
namespace {

// Returns a run that has, in each second, 1,000 reads with one of `latencies`.
BenchResult make_result(Duration start_time, const std::vector<Duration>& latencies) {
  BenchResult result{.start_time = WallTime(start_time),
                     .duration = 1s * latencies.size(),
                     .counters = {.client_count = 10, .map_update_bytes = 600}};
  for (const Duration latency : latencies) {
    IntervalResult& second = result.series.emplace_back();
    for (; second.completed_count < 1000; ++second.completed_count) {
      second.read_latencies.record_latency(latency);
    }
  }
  return decode_result(encode_result(result)).value();
}

TEST(LatencyHistogram, QuantileNeverUnderstatesAndIsWithinItsResolution) {
  for (Duration latency = 1ns; latency < 1h; latency += latency / 50 + 1ns) {
    LatencyHistogram histogram;
    histogram.record_latency(latency);
    histogram.record_latency(2h);
    ASSERT_GE(histogram.get_quantile(0.5), latency);
    ASSERT_LE(histogram.get_quantile(0.5), latency + std::max<Duration>(latency / 64, 1us));
    ASSERT_EQ(histogram.get_quantile(0.51), 2h);
  }
}

TEST(BenchResult, MergeAlignsRunsAndCombinesTheirDistributions) {
  const BenchResult total =
      merge_results({make_result(101s, {80ms, 1ms}), make_result(100s, {1ms, 1ms, 1ms})}).value();
  const auto report = build_report(total, {.start = 2s});
  EXPECT_EQ(report["duration_s"], 3);
  EXPECT_EQ(report["map_bytes_per_client_per_s"], 20);
  EXPECT_EQ(report["series"][0]["ops_per_s"], 1000);
  EXPECT_EQ(report["series"][1]["ops_per_s"], 2000);
  EXPECT_LT(report["read"]["p50_ms"], 1.02);
  EXPECT_EQ(report["read"]["p99_ms"], 80);
  EXPECT_EQ(report["meets_steady_slo"], false);
  EXPECT_EQ(report["meets_flapping_slo"], true);
  EXPECT_EQ(report["window"]["longest_stall_ms"], 1);
  EXPECT_EQ(report["window"]["meets_steady_slo"], true);
}

TEST(BenchResult, MergeRoundsStartTimesToTheNearestSecond) {
  for (const auto& [offset, second_count] : {std::pair(1ms, 2), {400ms, 2}, {900ms, 3}}) {
    const BenchResult total =
        merge_results({make_result(100s, {1ms, 1ms}), make_result(100s + offset, {1ms, 1ms})})
            .value();
    ASSERT_TRUE(total.is_valid()) << offset.count();
    const auto report = build_report(total, {});
    EXPECT_EQ(report["duration_s"], second_count);
    EXPECT_EQ(report["series"].size(), second_count);
    EXPECT_EQ(report["operation_count"], 4000);
  }
}

TEST(BenchResult, WindowWithoutOperationsMeetsNoSlo) {
  EXPECT_EQ(build_report(make_result(0s, {1ms}), {.start = 5s})["window"]["meets_flapping_slo"],
            false);
}

TEST(BenchResult, RefusesDisjointRunsAndInconsistentFiles) {
  EXPECT_FALSE(merge_results({make_result(100s, {1ms}), make_result(200s, {1ms})}));
  EXPECT_FALSE(decode_result("{}"));
  EXPECT_FALSE(decode_result(encode_result({.duration = 5s})));
}

}  // namespace
}  // namespace reckon::bench
