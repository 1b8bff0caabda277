#pragma once

#include "runtime/file_system.h"
#include "runtime/scheduler.h"

namespace reckon {

// Keeps a preallocated file in the data directory, and removes it while the disk is full. A daemon
// thereby has room to start, and a node to log deletions and reclaim their space, even if another
// program has filled the disk (journal/full-disk.md).
class ReserveFile {
 public:
  static constexpr const char* kFileName = "reserve";
  // Less than the free space at which a store accepts puts, so that puts cannot use it up.
  static constexpr uint64_t kFileSize = 4 * kMiB;

  // Updates the file now, which blocks, and then periodically in the background.
  ReserveFile(Scheduler& scheduler, FileSystem& file_system);

 private:
  static Result<void> update_file(FileSystem& file_system);
  void finish_update(const Result<void>& updated);

  Scheduler& scheduler_;
  FileSystem& file_system_;
  Timer timer_;
  LifetimeGuard guard_;
};

}  // namespace reckon
