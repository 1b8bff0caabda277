#pragma once

#include "runtime/task.h"

namespace reckon {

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

  bool is_running() const { return scope_.get_task_count() > 0; }

 private:
  Task<void> run_while_requested() {
    while (is_requested_) {
      co_await wait_for_iteration_end(scheduler_);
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
