#pragma once

#include <atomic>

#include "common/units.h"

namespace reckon {

// Estimates how many event loops the recent throughput justifies: one, and another for each 10,000
// calls or 625 MiB a second. Thread-safe.
class LoopCountEstimator {
 public:
  using Clock = std::chrono::steady_clock;

  void record_call(size_t size_bytes, Clock::time_point time) {
    call_count_ += 1 + size_bytes / kBytesPerCall;
    Clock::time_point start_time = interval_start_time_;
    if (time - start_time >= kInterval &&
        interval_start_time_.compare_exchange_strong(start_time, time)) {
      loop_count_ = 1 + call_count_.exchange(0) / ((time - start_time) / kTimePerCall);
    }
  }

  size_t get_loop_count(Clock::time_point time) const {
    return time - interval_start_time_.load() < kMaxEstimateAge ? loop_count_.load() : 1;
  }

 private:
  static constexpr Duration kInterval = 20ms;
  static constexpr Duration kMaxEstimateAge = 100ms;
  static constexpr Duration kTimePerCall = 100us;
  static constexpr size_t kBytesPerCall = 64 * kKiB;

  std::atomic<Clock::time_point> interval_start_time_ = Clock::time_point();
  // Since `interval_start_time_`.
  std::atomic<size_t> call_count_ = 0;
  // From the previous interval.
  std::atomic<size_t> loop_count_ = 1;
};

}  // namespace reckon
