#pragma once

#include "bench/worker.h"

namespace reckon::bench {

// Runs the phases of a benchmark on one thread for each worker. SIGINT or SIGTERM ends the timed
// phase early, and cancels any other phase.
class BenchRunner {
 public:
  using ProgressHandler =
      std::function<void(std::string_view phase_name, uint64_t operation_count)>;

  // `on_progress` runs on the calling thread, several times a second.
  BenchRunner(BenchOptions options, ProgressHandler on_progress);

  // Starts the clients, preloads the objects and runs the timed phase.
  Result<void> run_load();

  // Reads back every key that may have been written.
  Result<void> run_final_read();

  BenchResult get_result() const;

 private:
  Result<void> run_workers(std::string_view phase_name,
                           const std::function<Result<void>(Worker&)>& run_worker);
  void report_progress(std::string_view phase_name);
  Result<void> run_timed_phase();
  void handle_termination_signal();
  void cancel_workers(const Error& error);

  const BenchOptions options_;
  ProgressHandler on_progress_;
  EventLoop loop_;
  Timer progress_timer_{loop_};
  SharedKeyStates key_states_;
  std::deque<Worker> workers_;

  Duration startup_duration_{};
  bool is_in_timed_phase_ = false;
  WallTime wall_start_time_;
  MonotonicTime start_time_;
  std::atomic<MonotonicTime> end_time_;
};

}  // namespace reckon::bench
