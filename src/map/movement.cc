#include "map/movement.h"

#include <absl/algorithm/container.h>
#include <xxhash.h>

#include <set>

#include "map/placement.h"
#include "map/slot_placer.h"

namespace reckon {
namespace {

void add_movement(MovementEstimate& estimate, std::span<const NodeId> old_ids,
                  std::span<const NodeId> new_ids) {
  estimate.replica_count += new_ids.size();
  for (const NodeId id : new_ids) {
    NodeMovement& node = estimate.nodes[id];
    ++node.count_after;
    if (absl::c_linear_search(old_ids, id)) continue;
    ++node.received_count;
    ++estimate.moved_replica_count;
  }
}

SlotPlacer make_slot_placer(const ClusterMap& map, const PoolInfo& pool) {
  return {map, pool.failure_domain, pool.coding->profile};
}

Result<void> check_slot_target_count(const ClusterMap& before, const ClusterMap& after,
                                     const PoolInfo& pool) {
  const SlotPlacer placer = make_slot_placer(after, pool);
  const Result<void> fits = placer.check_profile_fits();
  // Every pg has the same number of targets.
  const PgId pg = get_pg_at(pool, 0);
  if (fits || placer.compute_targets(pg).size() >=
                  make_slot_placer(before, pool).compute_targets(pg).size()) {
    return {};
  }
  return make_error(ErrorCode::Unsafe,
                    "pool {:?} could not place all its shards: {}; add nodes first", pool.name,
                    fits.error().message);
}

}  // namespace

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

MovementEstimate estimate_movement(const ClusterMap& before, const ClusterMap& after) {
  MovementEstimate estimate;
  for (const PoolInfo& pool : after.get_pools()) {
    if (before.find_pool(pool.id) == nullptr) continue;
    for (const PgId pg : list_pg_ids(pool)) {
      const ReplicaSet new_members = compute_target_set(after, pg);
      if (new_members.size() < get_replica_count(pool, pg)) ++estimate.undersized_pg_count;
      add_movement(estimate, compute_target_set(before, pg), new_members);
    }
    if (!pool.coding) continue;
    const SlotPlacer old_placer = make_slot_placer(before, pool);
    const SlotPlacer new_placer = make_slot_placer(after, pool);
    for (const PgId pg : list_pg_ids(pool)) {
      add_movement(estimate, old_placer.compute_targets(pg), new_placer.compute_targets(pg));
    }
  }
  return estimate;
}

Result<void> check_host_count(const ClusterMap& before, const ClusterMap& after) {
  for (const Eligibility eligibility : {Eligibility::In, Eligibility::UpAndIn}) {
    const size_t host_count = count_eligible_hosts(after, eligibility);
    if (host_count >= count_eligible_hosts(before, eligibility)) continue;
    for (const PoolInfo& pool : after.get_pools()) {
      if (host_count >= get_max_replica_count(pool) || pool.phase == PoolPhase::Fencing) continue;
      return make_error(
          ErrorCode::Unsafe, "pool {:?} would have fewer hosts than replicas; {} first", pool.name,
          eligibility == Eligibility::In ? "add nodes" : "start the nodes that are down");
    }
  }
  for (const PoolInfo& pool : after.get_pools()) {
    if (!pool.coding || pool.phase == PoolPhase::Fencing) continue;
    RECKON_RETURN_IF_ERROR(check_slot_target_count(before, after, pool));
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
