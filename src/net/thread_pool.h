#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/callback.h"

namespace reckon::net {

// Runs blocking work. Starts a thread only when every existing one is busy. Callers bound the
// queue, by limiting their own work in flight.
//
// Writes to a stalled disk can block every thread, although its reads still work. So while no work
// has started for `stall_timeout`, the pool may grow to four times `max_thread_count`.
class ThreadPool {
 public:
  struct Serial {};

  explicit ThreadPool(size_t max_thread_count,
                      std::chrono::milliseconds stall_timeout = std::chrono::seconds(1))
      : max_thread_count_(max_thread_count), stall_timeout_(stall_timeout) {}
  // Runs one work item at a time, in order, however long one takes.
  explicit ThreadPool(Serial /*serial*/) : max_thread_count_(1) {}
  // Waits for running work and discards queued work.
  ~ThreadPool();

  // Runs `work` before it returns if the pool has no thread and the process cannot start one.
  void submit(Callback<> work);
  void wait_until_idle();

 private:
  bool may_add_thread() const;
  void run_worker();

  const size_t max_thread_count_;
  const std::optional<std::chrono::milliseconds> stall_timeout_;
  std::mutex mutex_;
  // When a thread was last created or took work.
  std::chrono::steady_clock::time_point last_start_time_;
  std::condition_variable work_available_;
  std::condition_variable became_idle_;
  std::deque<Callback<>> queue_;
  // Queued and running work items.
  size_t unfinished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace reckon::net
