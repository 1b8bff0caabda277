#pragma once

#include "store/read/object_reader.h"

namespace reckon {

// The reads of one scrub, at a limited rate. See journal/sequential-scrub.md.
//
// It first reads the segments in order, and marks the live records whose data is corrupt. If the
// live records that it could identify do not account for a segment's live bytes, a header is
// corrupt, and only the index knows its key. It then compares each table of the index with its
// digests, and reads the records of the rows that refer to such segments.
class ScrubPass {
 public:
  ScrubPass(Scheduler& scheduler, StoreState& state, SegmentLog& log, ObjectReader& reader)
      : scheduler_(scheduler), state_(state), log_(log), reader_(reader) {}

  // Continues from StoreState::scrub, and updates it.
  Task<void> scrub_records();

 private:
  Task<void> scrub_segments();
  // Returns whether it has found every live record.
  Task<bool> scrub_segment(SegmentNumber number);
  Task<void> scrub_object_rows(const std::vector<ObjectRowEntry>& entries);
  Task<void> scrub_shard_rows(PgId set, const ShardIndex::RowScan& scan);
  Task<void> verify_sequence_rows(PgId pg);
  bool is_in_damaged_segment(const RecordLocation& location) const;
  // While the list of corrupt keys is full, a scrub advances only as fast as repairs are attempted.
  Task<void> wait_for_mark_capacity();
  Task<void> pause_after_reads(size_t record_count, uint64_t byte_count);

  Scheduler& scheduler_;
  StoreState& state_;
  SegmentLog& log_;
  ObjectReader& reader_;
};

}  // namespace reckon
