#pragma once

#include <deque>

#include "bench/bench_result.h"
#include "bench/operation_generator.h"
#include "bench/phase.h"
#include "bench/rate_change.h"

namespace reckon::bench {

// A failure or a wrong reply counts with at least this latency, so that it misses every SLO.
inline constexpr Duration kMissLatency = 10s;

// One worker's share of the load.
struct LoadSchedule {
  MonotonicTime start_time;
  // Another thread may lower it to the present time.
  const std::atomic<MonotonicTime>& end_time;
  // Set for an open loop.
  std::optional<double> ops_per_s;
  // In an open loop, arrivals above this limit wait. They keep their scheduled time, and fail after
  // waiting for `timeout`.
  size_t max_in_flight_count;
  Duration timeout;
  // Of an open loop, in order.
  std::deque<RateChange> rate_changes;
};

// Generates the workload and records its statistics.
class TimedPhase final : public Phase {
 public:
  TimedPhase(OperationGenerator& generator, LoadSchedule schedule, BenchResult& result);

  std::optional<Operation> take_operation(MonotonicTime now, size_t in_flight_count) override;
  std::optional<MonotonicTime> get_wakeup_time() const override;
  void handle_completion(const Completion& completion) override;

 private:
  void advance_arrival_time();
  void drop_expired_arrivals(MonotonicTime now);
  IntervalResult& get_second(MonotonicTime time);

  OperationGenerator& generator_;
  LoadSchedule schedule_;
  BenchResult& result_;
  RandomGenerator random_;
  // The scheduled time of the next operation.
  MonotonicTime arrival_time_;
  bool is_saturated_ = false;
};

}  // namespace reckon::bench
