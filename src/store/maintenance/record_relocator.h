#pragma once

#include "store/log/segment_log.h"

namespace reckon {

// Copies the live records of a complete segment to the end of the log.
class RecordRelocator {
 public:
  RecordRelocator(StoreState& state, SegmentLog& log, SegmentNumber number);

  bool is_finished() const;
  // Handles as many records as keep the loop busy for a few milliseconds, and returns the size of
  // the garbage among them. Marks a live record with corrupt data. Starts no disk write.
  Task<uint64_t> relocate_next_records();

 private:
  // Advances `position_` through `window`, which starts there, and returns the object records that
  // it passes. The data of the last one may lie beyond `window`.
  std::vector<LocatedRecord> scan_headers(const Bytes& window);
  Future<> prefetch_rows(std::vector<LocatedRecord>& records);
  bool is_live(LocatedRecord& record);
  // `contents` starts with the encoded `record`. Returns the size of the copy, or 0.
  uint64_t relocate_if_live(LocatedRecord& record, const Bytes& contents);

  StoreState& state_;
  SegmentLog& log_;
  LogPosition position_;
  uint64_t segment_size_;
  uint64_t next_read_size_;
};

}  // namespace reckon
