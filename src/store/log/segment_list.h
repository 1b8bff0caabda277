#pragma once

// Lets `node extract` tell a segment that the store has removed from one that was lost, without the
// index. An outdated list causes only false reports of a loss. Both functions block.

#include <map>

#include "runtime/file_system.h"
#include "store/log/log_record.h"

namespace reckon {

inline constexpr const char* kSegmentListFileName = "store-segments";

// The segments that remained after the last removal.
struct SegmentList {
  // A lower bound on the end of the records of each, rounded up to a sector.
  std::map<SegmentNumber, uint64_t> min_end_offsets;
  // The list says nothing about the log after this segment.
  SegmentNumber last_log_segment = 0;

  // Returns whether the store has removed all log segments from `first` through `last`.
  bool are_segments_removed(SegmentNumber first, SegmentNumber last) const {
    return last <= last_log_segment &&
           min_end_offsets.lower_bound(first) == min_end_offsets.upper_bound(last);
  }
};

Result<void> save_segment_list(FileSystem& file_system, const SegmentList& list);
// Returns an empty list if the file is absent or corrupt.
Result<SegmentList> load_segment_list(FileSystem& file_system);

}  // namespace reckon
