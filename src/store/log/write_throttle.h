#pragma once

#include "store/log/segment_log.h"

namespace reckon {

// Slows writers to the pace of compaction by delaying the completion of their syncs. Callers have
// a bounded number of writes in flight, so to them the store is just a slower disk.
class WriteThrottle {
 public:
  WriteThrottle(Scheduler& scheduler, StoreState& state, SegmentLog& log)
      : state_(state), log_(log), refill_timer_(scheduler) {}

  // Charges `byte_count` to the next sync, which also pays for the padding of its batch.
  void charge_bytes(uint64_t byte_count) { unsynced_bytes_ += byte_count; }
  // See Store::sync_changes().
  void sync_records(Callback<> on_durable);

  // Starts throttling with this much credit, or lowers the credit to it.
  void limit_credit(uint64_t max_credit_bytes);
  // These two may complete syncs.
  void add_credit(uint64_t byte_count);
  void stop_throttling();

 private:
  struct Waiter {
    uint64_t cost_bytes = 0;
    Callback<> on_durable;
  };

  void release_waiters();

  StoreState& state_;
  SegmentLog& log_;
  uint64_t unsynced_bytes_ = 0;
  std::deque<Waiter> waiters_;
  // The number of `waiters_` whose records are durable.
  size_t durable_count_ = 0;
  // Set while throttling. A sync completes if this is positive, and may make it negative.
  std::optional<int64_t> credit_bytes_;
  Timer refill_timer_;
};

}  // namespace reckon
