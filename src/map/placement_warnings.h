#pragma once

#include "map/cluster_map.h"

namespace reckon {

// Describes the pools whose failure domain is the rack, but which place several replicas in one
// rack because too few racks have a node with `eligibility`.
std::vector<std::string> list_placement_warnings(const ClusterMap& map, Eligibility eligibility);

}  // namespace reckon
