#pragma once

#include "map/cluster_map.h"

namespace reckon {

// Describes the pools that place several replicas in one rack or zone, although that is their
// failure domain, because too few have a node with `eligibility`.
std::vector<std::string> list_placement_warnings(const ClusterMap& map, Eligibility eligibility);

// Describes the pools that have too few pgs to spread evenly over the nodes, and are not
// autoscaled. A pool with a quota is assumed to be small on purpose.
std::optional<std::string> describe_undersized_pools(const ClusterMap& map);

}  // namespace reckon
