#pragma once

#include "net/thread_pool.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// Returns a job that posts the result of the blocking `operation` to `on_done`. It destroys
// `operation` outside the loop, because closing a file can wait for the disk.
template <typename Operation, typename OnDone>
Callback<> build_disk_job(PollingScheduler& scheduler, Operation operation, OnDone on_done) {
  return [&scheduler, operation = std::optional(std::move(operation)),
          on_done = std::move(on_done)]() mutable {
    auto result = (*operation)();
    operation.reset();
    scheduler.post([result = std::move(result), on_done = std::move(on_done)]() mutable {
      on_done(std::move(result));
    });
  };
}

// Runs blocking disk operations: on the calling thread if the scheduler can release it, and
// otherwise on threads of its own.
class DiskThreads {
 public:
  DiskThreads(PollingScheduler& scheduler, size_t max_thread_count)
      : scheduler_(scheduler), threads_(max_thread_count) {}

  // Passes the result of `operation` to `on_done` on the loop, never inside this call.
  template <typename Operation, typename OnDone>
  void start_operation(Operation operation, OnDone on_done) {
    Callback<> job =
        build_disk_job(scheduler_, std::move(operation), guard_.bind(std::move(on_done)));
    scheduler_.can_run_job() ? scheduler_.run_job(std::move(job)) : threads_.submit(std::move(job));
  }

 private:
  PollingScheduler& scheduler_;
  net::ThreadPool threads_;
  LifetimeGuard guard_;
};

}  // namespace reckon
