#pragma once

#include <optional>

#include "common/units.h"
#include "reckon/error.h"
#include "runtime/callback.h"

namespace reckon {

// Timers fire in the order of their ids.
struct TimerId {
  MonotonicTime deadline;
  uint64_t number = 0;

  friend auto operator<=>(const TimerId&, const TimerId&) = default;
};

// The only source of time, randomness and concurrency for protocol code. The event loop implements
// it in production and the simulator in tests. Every method is called, and every callback runs, on
// one thread. No callback runs inside the call that registers it.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Reads the clock on every call, so the result is safe for lease checks after a pause.
  virtual MonotonicTime get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  // Returns the CPU time that this thread has used.
  virtual Duration get_cpu_time() const = 0;

  // Returns 64 uniform bits. Suitable for ids and jitter, not for secrets.
  virtual uint64_t generate_random() = 0;

  virtual TimerId start_timer(Duration delay, Callback<> callback) = 0;
  // Has no effect if the timer has fired or was cancelled.
  virtual void cancel_timer(TimerId id) = 0;

  // Runs `callback` after the events of the current loop iteration, so that their work is batched.
  virtual void defer(Callback<> callback) = 0;

  // Runs `work`, which may block, on another thread, and then `on_done` on this one. Work items may
  // run concurrently and in any order.
  virtual void run_in_background(Callback<> work, Callback<> on_done) = 0;

  // Ends the process with `error`. The call returns, but no later callback runs and no later frame
  // is sent.
  virtual void stop_with_error(Error error) = 0;
};

// A restartable timer that is cancelled on destruction.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any earlier deadline. `function` may restart or destroy the timer.
  template <typename Function>
  void start(Duration delay, Function function) {
    cancel();
    id_ = scheduler_.start_timer(delay, [this, function = std::move(function)]() mutable {
      id_.reset();
      function();
    });
  }

  void cancel() {
    if (id_) scheduler_.cancel_timer(*std::exchange(id_, std::nullopt));
  }

  bool is_running() const { return id_.has_value(); }

 private:
  Scheduler& scheduler_;
  std::optional<TimerId> id_;
};

}  // namespace reckon
