#pragma once

#include <deque>

#include "pg/coding/coding_context.h"
#include "runtime/backoff.h"

namespace reckon {

// Finds the records of one pg that are due for encoding, oldest first. It scans each index row
// once, except near the first record that is too young and where an encoding has failed.
class EncodingQueue {
 public:
  explicit EncodingQueue(CodingContext& context) : context_(context) {}

  // Starts again if the pool's settings have changed, and restores the failed records once due.
  void run_maintenance(const PoolCoding& settings);
  void retry_failed_records();

  // Returns whether no record up to the watermark awaits encoding, now or later.
  bool is_exhausted() const;
  bool has_records() const { return !records_.empty(); }

  // Returns whether some rows are not scanned because the pg record shows a member without them.
  bool is_waiting_for_history() const;
  bool is_scan_due() const;
  // Scans a bounded number of rows. Requires is_scan_due().
  Task<void> scan_next_range();

  // Returns the first record, and those after it that fit in `max_bytes`. They stay queued.
  std::vector<IndexedObject> get_batch(uint64_t max_bytes) const;
  // Removes the first `count` records.
  void finish_batch(size_t count, bool has_failed);

 private:
  // Returns the rows up to the watermark on which every member could vote.
  SequenceRange get_shared_history() const;
  // Returns the first of those that have not been scanned.
  SequenceRange find_unscanned_range() const;
  bool is_eligible(const IndexedObject& row) const;
  Duration get_remaining_age(const ObjectInfo& info) const;

  CodingContext& context_;
  PoolCoding settings_;
  RangeSet scanned_;
  // The eligible rows of `record_range_`, ascending.
  std::deque<IndexedObject> records_;
  SequenceRange record_range_;
  // The length of the next range, which adapts to the density of the rows.
  uint64_t range_length_ = 0;
  MonotonicTime next_scan_time_ = MonotonicTime::min();

  // A subset of `scanned_`.
  RangeSet failed_;
  MonotonicTime retry_time_;
  Backoff retry_backoff_{context_.node.options.maintenance_interval,
                         context_.node.options.shards.check_interval};
};

}  // namespace reckon
