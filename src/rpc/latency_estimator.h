#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon {

// Derives from recent latencies how long a reply may take before it is overdue: their moving mean
// plus four mean deviations, as in TCP.
class LatencyEstimator {
 public:
  // A latency counts as at most `max_sample_factor` times the timeout, so that one stalled peer has
  // little effect.
  explicit LatencyEstimator(Duration min_timeout, int max_sample_factor = 2)
      : min_timeout_(min_timeout), max_sample_factor_(max_sample_factor) {}

  Duration get_mean() const { return mean_; }
  Duration get_timeout() const { return std::max(min_timeout_, mean_ + 4 * deviation_); }

  void record_latency(Duration latency) {
    const Duration error = std::min(latency, max_sample_factor_ * get_timeout()) - mean_;
    mean_ += error / 8;
    deviation_ += (std::chrono::abs(error) - deviation_) / 4;
  }

 private:
  const Duration min_timeout_;
  const int max_sample_factor_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace reckon
