#include "map/zone_rules.h"

#include "map/feature_level.h"

namespace reckon {

Result<std::string> resolve_node_zone(const MapEditor& map, const NodeInfo& node) {
  const MapSettings& settings = map.get_settings();
  if (settings.feature_level < kRelease05FeatureLevel) return {};
  if (!node.zone.empty()) return node.zone;
  for (const NodeInfo* const other : map.list_nodes()) {
    if (other->rack == node.rack && !other->zone.empty()) return other->zone;
  }
  const auto pool = std::ranges::find_if(settings.pools, &PoolInfo::uses_zones);
  if (pool == settings.pools.end()) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "node {} is the first of rack {:?} and names no zone, but pool {:?} spans "
                    "zones; start it with --zone",
                    node.id, node.rack, pool->name);
}

Result<void> check_accepts_zone_pool(const MapEditor& map) {
  RECKON_RETURN_IF_ERROR(map.check_can_require_client_level(kRelease05FeatureLevel, "a zone pool"));
  for (const NodeInfo* const node : map.list_nodes()) {
    if (!node->zone.empty()) continue;
    return make_error(ErrorCode::InvalidArgument,
                      "a zone pool needs a zone for every rack, but rack {:?} has none; restart "
                      "one of its nodes, such as node {}, with --zone, or remove them",
                      node->rack, node->id);
  }
  return {};
}

Result<void> change_failure_domain(MapEditor& map, PoolInfo& pool, FailureDomain domain) {
  if (domain == pool.failure_domain) return {};
  if (pool.coding) {
    return make_error(ErrorCode::InvalidArgument,
                      "pool {:?} is erasure-coded, so its failure domain cannot change", pool.name);
  }
  if (pool.conversion && pool.conversion->former_domain != domain) {
    return make_error(
        ErrorCode::InvalidArgument,
        "pool {:?} is being converted from failure domain {} to {}; wait for that, or "
        "reverse it",
        pool.name, format_failure_domain(pool.conversion->former_domain),
        format_failure_domain(pool.failure_domain));
  }
  if (domain == FailureDomain::Zone) RECKON_RETURN_IF_ERROR(check_accepts_zone_pool(map));
  RECKON_RETURN_IF_ERROR(
      map.check_can_require_client_level(kRelease05FeatureLevel, "a change of the failure domain"));
  RECKON_RETURN_IF_ERROR(map.raise_min_client_level(kRelease05FeatureLevel));
  const auto former_slices =
      static_cast<uint16_t>(pool.conversion ? pool.conversion->pending_slices : 0);
  pool.conversion = {std::exchange(pool.failure_domain, domain),
                     static_cast<uint16_t>(~former_slices)};
  return {};
}

FailureDomain select_default_failure_domain(const MapEditor& map, uint32_t replica_count) {
  std::set<std::string_view> zones;
  for (const NodeInfo* const node : map.list_nodes()) {
    if (node->weight > 0 && map.get_liveness(node->id).is_in) zones.insert(node->zone);
  }
  return zones.size() >= replica_count && check_accepts_zone_pool(map) ? FailureDomain::Zone
                                                                       : FailureDomain::Rack;
}

}  // namespace reckon
