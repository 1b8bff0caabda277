#pragma once

#include "protocol/monitor_messages.h"

namespace reckon {

// The leader acknowledges a change of keys or buckets this long after it has committed it.
inline constexpr Duration kPropagationDelay = 400ms;

// Returns whether a copy that the leader confirmed in reply to a request of `confirmation_time` has
// every change that was acknowledged before `time`. Only such a copy can justify a denial.
constexpr bool has_acknowledged_changes(MonotonicTime confirmation_time, MonotonicTime time) {
  return add_drift_margin(time - confirmation_time) < kPropagationDelay;
}

}  // namespace reckon
