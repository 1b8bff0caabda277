#pragma once

#include <absl/container/btree_map.h>

#include "map/map_delta.h"

namespace reckon {

// The epoch at which each part of a map last changed. With the current map it yields the merged
// delta from any older epoch, in space proportional to the node count (journal/map-deltas.md).
struct ChangeIndex {
  static constexpr size_t kVersion1FieldCount = 3;
  struct NodeEpochs {
    static constexpr size_t kVersion1FieldCount = 2;
    Epoch info;
    Epoch liveness;
  };

  // Of the last delta that listed every pool, or deleted one.
  Epoch settings_epoch;
  Epoch removal_epoch;
  // Each merged delta scans this, usually with a cold CPU cache.
  absl::btree_map<NodeId, NodeEpochs> nodes;
  // Feature level 5. Of the last other change to the settings, and of each pool that has changed
  // since `settings_epoch`.
  Epoch partial_settings_epoch;
  absl::btree_map<PoolId, Epoch> pools;

  void record_delta(const MapDelta& delta);

  // True if the index has exactly the nodes of `map`, and no later epoch.
  bool matches_map(const ClusterMap& map) const;

  // Requires matches_map(map).
  MapDelta make_merged_delta(const ClusterMap& map, Epoch base_epoch) const;
};

}  // namespace reckon
