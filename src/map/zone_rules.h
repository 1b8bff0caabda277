#pragma once

// The rules for zone labels and zone pools. They keep each rack in one zone, and every node in a
// zone while a pool spans zones.

#include "map/map_editor.h"

namespace reckon {

// Returns the zone of `node`: its own label, or else that of its rack. Empty below feature level 5.
// Fails with InvalidArgument if it is empty although a pool spans zones.
Result<std::string> resolve_node_zone(const MapEditor& map, const NodeInfo& node);

// Fails with InvalidArgument, naming the remedy, if `map` accepts no pool with FailureDomain::Zone.
Result<void> check_accepts_zone_pool(const MapEditor& map);

// Starts the conversion of `pool` to `domain`, or reverses the one from it, and raises the minimum
// client level of `map`. The caller stores `pool`. Fails with InvalidArgument, naming the remedy.
Result<void> change_failure_domain(MapEditor& map, PoolInfo& pool, FailureDomain domain);

// Returns Zone if `map` accepts a zone pool and its nodes that are in have `replica_count` zones.
FailureDomain select_default_failure_domain(const MapEditor& map, uint32_t replica_count);

}  // namespace reckon
