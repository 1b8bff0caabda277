#pragma once

#include <map>

#include "runtime/file_system.h"
#include "runtime/on_demand_task.h"
#include "store/log/log_record.h"

namespace reckon {

// The files of removed segments, which later segments of the log overwrite. A write to a block that
// has been written before changes no metadata of the file. See journal/segment-reuse.md.
//
// A spare keeps the name of its segment, so after a restart it is an unused segment again.
class SpareSegments {
 public:
  SpareSegments(Scheduler& scheduler, FileSystem& file_system)
      : scheduler_(scheduler),
        file_system_(file_system),
        remover_(scheduler, [this] { return remove_files(); }) {}

  // Includes the files that are being removed.
  uint64_t get_size_bytes() const { return spare_bytes_ + removed_bytes_; }

  // No checkpoint may refer to segment `number`, and its file must be closed.
  void add_spare(SegmentNumber number, uint64_t size_bytes);
  // Returns the spare whose size is closest to `size_bytes`. The caller then owns its file.
  std::optional<SegmentNumber> take_spare(uint64_t size_bytes);
  // Starts removing spares until the others total at most `max_bytes`.
  void remove_excess(uint64_t max_bytes);
  // Completes once those files are gone.
  Future<> wait_for_removals();

 private:
  Task<void> remove_files();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  // The values of both are sizes.
  std::map<SegmentNumber, uint64_t> spares_;
  std::map<SegmentNumber, uint64_t> excess_spares_;
  uint64_t spare_bytes_ = 0;
  uint64_t removed_bytes_ = 0;
  std::vector<Callback<>> waiters_;
  OnDemandTask remover_;
};

// Makes the file of `spare` that of segment `number`, and returns true. If the file has another
// link, as in a backup, removes it instead. The records in it are invalid under the new number,
// which their checksums cover. Blocks.
Result<bool> rename_spare_file(FileSystem& file_system, SegmentNumber spare, SegmentNumber number);

}  // namespace reckon
