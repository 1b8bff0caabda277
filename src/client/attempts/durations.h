#pragma once

// The durations of a client's attempts. See journal/client-attempts.md.

#include <algorithm>

#include "common/units.h"

namespace reckon::durations {

// The bound of P9, from which the values up to kMonitorSeedTimeout follow.
inline constexpr Duration kServiceBound = 5s;

// A client without credit transmits once in this interval. The longest search for a path has five
// steps, and the servers need the other half of the bound.
inline constexpr Duration kStep = kServiceBound / 10;
// Replaces kStep after a poll or ping was answered without a queue delay.
inline constexpr Duration kShortStep = kStep / 5;
// Bounds each timeout and back-off while a fault explains the delays, since the latency estimates
// include its effects. No connection shows as stalled before TCP's minimum timeout of 200 ms.
inline constexpr Duration kFaultTimeout = kStep / 2;
// Bounds each timeout and back-off in congestion.
inline constexpr Duration kMaxTimeout = 2 * kStep;
// A silence of this length is no queue: a request is repeated, and monitors are asked if it is that
// of all nodes.
inline constexpr Duration kOutage = 4 * kStep;
// A monitor is polled at most once in this interval, unless it serves as a relay.
inline constexpr Duration kMonitorPollInterval = kServiceBound - kOutage;

// A starting client asks a second server for seeds after this long.
inline constexpr Duration kSeedTimeout = kStep / 10;
// It connects to a monitor that has not answered after this long, since UDP may be blocked.
inline constexpr Duration kMonitorSeedTimeout = 4 * kSeedTimeout;

// The first back-off.
inline constexpr Duration kMinRetryDelay = 4ms;
// The longest back-off while a failover is likely to be in progress.
inline constexpr Duration kFailoverRetryDelay = 80ms;
// The operations of a client share one poll in this interval.
inline constexpr Duration kMinPollInterval = kFailoverRetryDelay / 4;

// Returns the longest back-off of an operation that has waited for `age`.
constexpr Duration get_max_retry_delay(Duration age) {
  return std::clamp(age / 4, kFailoverRetryDelay, kMaxTimeout);
}

}  // namespace reckon::durations
