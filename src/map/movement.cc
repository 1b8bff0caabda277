#include "map/movement.h"

#include <absl/algorithm/container.h>

#include "map/placement.h"

namespace reckon {

MovementEstimate estimate_movement(const ClusterMap& before, const ClusterMap& after) {
  MovementEstimate estimate;
  for (const PoolInfo& pool : after.get_pools()) {
    if (before.find_pool(pool.id) == nullptr) continue;
    for (uint32_t pg_index = 0; pg_index < pool.pg_count; ++pg_index) {
      const ReplicaSet old_members = compute_target_set(before, {pool.id, pg_index});
      const ReplicaSet new_members = compute_target_set(after, {pool.id, pg_index});
      estimate.replica_count += new_members.size();
      if (new_members.size() < pool.replica_count) ++estimate.undersized_pg_count;
      for (const NodeId id : new_members) {
        NodeMovement& node = estimate.nodes[id];
        ++node.count_after;
        if (absl::c_linear_search(old_members, id)) continue;
        ++node.received_count;
        ++estimate.moved_replica_count;
      }
    }
  }
  return estimate;
}

}  // namespace reckon
