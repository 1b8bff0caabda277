#include "map/placement.h"

#include <xxhash.h>

#include <algorithm>

#include "map/node_selector.h"

namespace reckon {
namespace {

using ReplicaSelector = NodeSelector<kMaxReplicaCount>;

// Returns the depleted zones whose best node that is in cannot serve.
ZoneIndexes list_skipped_zones(const ClusterMap& map, const Ranking& ranking) {
  ZoneIndexes skipped_zones;
  for (const uint32_t zone_index : map.get_depleted_zones()) {
    const auto best = std::ranges::find_if(ranking, [&](const RankedNode& candidate) {
      return candidate.node->zone_index == zone_index &&
             map.is_eligible(candidate.node->id, Eligibility::In);
    });
    if (best != ranking.end() && !map.is_eligible(best->node->id, Eligibility::UpAndIn)) {
      skipped_zones.push_back(zone_index);
    }
  }
  return skipped_zones;
}

bool select_distinct_zones(ReplicaSelector& selector, const ClusterMap& map, uint32_t replica_count,
                           Eligibility eligibility) {
  ZoneIndexes skipped_zones;
  if (eligibility == Eligibility::UpAndIn) {
    skipped_zones = list_skipped_zones(map, selector.get_ranking());
  }
  const uint32_t zone_count = map.get_zone_count(eligibility) - skipped_zones.size();
  return selector.run_pass({.max_per_zone = 1,
                            .node_count = std::min(replica_count, zone_count),
                            .skipped_zones = skipped_zones});
}

ReplicaSet place_pg(const ClusterMap& map, PgId pg, Eligibility eligibility) {
  const PoolInfo* pool = map.find_pool(pg.pool);
  if (pool == nullptr || !has_pg(*pool, pg) || pool->phase == PoolPhase::Fencing) return {};

  const uint32_t replica_count = get_replica_count(*pool, pg);
  const uint32_t rack_count = std::min(replica_count, map.get_rack_count(eligibility));
  const auto run_passes = [&, domain = get_failure_domain(*pool, pg)](ReplicaSelector& selector) {
    return (domain != FailureDomain::Zone ||
            select_distinct_zones(selector, map, replica_count, eligibility)) &&
           (domain == FailureDomain::Host ||
            selector.run_pass({.max_per_rack = 1, .node_count = rack_count})) &&
           selector.run_pass({.node_count = replica_count});
  };
  return ReplicaSelector::select_nodes(map, pg, eligibility, /*first_depth=*/0, run_passes);
}

}  // namespace

uint64_t hash_object_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

ReplicaSet compute_replica_set(const ClusterMap& map, PgId pg) {
  return place_pg(map, pg, Eligibility::UpAndIn);
}

ReplicaSet compute_target_set(const ClusterMap& map, PgId pg) {
  return place_pg(map, pg, Eligibility::In);
}

}  // namespace reckon
