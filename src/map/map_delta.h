#pragma once

#include <map>
#include <optional>
#include <set>

#include "map/cluster_map.h"

namespace reckon {

// The new value of everything that changed after `base` and up to `stamp`. Because the values are
// absolute, a delta applies to the map of any epoch in that interval. A delta from epoch 0 is a
// full map. Encodable by common/codec.h.
struct MapDelta {
  static constexpr size_t kVersion1FieldCount = 7;
  ClusterId cluster_id;
  // The hash is 0 in a merged delta, whose sender need not know it.
  MapStamp base;
  MapStamp stamp;
  std::optional<MapSettings> settings;
  // If set, every other node of the older map is removed. Listing the survivors lets a merged
  // delta span any number of removals without a record of each.
  std::optional<std::set<NodeId>> retained_nodes;
  // Added or changed, sorted by id.
  std::vector<NodeInfo> nodes;
  std::map<NodeId, NodeLiveness> liveness;
  // Feature level 5, and client level 5. If set, `settings` lists only the pools that were added or
  // changed.
  std::optional<std::set<PoolId>> deleted_pool_ids;

  bool is_full_map() const { return base.epoch == Epoch{}; }
  bool spans_one_epoch() const { return stamp.epoch.value == base.epoch.value + 1; }
};

// Returns the map at `delta.stamp`, or `base` itself if it is at least as new. A null `base` is
// epoch 0. `delta` may be untrusted. Errors:
//   EpochGap       `base` is older than `delta.base`
//   MapConflict    another cluster id, or another hash of an epoch; fatal
//   ProtocolError  `delta` is malformed
Result<MapPointer> apply_delta(const MapPointer& base, const MapDelta& delta);

// Sets `delta.deleted_pool_ids`, and removes the pools that equal those of `previous_pools`.
// Requires that `delta.settings` lists every pool.
void omit_unchanged_pools(MapDelta& delta, std::span<const PoolInfo> previous_pools);

// Removes `deleted_ids` from `pools`, and adds or replaces `changed_pools`.
void apply_pool_changes(std::vector<PoolInfo>& pools, std::span<const PoolInfo> changed_pools,
                        const std::set<PoolId>& deleted_ids);

// Returns the delta from epoch 0 to `map`.
MapDelta make_full_delta(const ClusterMap& map);

// Returns ErrorCode::MapConflict if the stamps have the same epoch and different hashes.
Result<void> check_stamps_agree(MapStamp local, MapStamp remote);

}  // namespace reckon
