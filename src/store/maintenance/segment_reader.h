#pragma once

#include "store/log/segment_log.h"

namespace reckon {

// Reads the records of one segment that have an object or a shard, in order. Skips the bytes that
// hold no valid header.
class SegmentReader {
 public:
  // These bound the time for which one step occupies the loop.
  static constexpr uint64_t kStepSize = kMiB;
  static constexpr size_t kMaxStepRecordCount = 256;

  // The segment must be durable up to `end_offset`.
  SegmentReader(StoreState& state, SegmentLog& log, SegmentNumber number, uint64_t end_offset,
                ReadSource source)
      : state_(state), log_(log), source_(source), position_{number, 0}, end_offset_(end_offset) {}

  LogPosition get_position() const { return position_; }
  bool is_finished() const { return position_.offset + kRecordPrefixSize >= end_offset_; }
  // Returns the next records without their data, once a check of their liveness needs no disk read.
  Task<std::vector<LocatedRecord>> read_step();
  // Returns the bytes of a record of the last step, if that step has read all of them.
  std::optional<Bytes> find_contents(const RecordLocation& location) const;
  Task<Bytes> read_contents(RecordLocation location);

 private:
  // Advances `position_` through `window_`, and returns the records that it passes. The data of the
  // last one may lie beyond `window_`.
  std::vector<LocatedRecord> scan_headers();

  StoreState& state_;
  SegmentLog& log_;
  ReadSource source_;
  LogPosition position_;
  uint64_t end_offset_;
  uint64_t next_read_size_ = kStepSize;
  uint64_t window_offset_ = 0;
  Bytes window_;
};

// Returns the data in `contents`, the bytes of the record at `location`, unless it is corrupt.
std::optional<Bytes> verify_record_data(const Bytes& contents, const RecordLocation& location);

// Completes once a check of the liveness of `records` needs no disk read.
Future<> prefetch_liveness(RecordRows& rows, auto&& records) {
  Future<> prefetched;
  const auto count_down = [remaining_count = std::make_shared<size_t>(records.size() + 1),
                           on_done = prefetched.get_callback()] {
    if (--*remaining_count == 0) on_done();
  };
  for (LocatedRecord& record : records) rows.prefetch_liveness(record, count_down);
  count_down();
  return prefetched;
}

}  // namespace reckon
