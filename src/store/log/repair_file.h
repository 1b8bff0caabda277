#pragma once

#include <absl/functional/function_ref.h>

// Replay saves its repair of a damaged log in a checkpoint. If the disk has no room for that, it
// saves the repair in a file of its own, and every replay repeats it until a checkpoint succeeds.
// Both functions block.

#include <set>

#include "runtime/file_system.h"
#include "store/log/segment_table.h"

namespace reckon {

struct LogRepair {
  // Where the damaged log ends.
  LogPosition position;
  // The log continues at the start of this segment, which is later.
  SegmentNumber next_segment = 0;
  // Whether a durable batch was at `position`.
  bool is_truncation = false;
  std::set<LogPosition> corrupt_records;
};

Result<void> save_log_repair(FileSystem& file_system, const LogRepair& repair);

// Returns the repairs that the checkpoint at `checkpoint_position` lacks, by their positions, and
// removes the files of the others.
Result<std::map<LogPosition, LogRepair>> load_log_repairs(FileSystem& file_system,
                                                          LogPosition checkpoint_position);

// Calls `write_files`. After NoSpace, it frees the unused blocks of the log after `end`, then the
// second copy of the identity, and repeats the call each time. Blocks.
Result<void> write_repair_files(FileSystem& file_system, const SegmentTable& segments,
                                LogPosition end, absl::FunctionRef<Result<void>()> write_files);

}  // namespace reckon
