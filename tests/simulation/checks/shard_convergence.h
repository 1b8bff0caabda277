#pragma once

// Predicates on the shards of all processes. Each error says what is still missing.

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Holds if every slot of `pg` is verified on a running store that has the shard of each locator,
// or if its pool is not coded. Requires check_pg_replication().
Result<void> check_pg_shards(SimulatedCluster& cluster, PgId pg);

// Holds if the cluster has converged, every record that is large enough is coded, every slot is
// verified on its target, and the stores have exactly the shards of the locators, none corrupt.
Result<void> check_shard_convergence(SimulatedCluster& cluster);

}  // namespace reckon::simulation
