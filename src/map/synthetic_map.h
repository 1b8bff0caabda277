#pragma once

// Maps of hypothetical clusters, for `reckon map simulate`, tests and microbenchmarks.

#include "map/map_delta.h"

namespace reckon {

struct SyntheticCluster {
  uint32_t node_count = 600;
  // Node i is in rack i % rack_count, on its own host. Positive.
  uint32_t rack_count = 15;
  uint32_t pg_count = 32768;
  uint32_t replica_count = 3;
  // Each node has a pseudorandom whole weight from 1 to this. Positive.
  uint32_t max_weight = 1;
  // Rack i is in zone i % zone_count, and the pool spans the zones. 0 means no zones.
  uint32_t zone_count = 0;
};

// Returns epoch 1 of `cluster`, with every node up and in, and one pool named "default".
Result<MapPointer> make_synthetic_map(const SyntheticCluster& cluster);

// Returns the successor of `map`, which has nodes 0 to n - 1 of `cluster`, with `count` more.
Result<MapPointer> add_synthetic_nodes(const MapPointer& map, const SyntheticCluster& cluster,
                                       uint32_t count);

// Returns the delta that stops every node of `rack` that is up, and restarts every other one.
MapDelta make_flap_delta(const MapPointer& base, std::string_view rack);

}  // namespace reckon
