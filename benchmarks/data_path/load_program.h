#pragma once

// The command line and the report that measurement.py expects of a load generator. Both are a
// subset of those of `reckon bench`.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "bench/latency_histogram.h"

namespace reckon {

struct LoadOptions {
  std::string workload;
  std::string prefix;
  uint64_t object_count = 0;
  size_t size_bytes = 0;
  size_t concurrency = 1;
  bool skips_preload = false;
  double start_time_unix_s = 0;
  double window_start_s = 0;
  double duration_s = 0;
};

inline void add_load_options(CLI::App& app, LoadOptions& options) {
  const CLI::AsNumberWithUnit as_seconds(std::map<std::string, double>{{"s", 1}});
  app.add_option("--workload", options.workload)->required()->check(CLI::IsMember({"get", "put"}));
  app.add_option("--prefix", options.prefix)->required();
  app.add_option("--objects", options.object_count)->required();
  app.add_option("--size", options.size_bytes)->required();
  app.add_option("--concurrency", options.concurrency)->check(CLI::PositiveNumber);
  app.add_flag("--skip-preload", options.skips_preload);
  app.add_option("--start-time", options.start_time_unix_s);
  app.add_option("--window-start", options.window_start_s)->transform(as_seconds);
  app.add_option("--duration", options.duration_s)->transform(as_seconds);
  app.add_flag("--json")->description("The report is always JSON");
}

// `latencies` covers the window. There are no errors to count, because the first ends the process.
inline void print_report(const LoadOptions& options, const bench::LatencyHistogram& latencies) {
  const nlohmann::json window = {
      {"ops_per_s", latencies.get_count() / (options.duration_s - options.window_start_s)},
      {"error_count", 0},
      {"p999_ms", latencies.get_quantile(0.999) / 1.0ms},
      {options.workload == "put" ? "write" : "read",
       {{"p50_ms", latencies.get_quantile(0.5) / 1.0ms},
        {"p99_ms", latencies.get_quantile(0.99) / 1.0ms}}}};
  fmt::print("{}\n", nlohmann::json{{"window", window}}.dump());
}

}  // namespace reckon
