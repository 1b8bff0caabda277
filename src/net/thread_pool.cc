#include "net/thread_pool.h"

#include "common/event_counter.h"

namespace reckon::net {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::submit(Callback<> work) {
  std::unique_lock lock(mutex_);
  if (threads_.size() <= unfinished_count_ && may_add_thread()) {
    last_start_time_ = std::chrono::steady_clock::now();
    try {
      threads_.emplace_back([this] { run_worker(); });
    } catch (const std::system_error&) {
      RECKON_COUNT_EVENT("thread_limit_reached");
    }
  }
  if (threads_.empty()) {
    lock.unlock();
    return work();
  }
  queue_.push_back(std::move(work));
  ++unfinished_count_;
  lock.unlock();
  work_available_.notify_one();
}

bool ThreadPool::may_add_thread() const {
  constexpr size_t kStalledThreadFactor = 4;
  return threads_.size() < max_thread_count_ ||
         (stall_timeout_ && threads_.size() < kStalledThreadFactor * max_thread_count_ &&
          std::chrono::steady_clock::now() - last_start_time_ >= *stall_timeout_);
}

void ThreadPool::wait_until_idle() {
  std::unique_lock lock(mutex_);
  became_idle_.wait(lock, [&] { return unfinished_count_ == 0; });
}

void ThreadPool::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    work_available_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) return;
    Callback<> work = std::move(queue_.front());
    queue_.pop_front();
    last_start_time_ = std::chrono::steady_clock::now();
    lock.unlock();
    work();
    work = nullptr;
    lock.lock();
    if (--unfinished_count_ == 0) became_idle_.notify_all();
  }
}

}  // namespace reckon::net
