#pragma once

#include "common/fair_queue.h"
#include "runtime/scheduler.h"

namespace reckon {

struct RequestSchedulerOptions {
  // A smaller request counts as this size.
  uint64_t min_request_bytes = 1;
  uint64_t min_window_bytes = 2 * kMiB;
  // A key that has used less than its share starts this many bytes at once, beyond the window.
  uint64_t max_credit_bytes = 0;
  // Raised to twice the lowest latency observed, so that a slow disk or network stays busy.
  Duration target_latency = 20ms;
  // If set, the target grows with the queue delay, from this to `target_latency`. Of the primaries
  // that share a disk, the one with the longest queue then gets the largest window, which equalizes
  // their latencies. See journal/head-of-line-blocking.md.
  std::optional<Duration> min_target_latency;
};

// Decides when the client requests of one class start to execute. Sockets, logs and disks serve
// work in the order of its arrival, so their queues must stay short. The excess waits here, where
// each access key has an equal share, other classes overtake it, and it can still be dropped.
//
// A window on the bytes in execution adapts until a request takes `target_latency`. See
// journal/node-scheduler.md.
class RequestScheduler {
 public:
  using ExecutionId = uint64_t;

  struct Grant {
    // Empty if the deadline of the request has passed, so that it must not execute.
    std::optional<ExecutionId> id;
    Duration queue_delay{};
  };

  RequestScheduler(const RequestSchedulerOptions& options, Scheduler& scheduler)
      : options_(options),
        scheduler_(scheduler),
        queue_(options.max_credit_bytes),
        timer_(scheduler) {}

  // Calls `start` once, never inside this call. The caller bounds the count of requests, and calls
  // finish_request() for each granted id.
  void submit_request(const std::string& key_name, uint64_t size_bytes, MonotonicTime deadline,
                      Callback<Grant> start);
  // The latency of a request counts only if it `has_succeeded`, and not inside `start`: a cached
  // read says nothing about the queue of the disk.
  void finish_request(ExecutionId id, bool has_succeeded);

  // Call when a request of a more urgent class finds a disk write that has been in progress for
  // `write_delay`. If that is long and requests are queued here, they start at a lower rate for
  // a few seconds. See journal/head-of-line-blocking.md.
  void record_urgent_request(Duration write_delay);

  // Returns whether other keys have caused the queue.
  bool is_below_share(const std::string& key_name) const { return queue_.is_below_share(key_name); }
  // Returns that of the last request that left the queue, or 0 if it is empty.
  Duration get_queue_delay() const { return queue_.is_empty() ? 0s : last_queue_delay_; }

 private:
  struct QueuedRequest {
    uint64_t size_bytes = 0;
    MonotonicTime arrival_time;
    MonotonicTime deadline;
    Callback<Grant> start;
  };

  struct ActiveRequest {
    uint64_t size_bytes = 0;
    // The value of `active_bytes_` once this request had started.
    uint64_t concurrent_bytes = 0;
    MonotonicTime start_time;
  };

  // Returns the pause after a request, as a fraction of its latency.
  double get_pause_ratio(MonotonicTime time) const;
  bool can_start_request(MonotonicTime time) const;
  void schedule_slice();
  // Starts requests for a small part of one loop iteration.
  void run_slice();
  void start_next_request(MonotonicTime time);
  void release_stalled_requests(MonotonicTime time);
  Duration get_target_latency() const;
  Duration get_max_target_latency() const;
  // Returns when the oldest active request counts as stalled.
  MonotonicTime get_stall_time() const;

  const RequestSchedulerOptions& options_;
  Scheduler& scheduler_;
  FairQueue<QueuedRequest> queue_;
  // The last submitted request found `queue_` empty and room in the window.
  bool uses_spare_capacity_ = false;
  absl::btree_map<ExecutionId, ActiveRequest> active_requests_;
  ExecutionId last_id_ = 0;
  // Whether the `start` of `last_id_` is running.
  bool is_starting_ = false;
  uint64_t active_bytes_ = 0;
  uint64_t window_bytes_ = options_.min_window_bytes;
  std::optional<Duration> min_latency_;
  Duration last_queue_delay_{};
  // The pause ratio is `pause_ratio_` at `pause_ratio_time_`, and decays from then on.
  double pause_ratio_ = 0;
  MonotonicTime pause_ratio_time_;
  MonotonicTime pause_end_time_ = MonotonicTime::min();
  // Set from schedule_slice() to the end of that slice.
  std::optional<MonotonicTime> slice_request_time_;
  Timer timer_;
};

}  // namespace reckon
