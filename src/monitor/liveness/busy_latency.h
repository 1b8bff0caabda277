#pragma once

// The signal by which the leader paces the changes that it can postpone: splits and joins. See
// journal/autoscaling.md.

#include <optional>

#include "common/units.h"

namespace reckon {

class ClusterMap;
class FailureDetector;

// Fewer nodes cannot saturate a disk or link that they share, once each has paced its own copies.
inline constexpr size_t kMinPacedNodeCount = 32;

// Returns the median time of an append on the nodes that have client traffic. Returns nothing if no
// node has any, or if `map` has fewer than kMinPacedNodeCount nodes.
std::optional<Duration> measure_busy_node_latency(const ClusterMap& map,
                                                  const FailureDetector& detector);

// Returns the highest latency that is not late, if `baseline` is the latency without the changes.
Duration compute_max_latency(Duration baseline);

// Returns the baseline that follows `elapsed` without paced work. A latency that persists then has
// another cause, such as a higher client load.
Duration raise_baseline(Duration baseline, Duration elapsed);

}  // namespace reckon
