#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon {

// Follows the 99th percentile of read latency, within limits. On a network where many reads are
// slower than a fixed delay, their hedges would add load and leave no budget for a failed node.
class HedgeDelay {
 public:
  HedgeDelay(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  Duration get_delay() const { return delay_; }

  // The delay is stationary when one latency in 100 exceeds it.
  void record_latency(Duration latency) {
    delay_ =
        std::clamp(latency > delay_ ? delay_ + 99 * kStep : delay_ - kStep, min_delay_, max_delay_);
  }

 private:
  static constexpr Duration kStep = 1us;

  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace reckon
