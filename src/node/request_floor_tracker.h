#pragma once

#include <deque>
#include <utility>

#include "protocol/object.h"
#include "runtime/scheduler.h"

namespace reckon {

// Computes the request floor: the cluster time that this node had kRequestLifetime earlier,
// counting only the time in which it ran. A step of any clock therefore removes no request row
// early, and the requests of clients that have not learned of the step can still be executed at
// most once.
class RequestFloorTracker {
 public:
  // Returns the floor, which is 0 until the process has run for kRequestLifetime. Call it several
  // times in each kMaxSampleInterval.
  ClusterTime advance_floor(MonotonicTime time, ClusterTime cluster_time) {
    const Duration interval = time - std::exchange(last_time_, time);
    if (!samples_.empty()) run_time_ += std::min(interval, kMaxSampleInterval);
    if (samples_.empty() || samples_.back().cluster_time < cluster_time) {
      samples_.push_back({run_time_, cluster_time});
    }
    for (; !samples_.empty() && samples_.front().run_time + kRequestLifetime <= run_time_;
         samples_.pop_front()) {
      floor_ = samples_.front().cluster_time;
    }
    return floor_;
  }

 private:
  // A longer interval is a pause or a step of the monotonic clock.
  static constexpr Duration kMaxSampleInterval = 2s;

  struct Sample {
    Duration run_time{};
    ClusterTime cluster_time;
  };

  MonotonicTime last_time_;
  Duration run_time_{};
  std::deque<Sample> samples_;
  ClusterTime floor_;
};

}  // namespace reckon
