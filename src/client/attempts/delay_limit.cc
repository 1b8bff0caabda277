#include "client/attempts/delay_limit.h"

#include <algorithm>

namespace reckon {
namespace {

constexpr Duration kBaseLatencyPeriod = 10s;
// A long path shows as this many consecutive latencies within a sixteenth of the lowest so far.
constexpr int kConstantLatencyCount = 3;
constexpr int kConstantLatencyDivisor = 16;
constexpr int64_t kMaxSampleCount = 8;
// Bounds the effect of one sample on the mean, as a multiple of the target.
constexpr int kMaxDelayRatio = 4;

}  // namespace

void DelayLimit::update_base_latency(Duration latency, MonotonicTime time) {
  if (time >= period_end_time_) {
    min_latencies_ = {kMaxBaseLatency, min_latencies_[0]};
    period_end_time_ = time + kBaseLatencyPeriod;
  }
  min_latencies_[0] = std::min(min_latencies_[0], latency);
  const bool is_constant =
      latency <= kMaxConstantLatency &&
      std::chrono::abs(latency - lifetime_min_latency_) <= latency / kConstantLatencyDivisor;
  constant_latency_count_ =
      is_constant ? std::min(constant_latency_count_ + 1, kConstantLatencyCount) : 0;
  lifetime_min_latency_ = std::min(lifetime_min_latency_, latency);
  if (constant_latency_count_ == kConstantLatencyCount && latency > kMaxBaseLatency) {
    base_latency_ = lifetime_min_latency_;
  } else if (limit_ <= 1) {
    // A latency that persists at the lowest limit is not one that this client can reduce.
    base_latency_ = std::ranges::min(min_latencies_);
  } else {
    base_latency_ = std::min(base_latency_, latency);
  }
}

void DelayLimit::record_latency(Duration latency, size_t in_flight_count, Duration target_delay,
                                MonotonicTime time, double max_increase) {
  last_sample_time_ = time;
  update_base_latency(latency, time);
  const Duration delay = std::min(latency - base_latency_, kMaxDelayRatio * target_delay);
  const int64_t sample_count = std::max<int64_t>(in_flight_count, 1);
  queue_delay_ += (delay - queue_delay_) / std::min(sample_count, kMaxSampleCount);

  const auto used_limit = static_cast<double>(sample_count);
  if (queue_delay_ > target_delay) {
    const double decrease = (1 - 1.0 * target_delay / queue_delay_) / 2;
    limit_ = std::max(std::min(limit_, used_limit + 0.5) - decrease, 1.0);
  } else if (limit_ < kInitialLimit + 2 * used_limit) {
    limit_ += std::min(max_increase, queue_delay_ <= target_delay / 2 ? 1 : 0.5 / limit_);
  }
}

}  // namespace reckon
