#pragma once

#include <algorithm>
#include <array>

#include "common/units.h"

namespace reckon {

// A limit on the attempts in flight that steers their queue delay toward a target. The queue delay
// is the latency above the base latency, wherever it arises. Pure.
class DelayLimit {
 public:
  static constexpr double kInitialLimit = 8;

  bool has_room(size_t in_flight_count) const { return in_flight_count + 1 <= limit_; }
  // A moving mean.
  Duration get_queue_delay() const { return queue_delay_; }
  Duration get_base_latency() const { return base_latency_; }

  // Lowers the base latency. Clients that start during an overload see no queue-free reply from a
  // node, and would otherwise take most of the capacity.
  void record_round_trip(Duration latency) { base_latency_ = std::min(base_latency_, latency); }
  // `in_flight_count` includes the attempt that had `latency`. In each round trip the limit doubles
  // below half of `target_delay`, grows by one half below it, and shrinks by up to half above it.
  // `max_increase` bounds the growth for this one latency.
  void record_latency(Duration latency, size_t in_flight_count, Duration target_delay,
                      MonotonicTime time, double max_increase = 1);
  void restore_initial_limit() { limit_ = std::max(limit_, kInitialLimit); }
  // The same, if the last latency is older than kLimitLifetime.
  void expire_limit(MonotonicTime time) {
    if (last_sample_time_ < time - kLimitLifetime) restore_initial_limit();
  }

 private:
  // A latency that is always higher than this counts as a queue. The second limit applies while
  // the latency is constant, and exceeds the round-trip time of a satellite link.
  static constexpr Duration kMaxBaseLatency = 250ms;
  static constexpr Duration kMaxConstantLatency = 750ms;
  static constexpr Duration kLimitLifetime = 1s;

  void update_base_latency(Duration latency, MonotonicTime time);

  double limit_ = kInitialLimit;
  MonotonicTime last_sample_time_ = MonotonicTime::min();
  Duration queue_delay_{};
  Duration base_latency_ = kMaxBaseLatency;
  // The minimum latencies of the current period and of the previous one.
  std::array<Duration, 2> min_latencies_{kMaxBaseLatency, kMaxBaseLatency};
  Duration lifetime_min_latency_ = Duration::max();
  // The consecutive latencies that were close to `lifetime_min_latency_`.
  int constant_latency_count_ = 0;
  MonotonicTime period_end_time_ = MonotonicTime::min();
};

}  // namespace reckon
