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
  const auto pool =
      std::ranges::find(settings.pools, FailureDomain::Zone, &PoolInfo::failure_domain);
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

FailureDomain select_default_failure_domain(const MapEditor& map, uint32_t replica_count) {
  std::set<std::string_view> zones;
  for (const NodeInfo* const node : map.list_nodes()) {
    if (node->weight > 0 && map.get_liveness(node->id).is_in) zones.insert(node->zone);
  }
  return zones.size() >= replica_count && check_accepts_zone_pool(map) ? FailureDomain::Zone
                                                                       : FailureDomain::Rack;
}

}  // namespace reckon
