#pragma once

#include <absl/container/inlined_vector.h>

#include "map/cluster_map.h"
#include "map/pg_layout.h"

namespace reckon {

// Primary first. Shorter than the pool's replica count if too few hosts are up.
using ReplicaSet = absl::InlinedVector<NodeId, kMaxReplicaCount>;

uint64_t hash_object_name(std::string_view name);

// Requires that the pool of `pg` is in `map`.
inline uint32_t get_replica_count(const ClusterMap& map, PgId pg) {
  return get_replica_count(*map.find_pool(pg.pool), pg);
}

// Returns the best nodes that are up and in: in distinct zones, then racks, then hosts, starting at
// the pool's failure domain. Empty if `pg` is not in `map`. See also get_depleted_zones().
ReplicaSet compute_replica_set(const ClusterMap& map, PgId pg);

// Returns the replica set that `pg` would have if every node that is in were up. A member outside
// this set is a substitute.
ReplicaSet compute_target_set(const ClusterMap& map, PgId pg);

}  // namespace reckon
