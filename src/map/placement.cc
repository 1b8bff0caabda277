#include "map/placement.h"

#include <xxhash.h>

#include <algorithm>

namespace reckon {
namespace {

using Selection = absl::InlinedVector<const StrawNode*, kMaxReplicaCount>;

// Selects the best eligible nodes of one pool from a prefix of a pg's ranking.
struct ReplicaSelector {
  // Returns false if a longer prefix could give another `selection`.
  bool select_nodes(const Ranking& ranking, Selection& selection) const {
    if (pool.failure_domain == FailureDomain::Rack) {
      add_distinct_nodes(ranking, &StrawNode::rack_key, selection);
      if (selection.size() < std::min(pool.replica_count, map.get_rack_count(eligibility))) {
        return false;
      }
    }
    add_distinct_nodes(ranking, &StrawNode::host_key, selection);
    return selection.size() == pool.replica_count ||
           ranking.size() == map.get_straw_table().get_nodes().size();
  }

  void add_distinct_nodes(const Ranking& ranking, uint64_t StrawNode::* domain_key,
                          Selection& selection) const {
    for (const RankedNode& candidate : ranking) {
      if (selection.size() == pool.replica_count) return;
      const bool is_domain_used = std::ranges::any_of(selection, [&](const StrawNode* member) {
        return member->*domain_key == candidate.node->*domain_key;
      });
      if (!is_domain_used && map.is_eligible(candidate.node->id, eligibility)) {
        selection.push_back(candidate.node);
      }
    }
  }

  const ClusterMap& map;
  const PoolInfo& pool;
  Eligibility eligibility;
};

ReplicaSet place_pg(const ClusterMap& map, PgId pg, Eligibility eligibility) {
  const PoolInfo* pool = map.find_pool(pg.pool);
  if (pool == nullptr || !has_pg(*pool, pg) || pool->phase == PoolPhase::Fencing) {
    return {};
  }

  const ReplicaSelector selector{map, *pool, eligibility};
  Selection selection;
  for (int depth = 0;
       !selector.select_nodes(map.get_straw_table().rank_nodes(pg, depth), selection); ++depth) {
    selection.clear();
  }
  ReplicaSet replica_set;
  for (const StrawNode* node : selection) replica_set.push_back(node->id);
  return replica_set;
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
