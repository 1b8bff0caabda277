#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "common/units.h"
#include "map/map_update.h"

namespace reckon {

struct MapHistoryOptions {
  // Bounds on the window of unmerged deltas.
  size_t max_delta_count = 1024;
  size_t max_window_bytes = 512 * kKiB;
  // How many of the newest deltas a snapshot includes.
  size_t snapshot_delta_count = 64;
  // How many encoded updates to the current epoch are cached.
  size_t max_cached_update_count = 64;
};

// The current map of a monitor or storage node, and the means to bring any other participant up to
// it. The epoch never decreases. Not thread-safe.
class MapHistory {
 public:
  explicit MapHistory(MapHistoryOptions options = {});

  // Null, and epoch 0, before the first map.
  const MapPointer& get_map() const { return map_; }
  MapStamp get_stamp() const;

  // Advances by one delta. Duplicates are harmless. Fails as apply_delta() does.
  Result<void> append_delta(const MapDelta& delta);

  // Advances by the result of a peer's make_node_update() or make_snapshot(). Returns each new map,
  // oldest first; only a snapshot skips epochs. Fails as apply_delta() does, and then changes
  // nothing.
  Result<std::vector<MapPointer>> apply_update(const MapUpdate& update);

  // Returns ErrorCode::MapConflict if the window has another hash for `stamp.epoch`.
  Result<void> check_stamp(MapStamp stamp) const;

  // Returns one merged delta from `epoch`, however old; or a full map if `epoch` is 0 or that is
  // smaller. Empty unless `epoch` is older than the map.
  MapUpdate make_client_update(Epoch epoch) const;

  // Returns every delta after `epoch`; or a snapshot if `epoch` is 0 or precedes the window. Empty
  // unless `epoch` is older than the map.
  MapUpdate make_node_update(Epoch epoch) const;

  // Returns the full map with a MapHistorySummary. Empty before the first map.
  MapUpdate make_snapshot() const;

 private:
  enum class UpdateKind : uint8_t { Merged, Unmerged, Snapshot };

  struct WindowEntry {
    MapStamp base;
    // Encoded, to save memory.
    Bytes delta;
  };

  Result<std::vector<MapPointer>> apply_content(const MapUpdateContent& content);
  void install_summary(const MapHistorySummary& summary);
  void extend_window(const MapDelta& delta);
  void shrink_window(size_t max_delta_count);
  std::vector<MapDelta> get_newest_deltas(size_t count) const;
  MapUpdate get_cached_update(UpdateKind kind, Epoch base_epoch,
                              absl::FunctionRef<MapUpdate()> build_update) const;
  MapUpdate build_merged_update(Epoch base_epoch) const;

  MapHistoryOptions options_;
  MapPointer map_;
  ChangeIndex change_index_;
  // Consecutive, ending at the epoch of `map_`.
  std::deque<WindowEntry> window_;
  size_t window_bytes_ = 0;
  mutable std::map<std::pair<UpdateKind, Epoch>, MapUpdate> cached_updates_;
};

}  // namespace reckon
