#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/callback.h"

namespace reckon::net {

// Runs blocking work. Starts a thread only when every existing one is busy. Callers bound the
// queue, by limiting their own work in flight.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for running work and discards queued work.
  ~ThreadPool();

  // Runs `work` before it returns if the pool has no thread and the process cannot start one.
  void submit(Callback<> work);
  void wait_until_idle();

 private:
  void run_worker();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::condition_variable became_idle_;
  std::deque<Callback<>> queue_;
  // Queued and running work items.
  size_t unfinished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace reckon::net
