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
  if (threads_.size() < std::min(unfinished_count_ + 1, max_thread_count_)) {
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
    lock.unlock();
    work();
    work = nullptr;
    lock.lock();
    if (--unfinished_count_ == 0) became_idle_.notify_all();
  }
}

}  // namespace reckon::net
