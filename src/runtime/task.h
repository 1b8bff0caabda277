#pragma once

// Single-threaded coroutines for protocols with several steps.
//
//   Task<void> Peering::run() {
//     Future<Result<SealReply>> reply = messenger.call(address, request, {.timeout = 1s});
//     if (!co_await reply) co_await sleep_for(scheduler, 10ms);
//   }
//   scope.spawn(run());
//
// A task is cancelled by destroying its frame at a suspension point, which runs the destructors of
// its local variables. A spawned coroutine takes its parameters by value and is never a capturing
// lambda. Any state outside the frame may change across a co_await.

#include <coroutine>
#include <exception>
#include <list>
#include <memory>
#include <optional>
#include <variant>

#include "runtime/scheduler.h"

namespace reckon {

class TaskScope;

namespace task_internal {

// A chain of coroutines that await each other, started by TaskScope::spawn().
struct Root;

// Resumes `handle`, then destroys `root` if it has finished or was cancelled while running.
void resume_task(Root& root, std::coroutine_handle<> handle);

// Aborts unless `waiter` is null. A replaced waiter would never resume.
void check_no_waiter(std::coroutine_handle<> waiter);

// Passes a current std::bad_alloc to the caller of the event loop, which must then never use that
// loop's state again. Any other exception terminates the process.
[[noreturn]] void rethrow_allocation_failure();

struct PromiseBase {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
      return handle.promise().continuation;
    }
  };

  std::suspend_always initial_suspend() { return {}; }
  FinalAwaiter final_suspend() noexcept { return {}; }
  void unhandled_exception() { rethrow_allocation_failure(); }

  Root* root = nullptr;
  std::coroutine_handle<> continuation = std::noop_coroutine();
};

template <typename T>
struct ValuePromise : PromiseBase {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct ValuePromise<void> : PromiseBase {
  void return_void() {}
  void take_value() {}
};

}  // namespace task_internal

// A coroutine that starts when it is awaited or spawned.
template <typename T>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ValuePromise<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return handle_.done(); }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    handle_.promise().root = caller.promise().root;
    handle_.promise().continuation = caller;
    return handle_;
  }

  T await_resume() { return handle_.promise().take_value(); }

 private:
  friend class TaskScope;
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// The result of an operation that has already started. One task may await it, once. A second
// concurrent waiter aborts the process.
template <typename T = std::monostate>
class [[nodiscard]] Future {
  struct State {
    std::optional<T> value;
    task_internal::Root* root = nullptr;
    std::coroutine_handle<> waiter;
  };

  struct Awaiter {
    ~Awaiter() { state->waiter = nullptr; }

    bool await_ready() const { return state->value.has_value(); }

    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> caller) {
      task_internal::check_no_waiter(state->waiter);
      state->root = caller.promise().root;
      state->waiter = caller;
    }

    T await_resume() { return std::move(*state->value); }

    std::shared_ptr<State> state;
  };

 public:
  // Returns a copyable function that sets the value from its arguments and resumes the waiting
  // task before it returns. Only the first call has an effect. It may outlive the future.
  auto get_callback() const {
    return [state = state_](auto&&... arguments) {
      if (state->value) return;
      state->value.emplace(std::forward<decltype(arguments)>(arguments)...);
      if (state->waiter) task_internal::resume_task(*state->root, state->waiter);
    };
  }

  bool is_ready() const { return state_->value.has_value(); }

  Awaiter operator co_await() const { return {state_}; }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Owns running tasks, and cancels them on destruction. Declare it after the members that they use.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` until it first suspends.
  void spawn(Task<void> task);

  // Destroys the suspended tasks. A task that is on the call stack continues until it next
  // suspends.
  void cancel_all();

  size_t get_task_count() const { return roots_.size(); }

 private:
  friend void task_internal::resume_task(task_internal::Root& root, std::coroutine_handle<> handle);

  std::list<task_internal::Root*> roots_;
};

// Passes the result of `task` to `on_done`.
template <typename T, typename Function>
Task<void> forward_result(Task<T> task, Function on_done) {
  on_done(co_await task);
}

// Runs `task` in `scope`, concurrently with the caller.
template <typename T>
Future<T> start_task(TaskScope& scope, Task<T> task) {
  Future<T> result;
  scope.spawn(forward_result(std::move(task), result.get_callback()));
  return result;
}

Task<void> sleep_for(Scheduler& scheduler, Duration delay);

// Completes after the events of the current loop iteration; see Scheduler::defer().
Future<> wait_for_iteration_end(Scheduler& scheduler);

}  // namespace reckon
