#pragma once

#include <map>

#include "map/cluster_map.h"

namespace reckon {

// Counts of pg replicas on one node. Here a shard set counts as a replica.
// Returns how many hosts could have a replica. Slow nodes count.
size_t count_eligible_hosts(const ClusterMap& map, Eligibility eligibility);

struct NodeMovement {
  uint64_t count_after = 0;
  uint64_t received_count = 0;
};

struct MovementEstimate {
  // Pg replicas under the newer map, and how many of them must be copied.
  uint64_t replica_count = 0;
  uint64_t moved_replica_count = 0;
  // Pgs for which the newer map has fewer hosts than the replica count.
  uint64_t undersized_pg_count = 0;
  std::map<NodeId, NodeMovement> nodes;
};

// Compares the target sets and the slot targets of every pg that is in both maps.
MovementEstimate estimate_movement(const ClusterMap& before, const ClusterMap& after);

// Fails with Unsafe if the hosts that are in, or those that are also up, decrease to fewer than a
// pool's replicas, or if the slots that a coded pool can fill decrease to fewer than k+m.
Result<void> check_host_count(const ClusterMap& before, const ClusterMap& after);

// Returns a hash of the nodes that are in and of their weights, which is never 0.
uint64_t hash_placement(const ClusterMap& map);

}  // namespace reckon
