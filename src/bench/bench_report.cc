#include "bench/bench_report.h"

namespace reckon::bench {
namespace {

using Json = nlohmann::ordered_json;

struct Slo {
  Duration read_p99;
  Duration write_p99;
  Duration all_p999;
};

constexpr Slo kSteadySlo{50ms, 100ms, 500ms};
constexpr Slo kFlappingSlo{100ms, 500ms, 2s};

// Keeps three decimal places. The result is 0 if `denominator` is.
double divide_rounded(double numerator, double denominator) {
  return denominator == 0 ? 0 : std::round(numerator / denominator * 1000) / 1000;
}

double get_milliseconds(Duration duration) { return divide_rounded(duration.count(), 1e6); }
double get_seconds(Duration duration) { return divide_rounded(duration.count(), 1e9); }

Json describe_latencies(const LatencyHistogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50_ms", get_milliseconds(histogram.get_quantile(0.5))},
          {"p99_ms", get_milliseconds(histogram.get_quantile(0.99))},
          {"p999_ms", get_milliseconds(histogram.get_quantile(0.999))},
          {"max_ms", get_milliseconds(histogram.max_latency)}};
}

Json describe_interval(const IntervalResult& interval, Duration duration) {
  LatencyHistogram all_latencies = interval.read_latencies;
  all_latencies.merge_from(interval.write_latencies);
  const auto meets_slo = [&](const Slo& slo) {
    return all_latencies.get_count() > 0 &&
           interval.read_latencies.get_quantile(0.99) <= slo.read_p99 &&
           interval.write_latencies.get_quantile(0.99) <= slo.write_p99 &&
           all_latencies.get_quantile(0.999) <= slo.all_p999;
  };
  return {{"duration_s", get_seconds(duration)},
          {"ops_per_s", divide_rounded(interval.completed_count, duration / 1.0s)},
          {"mib_per_s", divide_rounded(interval.transferred_bytes, duration / 1.0s * kMiB)},
          {"operation_count", all_latencies.get_count()},
          {"error_count", interval.error_count},
          {"read", describe_latencies(interval.read_latencies)},
          {"write", describe_latencies(interval.write_latencies)},
          {"p999_ms", get_milliseconds(all_latencies.get_quantile(0.999))},
          {"longest_stall_ms", get_milliseconds(all_latencies.max_latency)},
          {"meets_steady_slo", meets_slo(kSteadySlo)},
          {"meets_flapping_slo", meets_slo(kFlappingSlo)}};
}

Json describe_window(const BenchResult& result, ReportWindow window) {
  const Duration start = std::chrono::floor<std::chrono::seconds>(window.start);
  const Duration end = window.end == 0s
                           ? result.duration
                           : std::min<Duration>(std::chrono::ceil<std::chrono::seconds>(window.end),
                                                result.duration);
  IntervalResult interval;
  for (Duration offset = start; offset < end; offset += 1s) {
    interval.merge_from(result.series[offset / 1s]);
  }
  return describe_interval(interval, std::max<Duration>(end - start, 0s));
}

Json describe_series(const BenchResult& result) {
  Json series = Json::array();
  uint64_t epoch = result.first_epoch;
  for (Duration offset = 0s; offset < result.duration; offset += 1s) {
    epoch = std::max(epoch, result.series[offset / 1s].max_epoch);
    Json& second = series.emplace_back(Json{{"second", offset / 1s}, {"epoch", epoch}});
    second.update(describe_window(result, {offset, offset + 1s}));
  }
  return series;
}

}  // namespace

Json build_report(const BenchResult& result, ReportWindow window) {
  const BenchCounters& counters = result.counters;
  Json report = describe_window(result, {});
  report.update({
      {"wrong_count", counters.wrong_count},
      {"errors", result.error_counts},
      {"client_count", counters.client_count},
      {"exited_client_count", counters.exited_client_count},
      {"connection_count", counters.connection_count},
      {"handshake_count", counters.handshake_count},
      {"resumption_count", counters.resumption_count},
      {"epoch_count", result.last_epoch - result.first_epoch},
      {"map_bytes_per_client_per_s",
       divide_rounded(counters.map_update_bytes, result.duration / 1.0s * counters.client_count)},
      {"full_map_fetch_count", counters.full_map_fetch_count},
      {"monitor_request_count", counters.monitor_request_count},
      {"send_count", counters.send_count},
      {"retry_count", counters.retry_count},
      {"hedge_count", counters.hedge_count},
      {"rejection_count", counters.rejection_count},
      {"final_read_count", counters.final_read_count},
      {"bench_cpu_us_per_op", divide_rounded(counters.cpu_ns / 1e3, report["operation_count"])},
      {"startup_s", get_seconds(result.startup_duration)},
      {"start_time_unix_s", get_seconds(result.start_time.time_since_epoch())},
  });
  if (window.start > 0s || window.end > 0s) report["window"] = describe_window(result, window);
  report["series"] = describe_series(result);
  return report;
}

}  // namespace reckon::bench
