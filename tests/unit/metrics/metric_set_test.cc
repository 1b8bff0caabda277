#include "metrics/metric_set.h"

#include <gtest/gtest.h>

#include <array>

namespace reckon {
namespace {

TEST(MetricSet, GroupsSamplesByFamilyAndEscapesLabelValues) {
  MetricSet metrics;
  metrics.add_counter("a_total", "First.", 1, {{"pool", "quote\" slash\\ line\n"}, {"code", "x"}});
  metrics.add_gauge("b_bytes", "Second.", 123456789012345);
  metrics.add_counter("a_total", "First.", 0.5);
  EXPECT_EQ(metrics.format_text(), R"(# HELP a_total First.
# TYPE a_total counter
a_total{pool="quote\" slash\\ line\n",code="x"} 1
a_total 0.5
# HELP b_bytes Second.
# TYPE b_bytes gauge
b_bytes 123456789012345
)");
}

TEST(MetricSet, HistogramBucketsAreCumulative) {
  MetricSet metrics;
  metrics.add_duration_histogram("t", "Time.", std::array<Duration, 2>{250ms, 1s},
                                 std::array<uint64_t, 3>{1, 0, 2}, 4500ms, {{"op", "read"}});
  EXPECT_EQ(metrics.format_text(), R"(# HELP t Time.
# TYPE t histogram
t_bucket{op="read",le="0.25"} 1
t_bucket{op="read",le="1"} 1
t_bucket{op="read",le="+Inf"} 3
t_count{op="read"} 3
t_sum{op="read"} 4.5
)");
}

}  // namespace
}  // namespace reckon
