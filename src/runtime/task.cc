#include "runtime/task.h"

#include <new>

#include "common/assertion.h"

namespace reckon {
namespace task_internal {

struct Root {
  Task<void> task;
  // Null after cancellation.
  TaskScope* scope;
  std::list<Root*>::iterator position;
  bool is_running = false;
};

void resume_task(Root& root, std::coroutine_handle<> handle) {
  root.is_running = true;
  handle.resume();
  root.is_running = false;
  if (root.scope != nullptr) {
    if (!root.task.await_ready()) return;
    root.scope->roots_.erase(root.position);
  }
  delete &root;
}

void check_no_waiter(std::coroutine_handle<> waiter) {
  RECKON_ASSERT(!waiter, "a second task awaits a Future that already has a waiter");
}

void rethrow_allocation_failure() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    std::terminate();
  }
}

}  // namespace task_internal

void TaskScope::spawn(Task<void> task) {
  auto* const root = new task_internal::Root{std::move(task), this};
  root->position = roots_.insert(roots_.end(), root);
  root->task.handle_.promise().root = root;
  task_internal::resume_task(*root, root->task.handle_);
}

void TaskScope::cancel_all() {
  while (!roots_.empty()) {
    task_internal::Root* const root = roots_.front();
    roots_.pop_front();
    root->scope = nullptr;
    if (!root->is_running) delete root;
  }
}

Task<void> sleep_for(Scheduler& scheduler, Duration delay) {
  const Future<> expiry;
  Timer timer(scheduler);
  timer.start(delay, expiry.get_callback());
  co_await expiry;
}

Future<> wait_for_iteration_end(Scheduler& scheduler) {
  Future<> iteration_end;
  scheduler.defer(iteration_end.get_callback());
  return iteration_end;
}

}  // namespace reckon
