#pragma once

#include "bench/client_group.h"
#include "bench/history_writer.h"
#include "bench/scan_phase.h"

namespace reckon::bench {

// One thread's share of a benchmark. Each phase blocks the calling thread, and returns with no
// operation in flight.
class Worker {
 public:
  // `options` and `key_states` must outlive the worker.
  Worker(const BenchOptions& options, SharedKeyStates& key_states, uint32_t thread_index);

  Result<void> fetch_maps();
  Result<void> preload_objects();
  Result<void> run_timed_phase(MonotonicTime start_time,
                               const std::atomic<MonotonicTime>& end_time);
  Result<void> read_written_keys();

  // Lacks the times, which all workers share.
  const BenchResult& get_result() const { return result_; }

  // The remaining methods are thread-safe.

  // Makes the timed phase notice an earlier end time.
  void wake_up();
  // Makes the current phase and all later ones fail with `error`, after their operations in flight.
  void cancel_phases(Error error);
  // Counts the completions of the current phase.
  uint64_t get_completed_count() const { return completed_count_.load(std::memory_order_relaxed); }

 private:
  KeySequence get_key_share(KeyClass key_class, uint64_t key_count) const;
  size_t limit_concurrency(size_t process_limit) const;
  Result<void> run_phase(Phase& phase);
  size_t take_send_budget();
  void send_operations(MonotonicTime now);
  void handle_reply(const Operation& operation, const Reply& reply, uint64_t client_number,
                    MapStamp map_stamp);

  const BenchOptions& options_;
  const SharedKeyStates& key_states_;
  const uint32_t thread_index_;
  EventLoop loop_;
  // Random. The client with serial number i has id `worker_id_ + i` in the history.
  const uint64_t worker_id_;
  ClientGroup clients_;
  KeySpace key_space_;
  OperationGenerator generator_;
  std::optional<HistoryWriter> history_;
  Timer wakeup_timer_{loop_};

  // Null between phases.
  Phase* phase_ = nullptr;
  size_t in_flight_count_ = 0;
  // Since the last call to send_operations().
  size_t recent_reply_count_ = 0;
  size_t next_client_index_ = 0;
  std::atomic<uint64_t> completed_count_ = 0;
  // No operation is sent once this holds an error.
  Result<void> status_;
  BenchResult result_;
};

}  // namespace reckon::bench
