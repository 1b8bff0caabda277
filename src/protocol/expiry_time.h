#pragma once

// The clock by which objects and uploads expire, from feature level 4 (docs/expiry.md). Only the
// monitor leader runs it. It may stand still or go back, but never steps forward.

#include "protocol/monitor_messages.h"

namespace reckon {

// Its values share ObjectInfo::write_time with the cluster times of earlier feature levels.
using ExpiryTime = ClusterTime;

// Later than any cluster time, so a version from an earlier level counts as written at the start.
inline constexpr ExpiryTime kExpiryClockStart{ExpiryTime::duration(1U << 31)};

// A value that the clock had at some time after `request_time`, which is by this node's clock.
struct ExpiryClockReading {
  ExpiryTime value = kExpiryClockStart;
  MonotonicTime request_time = MonotonicTime::min();

  // Returns the most that the clock can show at `time`, apart from rounding.
  ExpiryTime get_upper_bound(MonotonicTime time) const {
    return value + std::chrono::floor<ExpiryTime::duration>(add_drift_margin(time - request_time));
  }

  // Returns a lower bound of the age of a version that was written before `request_time`.
  std::chrono::seconds get_age(ExpiryTime write_time) const {
    return std::chrono::seconds(value.time_since_epoch()) -
           std::max(write_time, kExpiryClockStart).time_since_epoch();
  }
};

}  // namespace reckon
