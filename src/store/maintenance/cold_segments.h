#pragma once

#include <span>

#include "store/log/segment_table.h"

namespace reckon {

// Finds the segments whose garbage has stopped growing, such as those in which shards have replaced
// replicas. Waiting would not make their compaction cheaper. Under steady overwrites no segment is
// cold, so those keep the whole SpaceBudget. It does no I/O. See journal/cold-compaction.md.
class ColdSegments {
 public:
  // The shortest time for which the garbage of a cold segment has not grown.
  static constexpr Duration kMinStableTime = 20s;

  // `segments` are all that can be compacted. Returns the emptiest that is cold.
  std::optional<SegmentNumber> select_segment(
      std::span<const std::pair<SegmentNumber, Segment>> segments, MonotonicTime time);
  // Returns whether a segment of the last call may become cold without further garbage.
  bool has_candidates() const { return has_candidates_; }

 private:
  struct History {
    // When the segment first had a noticeable amount of garbage.
    MonotonicTime start_time;
    // When its garbage last exceeded the previous `garbage_bytes` by a quarter.
    MonotonicTime growth_time;
    uint64_t garbage_bytes = 0;
  };

  std::map<SegmentNumber, History> histories_;
  bool has_candidates_ = false;
};

}  // namespace reckon
