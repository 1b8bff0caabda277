#pragma once

#include <array>

#include "common/units.h"

namespace reckon {

// Counts the answered requests of one kind.
struct OperationStatistics {
  static constexpr std::array<Duration, 10> kLatencyBounds = {100us, 300us, 1ms,   3ms, 10ms,
                                                              50ms,  100ms, 500ms, 2s,  10s};

  // Element i counts the latencies above bound i - 1 and up to bound i. The last has no bound.
  std::array<uint64_t, kLatencyBounds.size() + 1> latency_counts{};
  Duration total_latency{};
  uint64_t data_bytes = 0;

  void record_latency(Duration latency) {
    size_t index = 0;
    while (index < kLatencyBounds.size() && latency > kLatencyBounds[index]) ++index;
    ++latency_counts[index];
    total_latency += latency;
  }
};

}  // namespace reckon
