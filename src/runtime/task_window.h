#pragma once

#include <deque>

#include "runtime/task.h"

namespace reckon {

// Runs at most `max_task_count` tasks concurrently, and cancels them on destruction.
class TaskWindow {
 public:
  explicit TaskWindow(size_t max_task_count) : max_task_count_(max_task_count) {}

  // Completes once `task` has started. Concurrent callers are served in order.
  Task<void> start_task(Task<void> task) {
    if (++task_count_ > max_task_count_) {
      const Future<> slot = slot_waiters_.emplace_back();
      co_await slot;
    }
    tasks_.spawn(run_task(std::move(task)));
  }

  // At most one task may wait here.
  Task<void> wait_until_idle() {
    idle_ = {};
    if (task_count_ > 0) co_await idle_;
  }

 private:
  Task<void> run_task(Task<void> task) {
    co_await task;
    // A resumed waiter may destroy this window.
    if (--task_count_ == 0) {
      idle_.get_callback()();
    } else if (!slot_waiters_.empty()) {
      const auto grant_slot = slot_waiters_.front().get_callback();
      slot_waiters_.pop_front();
      grant_slot();
    }
  }

  size_t max_task_count_;
  // Includes `slot_waiters_`, so a caller of start_task() may be cancelled only with the window.
  size_t task_count_ = 0;
  std::deque<Future<>> slot_waiters_;
  Future<> idle_;
  TaskScope tasks_;
};

}  // namespace reckon
