#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/list_plan.h"
#include "map/placement.h"

namespace reckon {

// One epoch of the map, with a cache of placements. Not thread-safe.
class RoutingMap {
 public:
  // Shares the cache of `other`, which may be null, if the maps differ only in which nodes are up.
  RoutingMap(MapPointer map, const RoutingMap* other);

  const MapPointer& get_map() const { return map_; }

  // Primary first.
  ReplicaSet get_replica_set(PgId pg) const;

  // Returns the replica set in the order in which to try reads. `selector` picks the first member.
  // Substitutes come last, because they hold only recent writes.
  ReplicaSet get_read_order(PgId pg, uint64_t selector) const;
  // Returns the first selector from `selector` on that picks a target in `zone` which can serve, or
  // else `selector`.
  uint64_t prefer_zone(PgId pg, uint64_t selector, std::string_view zone) const;
  bool is_substitute(PgId pg, NodeId member) const;
  // See compute_target_set().
  ReplicaSet get_target_set(PgId pg) const;

  // Returns plan_listing() for a pool of this map. Only the first call uses `seed`.
  const ListPlan& get_list_plan(const PoolInfo& pool, const std::string& zone, uint64_t seed) const;

 private:
  // Compact, so that the cache of a whole pool stays in the processor's L2 cache.
  struct CachedSet {
    // 0 until the set is computed.
    uint16_t node_count = 0;
    std::array<uint16_t, kMaxReplicaCount> node_ids{};
  };
  static_assert(kMaxNodeId.value <= UINT16_MAX);
  // Each vector is indexed by pg.
  using TargetSetCache = absl::flat_hash_map<PoolId, std::vector<CachedSet>>;

  bool are_all_eligible(const ReplicaSet& nodes) const;

  MapPointer map_;
  std::shared_ptr<TargetSetCache> target_sets_;
  // By pool and preferred zone.
  mutable std::map<std::pair<PoolId, std::string>, ListPlan> list_plans_;
};

using RoutingMapPointer = std::shared_ptr<const RoutingMap>;

// The recent maps of one thread's clients, so that each epoch is decoded and stored once.
class RoutingMapCache {
 public:
  // Returns the map that `update` produces from `base`, which may be null; the sender says that it
  // has `stamp`. Fails as apply_map_update() does.
  Result<RoutingMapPointer> apply_update(const RoutingMap* base, const MapUpdate& update,
                                         MapStamp stamp);

 private:
  static constexpr size_t kMaxMapCount = 16;

  std::map<Epoch, RoutingMapPointer> maps_;
};

}  // namespace reckon
