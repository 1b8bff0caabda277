#pragma once

#include <deque>

#include "map/map_delta.h"

namespace reckon {

// A delta whose settings, if it has any, list only the added and changed pools.
struct ArchivedDelta {
  MapDelta delta;
  std::set<PoolId> deleted_pool_ids;
};

struct MapArchiveSnapshot {
  // A full map, and the deltas that follow it.
  std::vector<MapDelta> deltas;
  // These follow `deltas`. Feature level 4.
  std::vector<ArchivedDelta> archived_deltas;
};

// Reconstructs the maps of recent epochs, for `reckon map show` and `reckon map diff`.
class MapArchive {
 public:
  explicit MapArchive(MapArchiveSnapshot snapshot = {});

  // `delta` is a full map if the archive is empty, and otherwise follows the previous one.
  void append_delta(MapDelta delta);

  MapArchiveSnapshot make_snapshot(uint32_t feature_level) const;

  // Fails with NotFound if `epoch` is not in the archive, which must not be empty.
  Result<MapPointer> build_map(Epoch epoch) const;

 private:
  MapPointer oldest_map_;
  std::deque<ArchivedDelta> deltas_;
  std::vector<PoolInfo> newest_pools_;
};

}  // namespace reckon
