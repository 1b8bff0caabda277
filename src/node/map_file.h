#pragma once

#include "map/cluster_map.h"
#include "runtime/file_system.h"
#include "runtime/task.h"

namespace reckon {

// The saved map, from which a rebuild learns of pools and nodes that no surviving monitor knows. It
// is written when the map's settings or topology change, but not when only liveness or a split
// limit does.
//
// The preallocated files "cluster-map" and "cluster-map-spare" are overwritten alternately, because
// every node writes at the same time and a new file costs three times as much. A map that has
// outgrown them on a full disk is written again periodically. Any other failure stops the process.
class MapFile {
 public:
  // What one write passes to the next.
  struct WriteState {
    // Otherwise "cluster-map" is the outdated file.
    bool is_spare_outdated = false;
    // An earlier process may have left a file whose name is not durable.
    bool is_directory_synced = false;
  };

  MapFile(Scheduler& scheduler, FileSystem& file_system)
      : scheduler_(scheduler), file_system_(file_system) {}

  // Returns the saved map, which is empty if the file is absent or corrupt. Call this first.
  // Blocks.
  Result<MapUpdate> load_map();

  // Starts a write if `map` needs one.
  void save_map(const MapPointer& map);
  // Returns once the write that the last save_map() needed has ended, or after `timeout`.
  Task<void> wait_until_saved(std::optional<Duration> timeout = {});
  // Returns for how long the write in progress has lasted, or 0.
  Duration get_write_delay() const {
    return write_start_time_ ? scheduler_.get_time() - *write_start_time_ : 0s;
  }

  // The last rebuild that this directory took part in, or 0.
  uint64_t get_rebuild_number() const { return rebuild_number_; }
  // Must precede the first save_map(). Blocks.
  Result<void> save_rebuild_number(uint64_t rebuild_number);

 private:
  Task<void> write_changed_maps();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  uint64_t rebuild_number_ = 0;
  WriteState write_state_;
  MapPointer map_;
  // Hashes of the settings and topology of `map_` and of the file; 0 means "no map".
  uint64_t fingerprint_ = 0;
  uint64_t saved_fingerprint_ = 0;
  // How often `fingerprint_` has changed, and how many of those changes a finished write covered.
  uint64_t change_count_ = 0;
  uint64_t written_change_count_ = 0;
  std::optional<MonotonicTime> write_start_time_;
  std::vector<Callback<>> write_waiters_;
  TaskScope write_task_;
  Timer retry_timer_{scheduler_};
};

}  // namespace reckon
