#include "map/movement.h"

#include <absl/algorithm/container.h>
#include <xxhash.h>

#include <set>

#include "map/placement.h"

namespace reckon {
namespace {

size_t count_eligible_hosts(const ClusterMap& map, Eligibility eligibility) {
  std::set<std::pair<std::string_view, std::string_view>> hosts;
  for (const NodeInfo& node : map.get_nodes()) {
    // A slow node returns as soon as a pool needs it.
    if (node.weight > 0 &&
        (map.is_eligible(node.id, eligibility) || map.get_liveness(node.id).is_slow))
      hosts.emplace(node.rack, node.host);
  }
  return hosts.size();
}

}  // namespace

MovementEstimate estimate_movement(const ClusterMap& before, const ClusterMap& after) {
  MovementEstimate estimate;
  for (const PoolInfo& pool : after.get_pools()) {
    if (before.find_pool(pool.id) == nullptr) continue;
    for (const PgId pg : list_pg_ids(pool)) {
      const ReplicaSet old_members = compute_target_set(before, pg);
      const ReplicaSet new_members = compute_target_set(after, pg);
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

Result<void> check_host_count(const ClusterMap& before, const ClusterMap& after) {
  for (const Eligibility eligibility : {Eligibility::In, Eligibility::UpAndIn}) {
    const size_t host_count = count_eligible_hosts(after, eligibility);
    if (host_count >= count_eligible_hosts(before, eligibility)) continue;
    for (const PoolInfo& pool : after.get_pools()) {
      if (host_count >= pool.replica_count || pool.phase == PoolPhase::Fencing) continue;
      return make_error(
          ErrorCode::Unsafe, "pool {:?} would have fewer hosts than replicas; {} first", pool.name,
          eligibility == Eligibility::In ? "add nodes" : "start the nodes that are down");
    }
  }
  return {};
}

uint64_t hash_placement(const ClusterMap& map) {
  std::string text;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!map.get_liveness(node.id).is_in) continue;
    text += fmt::format("{} {} {};", node.id, node.weight, node.correction);
  }
  return XXH3_64bits(text.data(), text.size()) | 1;
}

}  // namespace reckon
