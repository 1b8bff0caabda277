#pragma once

#include "map/cluster_map.h"

namespace reckon {

// Bounds the memory of a node and the peering that follows its failure.
inline constexpr uint64_t kMaxPgsPerNode = 40'000;

// Returns the expected number of pgs of `pools` on the busiest node of `map` that is in. Without
// such a node, the first one to join would get every pg.
uint64_t estimate_pgs_per_node(const ClusterMap& map, std::span<const PoolInfo> pools);

// Fails with NoSpace if `pools` exceed kMaxPgsPerNode once `new_pool` is added, or has replaced the
// one of its name.
Result<void> check_pg_limit(const ClusterMap& map, std::vector<PoolInfo> pools,
                            const PoolInfo& new_pool);

}  // namespace reckon
