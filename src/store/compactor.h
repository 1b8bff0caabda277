#pragma once

#include "store/checkpoint.h"
#include "store/scrubber.h"

namespace reckon {

// Copies the live records of the emptiest segments to the end of the log. The next checkpoint then
// removes those segments.
class Compactor {
 public:
  Compactor(Scheduler& scheduler, StoreState& state, SegmentLog& log, Checkpointer& checkpointer,
            Scrubber& scrubber);

  // Call after a change that may have left garbage. Checks are rate-limited.
  void request_check() { task_.request_run(); }

 private:
  // The object records in part of a segment.
  struct ScanResult {
    std::vector<LocatedRecord> records;
    uint64_t end_offset = 0;
    // The size of the read that the next record needs.
    uint64_t required_size = 0;
  };

  Task<void> compact_segments();
  Task<void> remove_unused_segments();
  std::optional<SegmentNumber> choose_segment();
  Task<void> compact_segment(SegmentNumber number);
  Task<void> pace_step(uint64_t scanned_bytes);
  uint64_t count_foreground_bytes() const;
  ScanResult scan_records(const Bytes& contents, LogPosition start, uint64_t segment_size) const;
  Future<> prefetch_rows(std::vector<LocatedRecord>& records);
  // `contents` starts with the encoded `record`.
  void relocate_if_live(LocatedRecord& record, const Bytes& contents);
  uint64_t get_live_bytes(SegmentNumber number) const;

  Scheduler& scheduler_;
  StoreState& state_;
  SegmentLog& log_;
  Checkpointer& checkpointer_;
  Scrubber& scrubber_;
  // Their live records are all corrupt, and stay until they are replaced.
  std::set<SegmentNumber> damaged_segments_;
  // The bytes that may be scanned without waiting, and the log bytes that have earned credit.
  uint64_t credit_bytes_ = 0;
  uint64_t credited_log_bytes_ = 0;
  OnDemandTask task_;
  OnDemandTask removal_task_;
};

}  // namespace reckon
