#pragma once

#include "map/cluster_map.h"

namespace reckon {

// Describes the pools that place several replicas in one rack or zone, although that is their
// failure domain, because too few have a node with `eligibility`.
std::vector<std::string> list_placement_warnings(const ClusterMap& map, Eligibility eligibility);

}  // namespace reckon
