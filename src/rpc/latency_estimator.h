#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon {

// Derives from recent latencies how long a reply may take before it is overdue: their moving mean
// plus four mean deviations, as in TCP.
class LatencyEstimator {
 public:
  explicit LatencyEstimator(Duration min_timeout) : min_timeout_(min_timeout) {}

  Duration get_timeout() const { return std::max(min_timeout_, mean_ + 4 * deviation_); }

  // `latency` counts as at most twice the timeout, so that one stalled peer has little effect.
  void record_latency(Duration latency) {
    const Duration error = std::min(latency, 2 * get_timeout()) - mean_;
    mean_ += error / 8;
    deviation_ += (std::chrono::abs(error) - deviation_) / 4;
  }

 private:
  const Duration min_timeout_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace reckon
