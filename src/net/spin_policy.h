#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon::net {

// Decides whether an idle event loop polls before it sleeps. Waking a thread on another core costs
// about as much as polling for kMaxSpinDuration, so polling pays only while nearly every poll finds
// an event. Otherwise at most one wait in 64 polls. See journal/data-path.md.
class SpinPolicy {
 public:
  static constexpr Duration kMaxSpinDuration = 250us;

  // Call once for each wait. If it returns true, poll and then call record_spin().
  bool should_spin() {
    if (remaining_skip_count_ == 0) return true;
    --remaining_skip_count_;
    return false;
  }

  void record_spin(bool has_found_event) {
    if (has_found_event) {
      skip_count_ = std::max(skip_count_ - 1, 0);
    } else {
      remaining_skip_count_ = skip_count_;
      skip_count_ = std::min(2 * skip_count_ + 2, kMaxSkipCount);
    }
  }

 private:
  static constexpr int kMaxSkipCount = 63;

  // The number of waits that do not poll after the next poll that finds nothing.
  int skip_count_ = kMaxSkipCount;
  int remaining_skip_count_ = kMaxSkipCount;
};

}  // namespace reckon::net
