#pragma once

#include <optional>

#include "protocol/object.h"
#include "runtime/scheduler.h"

namespace reckon {

// No storage node has an earlier time. A monitor of release 0.3 counts from 0 until it learns one.
inline bool is_known_time(ClusterTime time) { return time.time_since_epoch() >= kRequestLifetime; }

// One process's view of ClusterTime. It is 0 until it has learned a time, and never decreases.
class ClusterClock {
 public:
  explicit ClusterClock(const Scheduler& scheduler) : scheduler_(scheduler) {}

  ClusterTime get_time() const {
    if (!origin_) return {};
    return ClusterTime(std::chrono::floor<ClusterTime::duration>(scheduler_.get_time() - *origin_));
  }

  // Has no effect unless `time` is a known time, and later than get_time().
  void advance_time(ClusterTime time) {
    if (!is_known_time(time)) return;
    origin_ = std::min(origin_.value_or(MonotonicTime::max()),
                       scheduler_.get_time() - Duration(time.time_since_epoch()));
  }

 private:
  const Scheduler& scheduler_;
  std::optional<MonotonicTime> origin_;
};

}  // namespace reckon
