#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "map/placement.h"

namespace reckon {

class RoutingMap;

// Assigns each pg of a pool to one of its targets, such that a listing asks few nodes.
struct ListPlan {
  // The ascending pg indexes of each node.
  std::map<NodeId, std::vector<uint32_t>> pgs_by_node;
  // The same for the pgs with no target that is up.
  std::vector<uint32_t> unassigned_pg_indexes;
  // By pg ordinal, the selector for which RoutingMap::get_read_order() starts with that node.
  std::vector<uint8_t> selectors;
};

// Omits whole zones and racks first, because no pg has all of its replicas in fewer of them than
// the replica count. Nodes in `preferred_zone` are omitted last. `seed` decides among the others,
// so that clients load different nodes.
ListPlan plan_listing(const RoutingMap& map, const PoolInfo& pool, std::string_view preferred_zone,
                      uint64_t seed);

}  // namespace reckon
