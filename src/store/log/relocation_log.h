#pragma once

#include "common/direct_io_allocator.h"
#include "store/store_state.h"

namespace reckon {

// Writes compaction's copies to relocation segments, which separates long-lived objects from new
// ones. Replay does not read these segments, so a crash undoes every relocation since the last
// checkpoint. See journal/relocation-segments.md.
class RelocationLog {
 public:
  RelocationLog(Scheduler& scheduler, StoreState& state) : scheduler_(scheduler), state_(state) {}

  // Selects the segment for the copies of segment `source`, and pins it until close_segment().
  // Returns false if the feature level or the free space requires copies in the SegmentLog.
  Task<bool> open_segment(SegmentNumber source);
  // No write may be in flight. Discards the buffered records.
  void close_segment();
  // Prevents further copies to segment `number`. No segment may be open.
  void end_segment(SegmentNumber number);

  // Buffers `record`, whose object holds no data, with `data`.
  RecordLocation append_record(const LogRecord& record, std::string_view data);
  bool is_buffer_full() const { return buffer_.size() >= kWriteSize; }
  // Durably writes the buffered records. Returns false after NoSpace, and the segment then takes no
  // further write. Any other error stops the process.
  Task<bool> write_records();

 private:
  using Buffer = std::basic_string<char, std::char_traits<char>, DirectIoAllocator<char>>;

  static constexpr size_t kWriteSize = 4 * kMiB;

  bool can_continue_segment(SegmentNumber source) const;
  Task<bool> create_segment();
  // Returns whether `result` is a success.
  Task<bool> handle_result(Result<void> result);

  Scheduler& scheduler_;
  StoreState& state_;
  // Where `buffer_` will be written. Unset if the next copies need a new segment.
  std::optional<LogPosition> position_;
  bool has_failed_write_ = false;
  Buffer buffer_;
  // The buffer of the last write.
  Buffer spare_buffer_;
  size_t buffer_capacity_ = 0;
};

}  // namespace reckon
