#pragma once

#include "pg/coding/encoding_queue.h"
#include "pg/coding/shard_collector.h"

namespace reckon {

// Replaces the due records of one pg by shards and locators.
class RecordEncoder {
 public:
  RecordEncoder(CodingContext& context, ShardCollector& collector)
      : context_(context), collector_(collector), queue_(context) {}

  EncodingQueue& get_queue() { return queue_; }

  // Call it when the current holder of `slot` has been replaced, restarted, or marked up or down.
  void record_holder_change(SlotIndex slot, bool is_up);
  // Returns the complete slots that have held up the encoding for ShardOptions::gap_delay, if the
  // pg can go on without them.
  SlotSet list_overdue_gaps() const;

  bool is_due() const;
  // Runs one scan, or encodes one batch. When it completes, none of its locators is queued or
  // pending, unless the activation has ended.
  Task<void> run_step();

 private:
  struct ShardWrites {
    // Absent if the record has been replaced, or after an error.
    std::optional<StoredObject> locator;
    bool has_failed = false;
  };

  // Returns whether every record of `batch` has a locator or has been replaced.
  Task<bool> encode_batch(std::vector<IndexedObject> batch);
  Task<ShardWrites> write_shards(ExpectedVersion expected);
  void record_write_result(SlotIndex slot, const Result<void>& result);
  bool can_commit(SlotSet acknowledged_slots) const;

  CodingContext& context_;
  ShardCollector& collector_;
  EncodingQueue queue_;
  // For each slot whose holder is down or refuses shards, since when.
  std::map<SlotIndex, MonotonicTime> failure_times_;
  // A holder that is up but fails would otherwise cost a read and an encoding of each record.
  MonotonicTime pause_end_time_ = MonotonicTime::min();
  Backoff pause_backoff_{context_.node.options.maintenance_interval / 4,
                         context_.node.options.shards.gap_delay / 4};
};

}  // namespace reckon
