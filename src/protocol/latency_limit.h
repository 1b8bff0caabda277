#pragma once

// The rule by which a node counts as slow, relative to the others.

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace reckon {

// The SLO for writes. No lower latency is slow.
inline constexpr Duration kMinSlowLatency = 100ms;
inline constexpr int kSlowLatencyFactor = 8;

// Returns the latency above which a node is slow, given the `median` over all nodes.
inline Duration get_latency_limit(Duration median) {
  return std::max(kMinSlowLatency, kSlowLatencyFactor * median);
}

// Returns the time that servers add to their timeouts while packets wait for `link_delay` in the
// network's queues. A call that opens its connection and loses a packet waits there several times.
inline Duration compute_timeout_extension(Duration link_delay) {
  return std::max<Duration>(kSlowLatencyFactor * (link_delay - kMinSlowLatency / 4), 0s);
}

// Returns 0 if `values` is empty. An outlier is in the upper half, so the lower median is a median
// of the other values.
template <typename Value>
Value compute_lower_median(std::vector<Value> values) {
  if (values.empty()) return {};
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace reckon
