#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon::net {

// Decides whether an idle event loop polls before it sleeps. Waking a thread on another core costs
// about as much as polling for kMaxSpinDuration, so polling pays only while nearly every wait is
// shorter than that. See journal/data-path.md and journal/packets-and-wakeups.md.
class SpinPolicy {
 public:
  static constexpr Duration kMaxSpinDuration = 250us;

  bool should_spin() const { return is_enabled_ && score_ > kMinSpinScore; }
  void disable_spinning() { is_enabled_ = false; }

  // Call after each wait, whether it polled or slept.
  void record_wait(Duration duration) {
    score_ = std::clamp(score_ + (duration <= kMaxSpinDuration ? 1 : -kPenalty), 0, kMaxScore);
  }

  // Call while a large frame is in transfer. It takes far longer than a wakeup, so polling would
  // gain little, and would use as much CPU time as the transfer.
  void record_large_frame() { score_ = std::max(score_ - kPenalty, 0); }

 private:
  // The score rises while fewer than one wait in 17 is long.
  static constexpr int kPenalty = 16;
  static constexpr int kMinSpinScore = 2 * kPenalty;
  static constexpr int kMaxScore = 4 * kPenalty;

  bool is_enabled_ = true;
  int score_ = 0;
};

}  // namespace reckon::net
