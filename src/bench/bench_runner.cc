#include "bench/bench_runner.h"

#include <thread>

namespace reckon::bench {
namespace {

// Lets every thread start before its first operation is due.
constexpr Duration kStartDelay = 20ms;

}  // namespace

BenchRunner::BenchRunner(BenchOptions options, ProgressHandler on_progress)
    : options_(std::move(options)),
      on_progress_(std::move(on_progress)),
      key_states_(options_.workload) {
  for (uint32_t index = 0; index < options_.thread_count; ++index) {
    workers_.emplace_back(options_, key_states_, index);
  }
  loop_.handle_termination_signals([this] { handle_termination_signal(); });
}

Result<void> BenchRunner::run_load() {
  const MonotonicTime launch_time = loop_.get_time();
  RECKON_RETURN_IF_ERROR(run_workers("start-up", &Worker::fetch_maps));
  startup_duration_ = loop_.get_time() - launch_time;
  if (!options_.skips_preload) {
    RECKON_RETURN_IF_ERROR(run_workers("preload", &Worker::preload_objects));
  }
  return run_timed_phase();
}

Result<void> BenchRunner::run_final_read() {
  return run_workers("final read", &Worker::read_written_keys);
}

BenchResult BenchRunner::get_result() const {
  BenchResult total{.duration = end_time_.load() - start_time_};
  total.series.resize(std::chrono::ceil<std::chrono::seconds>(total.duration).count());
  for (const Worker& worker : workers_) total.merge_from(worker.get_result());
  total.start_time = wall_start_time_;
  total.startup_duration = startup_duration_;
  return total;
}

Result<void> BenchRunner::run_workers(std::string_view phase_name,
                                      const std::function<Result<void>(Worker&)>& run_worker) {
  Result<void> result;
  size_t running_count = workers_.size();
  const auto handle_worker_exit = [&](const Result<void>& worker_result) {
    if (result && !worker_result) {
      result = worker_result;
      cancel_workers(result.error());
    }
    if (--running_count == 0) loop_.stop();
  };
  std::vector<std::jthread> threads;
  threads.reserve(workers_.size());
  for (Worker& worker : workers_) {
    threads.emplace_back(
        [&] { loop_.post(std::bind_front(handle_worker_exit, run_worker(worker))); });
  }
  report_progress(phase_name);
  RECKON_RETURN_IF_ERROR(loop_.run());
  return result;
}

void BenchRunner::report_progress(std::string_view phase_name) {
  progress_timer_.start(200ms, [this, phase_name] {
    uint64_t operation_count = 0;
    for (const Worker& worker : workers_) operation_count += worker.get_completed_count();
    on_progress_(phase_name, operation_count);
    report_progress(phase_name);
  });
}

Result<void> BenchRunner::run_timed_phase() {
  const WallTime wall_time = loop_.get_wall_time();
  wall_start_time_ = std::max(options_.start_time, wall_time + kStartDelay);
  start_time_ = loop_.get_time() + (wall_start_time_ - wall_time);
  end_time_ = start_time_ + options_.duration;
  if (options_.ready_path) RECKON_RETURN_IF_ERROR(OutputFile(*options_.ready_path).open_in_place());

  is_in_timed_phase_ = true;
  Result<void> result = run_workers(
      "load", [this](Worker& worker) { return worker.run_timed_phase(start_time_, end_time_); });
  is_in_timed_phase_ = false;
  return result;
}

void BenchRunner::handle_termination_signal() {
  if (!is_in_timed_phase_) {
    return cancel_workers({ErrorCode::Unavailable, "interrupted by a signal"});
  }
  end_time_ = std::clamp(loop_.get_time(), start_time_, end_time_.load());
  for (Worker& worker : workers_) worker.wake_up();
}

void BenchRunner::cancel_workers(const Error& error) {
  for (Worker& worker : workers_) worker.cancel_phases(error);
}

}  // namespace reckon::bench
