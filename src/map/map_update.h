#pragma once

// The wire format of a MapUpdate, and how a client applies one.

#include "map/change_index.h"

namespace reckon {

// What lets the receiver of a full map serve updates at once, as if it had seen every epoch.
struct MapHistorySummary {
  static constexpr size_t kVersion1FieldCount = 2;
  ChangeIndex change_index;
  // Consecutive and unmerged, ending at the full map's epoch.
  std::vector<MapDelta> recent_deltas;
};

struct MapUpdateContent {
  // A full map, one merged delta, or consecutive unmerged deltas.
  std::vector<MapDelta> deltas;
  // Only with a full map for a storage node or a monitor.
  std::optional<MapHistorySummary> history;
};

MapUpdate encode_map_update(const MapUpdateContent& content);

// An empty `update` has no deltas. Returns ErrorCode::ProtocolError if it is malformed.
Result<MapUpdateContent> decode_map_update(const MapUpdate& update);

MapUpdate encode_full_map(const ClusterMap& map);

// Takes constant time.
bool is_full_map(const MapUpdate& update);

// Returns the newest map in `update`, or `base` itself (which may be null) if there is none newer.
// Duplicate and overlapping updates are harmless. Fails as apply_delta() does.
Result<MapPointer> apply_map_update(const MapPointer& base, const MapUpdate& update);

}  // namespace reckon
