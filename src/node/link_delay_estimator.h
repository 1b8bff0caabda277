#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "protocol/latency_limit.h"

namespace reckon {

// Estimates the queue on a node's network path from the round-trip times of its heartbeats. Pure.
//
// A queue delays every packet. Loss and pauses delay only some, and a broken link gives no sample,
// so none of those raises the minimum of the recent samples. See journal/server-congestion.md.
class LinkDelayEstimator {
 public:
  static constexpr size_t kSampleCount = 8;
  // A delay that lasts for one to two of these periods is the path's own, and no longer a queue.
  static constexpr Duration kBasePeriod = 1min;

  void record_round_trip(Duration round_trip_time, MonotonicTime now) {
    if (samples_.size() == kSampleCount) samples_.pop_front();
    samples_.push_back(round_trip_time);
    if (now >= period_end_time_) {
      period_end_time_ = now + kBasePeriod;
      previous_minimum_ = std::exchange(current_minimum_, Duration::max());
    }
    current_minimum_ = std::min(current_minimum_, round_trip_time);
    // The path through a follower is up to twice as long as that to the leader.
    const Duration base_time = 2 * std::min(previous_minimum_, current_minimum_);
    queue_delay_ = std::max<Duration>(std::ranges::min(samples_) - base_time, 0s);
    expiry_time_ = now + kSlowLatencyFactor * queue_delay_;
  }

  // Returns 0 after a longer silence than the last estimate explains.
  Duration get_queue_delay(MonotonicTime now) const {
    return now < expiry_time_ ? queue_delay_ : 0s;
  }

 private:
  // Oldest first.
  std::deque<Duration> samples_;
  MonotonicTime period_end_time_ = MonotonicTime::min();
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Duration queue_delay_{};
  MonotonicTime expiry_time_ = MonotonicTime::min();
};

}  // namespace reckon
