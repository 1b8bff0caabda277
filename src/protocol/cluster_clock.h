#pragma once

#include "protocol/object.h"
#include "runtime/scheduler.h"

namespace reckon {

// One process's view of ClusterTime. It starts at 0 and never decreases.
class ClusterClock {
 public:
  explicit ClusterClock(const Scheduler& scheduler)
      : scheduler_(scheduler), origin_(scheduler.get_time()) {}

  ClusterTime get_time() const {
    return ClusterTime(std::chrono::floor<ClusterTime::duration>(scheduler_.get_time() - origin_));
  }

  // Has no effect unless `time` is later than get_time().
  void advance_time(ClusterTime time) {
    origin_ = std::min(origin_, scheduler_.get_time() - Duration(time.time_since_epoch()));
  }

 private:
  const Scheduler& scheduler_;
  MonotonicTime origin_;
};

}  // namespace reckon
