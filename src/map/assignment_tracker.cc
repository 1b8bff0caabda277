#include "map/assignment_tracker.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <ranges>

#include "common/assertion.h"
#include "map/find_by_id.h"

namespace reckon {
namespace {

const StrawNode* find_eligible_node(const ClusterMap& map, NodeId id) {
  if (!map.is_eligible(id, Eligibility::UpAndIn)) return nullptr;
  return find_by_id(map.get_straw_table().get_nodes(), id);
}

// True if `left` is in the failure domains of `right` and has no worse a score for any pg.
bool ranks_as_high(const StrawNode& left, const StrawNode& right) {
  return left.weight >= right.weight && left.zone_index == right.zone_index &&
         left.rack_key == right.rack_key && left.host_key == right.host_key;
}

bool have_equal_nodes(const ClusterMap& left, const ClusterMap& right) {
  return left.get_shared_topology() == right.get_shared_topology() &&
         std::ranges::all_of(left.get_nodes(), [&](const NodeInfo& node) {
           return left.get_liveness(node.id) == right.get_liveness(node.id);
         });
}

// If so, a replica set changes only if the liveness of one of its own nodes does.
bool has_no_new_candidate(const ClusterMap& previous, const ClusterMap& current) {
  return previous.get_shared_topology() == current.get_shared_topology() &&
         std::ranges::all_of(current.get_nodes(), [&](const NodeInfo& node) {
           return previous.is_eligible(node.id, Eligibility::UpAndIn) ||
                  !current.is_eligible(node.id, Eligibility::UpAndIn);
         });
}

// Returns whether each pg of a zone pool skips the same depleted zones under both maps, except
// those whose best node that is in has gone down or come up.
bool have_same_depleted_zones(const ClusterMap& previous, const ClusterMap& current) {
  if (previous.get_depleted_zones() != current.get_depleted_zones()) return false;
  return current.get_depleted_zones().empty() ||
         (previous.get_shared_topology() == current.get_shared_topology() &&
          std::ranges::all_of(current.get_nodes(), [&](const NodeInfo& node) {
            return previous.get_liveness(node.id).is_in == current.get_liveness(node.id).is_in;
          }));
}

}  // namespace

void AssignmentTracker::PoolState::reset_placements(const PoolInfo& pool) {
  last_members = LastMemberTable(pool);
  for (auto& [pg, membership] : memberships) membership = {};
}

AssignmentTracker::AssignmentTracker(NodeId node_id) : node_id_(node_id) {}

std::vector<PgAssignment> AssignmentTracker::advance_map(const MapPointer& map,
                                                         size_t max_placement_count) {
  std::vector<PgAssignment> changes;
  if (map != map_) {
    RECKON_ASSERT(!has_pending_pgs(), "epoch {} has unplaced pgs", map_->get_epoch());
    if (map_ && map_->get_shared_settings() != map->get_shared_settings())
      drop_deleted_pools(*map, changes);
    select_pending_pgs(map);
  }
  for (size_t count = 0; count < max_placement_count && has_pending_pgs(); ++count) {
    const PgId pg = pending_pgs_[next_pending_index_++];
    place_pg(*map, pg, pools_.at(pg.pool), changes);
  }
  if (!has_pending_pgs()) pending_pgs_ = std::vector<PgId>();
  std::ranges::sort(changes, {}, &PgAssignment::pg);
  return changes;
}

void AssignmentTracker::select_pending_pgs(const MapPointer& map) {
  const MapPointer previous_map = std::exchange(map_, map);
  const bool has_node_changed = !previous_map || !have_equal_nodes(*previous_map, *map);
  const bool has_only_failures = previous_map && has_no_new_candidate(*previous_map, *map);
  const bool have_zones_changed = previous_map && !have_same_depleted_zones(*previous_map, *map);
  const auto has_liveness_changed = [&](NodeId id) {
    return previous_map->get_liveness(id) != map->get_liveness(id);
  };
  next_pending_index_ = 0;

  // An ineligible node only leaves its pgs. The last members are checked when it returns.
  const bool is_eligible = find_eligible_node(*map, node_id_) != nullptr;
  const std::vector<NodeId> failed_ids =
      is_eligible ? find_failed_members(*map) : std::vector<NodeId>();
  const FailedNodes failed_members(failed_ids);
  if (is_eligible) last_eligible_map_ = map;
  const bool was_eligible = std::exchange(is_eligible_, is_eligible);
  rack_peers_ = is_eligible ? RackPeers(*map, *find_eligible_node(*map, node_id_)) : RackPeers();
  const uint32_t rack_count = map->get_rack_count(Eligibility::UpAndIn);
  const bool has_lost_rack =
      previous_map && rack_count < previous_map->get_rack_count(Eligibility::UpAndIn);
  const bool needs_every_pool = !was_eligible || have_zones_changed || has_lost_rack ||
                                previous_map->get_shared_settings() != map->get_shared_settings();

  for (const PoolInfo* const selected_pool : select_pools(failed_ids, needs_every_pool)) {
    const PoolInfo& pool = *selected_pool;
    const PoolInfo* const previous_pool = previous_map ? previous_map->find_pool(pool.id) : nullptr;
    const bool is_same_pool =
        previous_pool == &pool || (previous_pool != nullptr && *previous_pool == pool);
    if (!has_node_changed && is_same_pool) continue;
    PoolState& state = pools_.try_emplace(pool.id, pool).first->second;
    const bool needs_full_scan = (have_zones_changed && pool.uses_zones()) ||
                                 (has_lost_rack && rack_count < get_max_replica_count(pool));
    if (previous_pool != nullptr && previous_pool->pg_count != pool.pg_count) {
      // Each activation then ends, even with the same members.
      state.reset_placements(pool);
    } else if (needs_full_scan) {
      state.last_members = LastMemberTable(pool);
    } else if (previous_pool != nullptr && (!have_same_pgs(*previous_pool, pool) ||
                                            !have_same_placement(*previous_pool, pool))) {
      state.last_members.change_pgs(*previous_pool, pool);
    }
    std::vector<PgId> affected_pgs;
    if (is_eligible) {
      for (const uint32_t ordinal : state.last_members.find_affected_pgs(failed_members)) {
        affected_pgs.push_back(get_pg_at(pool, ordinal));
      }
      std::ranges::sort(affected_pgs);
    }
    std::vector<PgId> own_pgs;
    for (const auto& [pg, membership] : state.memberships) {
      if (!is_same_pool || !has_only_failures || needs_full_scan ||
          absl::c_any_of(membership.replica_set, has_liveness_changed)) {
        own_pgs.push_back(pg);
      }
    }
    std::ranges::set_union(affected_pgs, own_pgs, std::back_inserter(pending_pgs_));
  }
}

std::vector<const PoolInfo*> AssignmentTracker::select_pools(std::span<const NodeId> failed_members,
                                                             bool needs_every_pool) {
  for (const NodeId id : failed_members) needs_every_pool |= recorded_peers_.erase(id) > 0;
  std::vector<const PoolInfo*> pools;
  if (needs_every_pool) {
    for (const PoolInfo& pool : map_->get_pools()) pools.push_back(&pool);
  } else {
    for (const PoolId id : placed_pools_) pools.push_back(map_->find_pool(id));
  }
  pool_visit_count_ += pools.size();
  return pools;
}

std::vector<NodeId> AssignmentTracker::find_failed_members(const ClusterMap& map) const {
  if (!last_eligible_map_) return {};
  std::vector<NodeId> failed_members;
  // A node that returns is a last member of exactly the pgs that it had before.
  if (!is_eligible_) failed_members.push_back(node_id_);
  const bool has_improved = !ranks_as_high(*find_eligible_node(*last_eligible_map_, node_id_),
                                           *find_eligible_node(map, node_id_));
  for (const StrawNode& previous : last_eligible_map_->get_straw_table().get_nodes()) {
    const StrawNode* current = find_eligible_node(map, previous.id);
    if (has_improved || current == nullptr || !ranks_as_high(*current, previous)) {
      failed_members.push_back(previous.id);
    }
  }
  return failed_members;
}

void AssignmentTracker::drop_deleted_pools(const ClusterMap& map,
                                           std::vector<PgAssignment>& changes) {
  std::erase_if(pools_, [&](const auto& entry) {
    const auto& [pool_id, state] = entry;
    if (map.find_pool(pool_id) != nullptr) return false;
    placed_pools_.erase(pool_id);
    for (const PgId pg : std::views::keys(state.memberships)) changes.push_back({pg, {}});
    return true;
  });
}

void AssignmentTracker::place_pg(const ClusterMap& map, PgId pg, PoolState& state,
                                 std::vector<PgAssignment>& changes) {
  ++placement_count_;
  const PoolInfo& pool = *map.find_pool(pg.pool);
  const std::optional<uint32_t> ordinal = find_pg_ordinal(pool, pg);
  const uint32_t replica_count = ordinal ? get_replica_count(pool, pg) : 0;
  if (ordinal && get_failure_domain(pool, pg) != FailureDomain::Host &&
      map.get_rack_count(Eligibility::UpAndIn) >= replica_count &&
      !state.memberships.contains(pg)) {
    if (const std::optional<NodeId> peer = rack_peers_.find_better_peer(pg)) {
      recorded_peers_.insert(*peer);
      return state.last_members.set_members(*ordinal, {*peer}, /*replica_count=*/1);
    }
  }
  const ReplicaSet replica_set = compute_replica_set(map, pg);
  placed_pools_.insert(pg.pool);
  if (is_eligible_ && ordinal) state.last_members.set_members(*ordinal, replica_set, replica_count);

  if (!absl::c_linear_search(replica_set, node_id_)) {
    if (state.memberships.erase(pg) > 0) changes.push_back({pg, replica_set});
    return;
  }
  Membership membership{replica_set, {}, replica_count};
  for (const NodeId id : replica_set) membership.boot_ids.push_back(map.get_liveness(id).boot_id);
  if (std::exchange(state.memberships[pg], membership) != membership) {
    changes.push_back({pg, replica_set});
  }
}

}  // namespace reckon
