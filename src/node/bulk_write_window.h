#pragma once

#include <deque>
#include <map>

#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon {

struct BulkWriteOptions {
  // A mutation with less data bypasses the window.
  uint64_t min_data_bytes = kMinBulkSize;
  uint64_t min_window_bytes = 2 * kMiB;
  // Raised to twice the lowest latency observed, so that a slow disk or network stays busy.
  Duration target_latency = 20ms;
};

// Limits the large mutations that a primary executes at once. Logs are written in order, so a small
// write waits for all the data that any primary has already appended. The excess waits here, where
// small writes overtake it. The window adapts until large mutations take `target_latency` to
// execute. See journal/head-of-line-blocking.md.
class BulkWriteWindow {
 public:
  using WriteId = uint64_t;

  BulkWriteWindow(const BulkWriteOptions& options, Scheduler& scheduler)
      : options_(options), scheduler_(scheduler), timer_(scheduler) {}

  // Calls `start`, never inside this call, when the window has room. Writes start in order. The
  // caller bounds their count, and calls finish_write() once for each.
  void submit_write(uint64_t size_bytes, Callback<WriteId> start);
  // The latency of a write counts only if it `has_committed`.
  void finish_write(WriteId id, bool has_committed);

 private:
  struct QueuedWrite {
    uint64_t size_bytes = 0;
    Callback<WriteId> start;
  };

  struct ActiveWrite {
    uint64_t size_bytes = 0;
    // The value of `active_bytes_` once this write had started.
    uint64_t concurrent_bytes = 0;
    MonotonicTime start_time;
  };

  void schedule_writes(Duration delay);
  void start_writes();
  void release_stalled_writes();
  Duration get_target_latency() const;
  // Returns the time until the oldest active write counts as stalled.
  Duration get_stall_delay() const;

  const BulkWriteOptions& options_;
  Scheduler& scheduler_;
  std::deque<QueuedWrite> queued_writes_;
  std::map<WriteId, ActiveWrite> active_writes_;
  WriteId last_id_ = 0;
  uint64_t active_bytes_ = 0;
  uint64_t window_bytes_ = options_.min_window_bytes;
  std::optional<Duration> min_latency_;
  Timer timer_;
};

}  // namespace reckon
