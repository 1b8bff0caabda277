#pragma once

// Predicates on the state of all processes. Each error says what is still missing.

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Holds if the R members of the pg's writable activation are running and durably hold its history.
Result<void> check_pg_replication(SimulatedCluster& cluster, PgId pg);

// Holds if every monitor votes, every node that is not lost is up at the latest epoch, every pg is
// active on its replica set with identical replicas, and no other store has a copy.
Result<void> check_convergence(SimulatedCluster& cluster);

// Holds if the stores have no upload marker, and exactly the chunks of their current large objects.
Result<void> check_chunk_collection(SimulatedCluster& cluster);

// Holds if every running node passes check_disk_integrity().
Result<void> check_all_disks(SimulatedCluster& cluster);

}  // namespace reckon::simulation
