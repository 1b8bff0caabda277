#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include "map/map_editor.h"
#include "map/synthetic_map.h"

namespace reckon {

inline constexpr PoolId kDefaultPool{1};

// Returns a value below `limit`. Like the other generators, it must run in a RapidCheck property.
uint32_t generate_index(size_t limit);

// Returns the first map of a cluster with shared hosts, uneven racks and very different weights.
MapPointer generate_map(uint32_t max_node_count);

// Returns a delta with a few changes of any kind.
MapDelta generate_delta(const MapPointer& base);

// Returns the nodes of positive weight that are in, best first for `seed`, by scoring each.
std::vector<const NodeInfo*> rank_every_node(const ClusterMap& map, PgId seed);

bool are_maps_equal(const ClusterMap& left, const ClusterMap& right);

}  // namespace reckon
