#pragma once

#include <deque>

#include "map/map_delta.h"

namespace reckon {

// Reconstructs the maps of recent epochs, for `reckon map show` and `reckon map diff`.
class MapArchive {
 public:
  // `delta` is a full map if the archive is empty, and otherwise follows the previous one.
  void append_delta(MapDelta delta);

  // Returns the deltas that rebuild this archive.
  std::vector<MapDelta> export_deltas() const;

  // Fails with NotFound if `epoch` is not in the archive, which must not be empty.
  Result<MapPointer> build_map(Epoch epoch) const;

 private:
  MapPointer oldest_map_;
  std::deque<MapDelta> deltas_;
};

}  // namespace reckon
