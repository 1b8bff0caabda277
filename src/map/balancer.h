#pragma once

#include <map>

#include "map/cluster_map.h"

namespace reckon {

// A node's load is the number of target sets that contain it, over all pools but the small
// autoscaled ones, divided by its share by weight. 1.0 is a perfect balance.
struct BalancePlan {
  // The new NodeInfo::correction of each node for which it changes.
  std::map<NodeId, uint32_t> corrections;
  double max_load_before = 0;
  double max_load_after = 0;
};

// Returns the load of the fullest node.
double compute_max_load(const ClusterMap& map);

// Fits one correction per node, and accepts the imbalance between unequal zones. Places every pg up
// to 60 times (under 1 s for 32,768 pgs) and uses floating point, so run it in the CLI and send the
// monitors its result.
BalancePlan plan_balance(const MapPointer& map);

// Returns the successor of `map` with the `corrections` of a plan for it.
MapPointer apply_corrections(const MapPointer& map, const std::map<NodeId, uint32_t>& corrections);

}  // namespace reckon
