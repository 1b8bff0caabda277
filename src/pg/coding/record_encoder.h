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
  // Notes the holders that are full. Requires the slot table.
  void run_maintenance();
  // Returns the complete slots that have held up the encoding for ShardOptions::gap_delay, if the
  // pg can go on without them.
  SlotSet list_overdue_gaps() const;

  bool is_due() const;
  // Runs one scan, or encodes one batch. When it completes, none of its locators is queued or
  // pending, unless the activation has ended.
  Task<void> run_step();

 private:
  // From best to worst.
  enum class Outcome : uint8_t {
    // The record has a locator, or has been replaced.
    Finished,
    RecordFailed,
    // Any other record would fail too, and leave further shards on the other holders.
    HoldersFailed,
  };

  struct ShardWrites {
    Outcome outcome = Outcome::Finished;
    // Present if it may be submitted.
    std::optional<StoredObject> locator;
  };

  // Returns the worst outcome of the records of `batch`.
  Task<Outcome> encode_batch(std::vector<IndexedObject> batch);
  Task<ShardWrites> write_shards(ExpectedVersion expected);
  // Returns the slots whose holders this node has recently found full, in any pg.
  SlotSet list_full_slots() const;
  bool can_commit(SlotSet acknowledged_slots) const;

  CodingContext& context_;
  ShardCollector& collector_;
  EncodingQueue queue_;
  // For each slot whose holder is down or refuses shards, since when.
  std::map<SlotIndex, MonotonicTime> failure_times_;
  // The first batch of the queue has shards on some holders, so its repetition takes no space.
  bool is_repeating_batch_ = false;
  // A holder that is up but fails would otherwise cost a read and an encoding of each record.
  MonotonicTime pause_end_time_ = MonotonicTime::min();
  Backoff pause_backoff_{context_.node.options.maintenance_interval / 4,
                         context_.node.options.shards.gap_delay / 4};
};

}  // namespace reckon
