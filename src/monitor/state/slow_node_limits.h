#pragma once

// Placement skips a slow node as it skips one that is down. These rules keep that from costing a
// pool a replica, a failure domain or most of its capacity. Pure.

#include "protocol/cluster_status.h"

namespace reckon {

using SlowReasons = std::map<NodeId, SlowReason>;

// Returns whether the pools of `map` can do without `nodes`, whatever the slow flags of `map` are.
// Each must keep as many members per pg, and each zone of `nodes` half of its weight. If any of
// `nodes` has SlowReason::CpuStalls, each must also keep as many racks per pg, and half of its
// capacity for writes.
bool can_avoid_nodes(const ClusterMap& map, const SlowReasons& nodes);

// Returns those of `nodes` that must return for can_avoid_nodes() to hold for the others. Nodes
// with SlowReason::CpuStalls return first.
std::vector<NodeId> select_required_nodes(const ClusterMap& map, const SlowReasons& nodes);

}  // namespace reckon
