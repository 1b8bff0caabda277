#pragma once

#include "runtime/task.h"

namespace reckon {

// Runs `work` on a background thread, and then passes its result to `on_done` on the loop.
template <typename Work, typename OnDone>
void compute_in_background(Scheduler& scheduler, Work work, OnDone on_done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
  scheduler.run_in_background(
      [result, work = std::move(work)]() mutable { result->emplace(work()); },
      [result, on_done = std::move(on_done)]() mutable { on_done(std::move(**result)); });
}

template <typename Work>
Future<std::invoke_result_t<Work>> compute_in_background(Scheduler& scheduler, Work work) {
  Future<std::invoke_result_t<Work>> result;
  compute_in_background(scheduler, std::move(work), result.get_callback());
  return result;
}

// Runs a coroutine on demand, one run at a time.
class OnDemandTask {
 public:
  OnDemandTask(Scheduler& scheduler, absl::AnyInvocable<Task<void>()> create_task)
      : scheduler_(scheduler), create_task_(std::move(create_task)) {}

  // Ensures that a run starts after this call has returned.
  void request_run() {
    if (std::exchange(is_requested_, true) || scope_.get_task_count() > 0) return;
    scope_.spawn(run_while_requested());
  }

 private:
  Task<void> run_while_requested() {
    while (is_requested_) {
      const Future<> end_of_iteration;
      scheduler_.defer(end_of_iteration.get_callback());
      co_await end_of_iteration;
      is_requested_ = false;
      co_await create_task_();
    }
  }

  Scheduler& scheduler_;
  absl::AnyInvocable<Task<void>()> create_task_;
  bool is_requested_ = false;
  TaskScope scope_;
};

}  // namespace reckon
