#pragma once

#include <map>

#include "bench/latency_histogram.h"
#include "common/result.h"

namespace reckon::bench {

// Statistics of one or more seconds of the timed phase.
struct IntervalResult {
  // Operations that were scheduled in the interval.
  LatencyHistogram read_latencies;
  LatencyHistogram write_latencies;
  uint64_t error_count = 0;
  // Correct replies that arrived in the interval, and their object data.
  uint64_t completed_count = 0;
  uint64_t transferred_bytes = 0;
  // The highest epoch of any client that received one of them.
  uint64_t max_epoch = 0;

  void merge_from(const IntervalResult& other);
};

// Every field is a sum over the workers.
struct BenchCounters {
  uint64_t client_count = 0;
  // In all phases.
  uint64_t wrong_count = 0;
  uint64_t final_read_count = 0;
  // At the end of the timed phase.
  uint64_t connection_count = 0;
  // The rest cover the timed phase.
  uint64_t cpu_ns = 0;
  uint64_t handshake_count = 0;
  uint64_t map_update_bytes = 0;
  uint64_t full_map_fetch_count = 0;
  uint64_t monitor_request_count = 0;
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;
  uint64_t rejection_count = 0;
  uint64_t exited_client_count = 0;
  uint64_t resumption_count = 0;
  uint64_t send_count = 0;

  BenchCounters& operator+=(const BenchCounters& other);
  BenchCounters& operator-=(const BenchCounters& other);
};

// The measurements of one worker, one process or several processes.
struct BenchResult {
  // The timed phase.
  WallTime start_time;
  Duration duration{};
  // The time until every client had a map.
  Duration startup_duration{};
  // The highest epoch of any client at the start and at the end of the timed phase.
  uint64_t first_epoch = 0;
  uint64_t last_epoch = 0;
  BenchCounters counters;
  // By error name.
  std::map<std::string, uint64_t> error_counts;
  // One element for each second from `start_time`.
  std::vector<IntervalResult> series;

  // Extends `series` if necessary.
  IntervalResult& get_second(size_t index);

  // Requires that `other` does not start earlier.
  void merge_from(const BenchResult& other);

  bool is_valid() const {
    return start_time >= WallTime() && duration >= 0s && duration <= 1s * series.size();
  }
};

// Aligns the series by start time, to the nearest second. Fails if a result starts after all the
// earlier ones have ended. `results` must not be empty.
Result<BenchResult> merge_results(std::vector<BenchResult> results);

// The format of `reckon bench --save`.
std::string encode_result(const BenchResult& result);
Result<BenchResult> decode_result(std::string_view encoded);

}  // namespace reckon::bench
