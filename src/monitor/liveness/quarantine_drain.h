#pragma once

// A quarantine stays until the pgs of its node have all their copies, but may itself take the space
// for those. Such a node is out, and remains a holder, until other nodes have the copies.

#include "map/cluster_map.h"
#include "monitor/liveness/failure_detector.h"

namespace reckon {

// Returns whether `node`, which is up and which no operator has drained, should be out.
bool should_drain_for_quarantine(const ClusterMap& map, const FailureDetector& detector,
                                 const NodeInfo& node);

}  // namespace reckon
