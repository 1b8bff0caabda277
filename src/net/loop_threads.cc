#include "net/loop_threads.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <system_error>

#include "common/assertion.h"
#include "common/event_counter.h"

namespace reckon::net {

void LoopThreads::run_turns() {
  is_running_ = true;
  run_thread(/*is_owner=*/true);
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  epoll_descriptor_ = {};
  stop_descriptor_ = {};
  is_running_ = false;
  is_stopping_ = false;
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

bool LoopThreads::reserve_thread() {
  const size_t job_count = job_count_;
  if (!is_running_ || job_count >= max_job_count_) return false;
  if (job_count < threads_.size()) return true;
  if (threads_.empty() && !create_descriptors()) return false;
  try {
    threads_.emplace_back([this] { run_thread(/*is_owner=*/false); });
    return true;
  } catch (const std::system_error&) {
    RECKON_COUNT_EVENT("thread_limit_reached");
    return false;
  }
}

bool LoopThreads::create_descriptors() {
  epoll_descriptor_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  stop_descriptor_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // It is never read, so one write wakes every thread.
  epoll_event event{.events = EPOLLIN};
  return ::epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, stop_descriptor_.get(), &event) == 0 &&
         watch_poller(EPOLL_CTL_ADD, /*events=*/0);
}

bool LoopThreads::watch_poller(int operation, uint32_t events) const {
  epoll_event event{.events = events | EPOLLONESHOT};
  return ::epoll_ctl(epoll_descriptor_.get(), operation, options_.poller_descriptor, &event) == 0;
}

void LoopThreads::run_thread(bool is_owner) {
  while (is_owner || wait_for_ownership()) {
    TurnEnd end{.is_final = true};
    try {
      end = options_.run_turn();
    } catch (...) {
      exception_ = std::current_exception();
    }
    if (end.is_final) {
      // The loop stays owned, so no further turn starts.
      is_stopping_ = true;
      if (!threads_.empty()) ::eventfd_write(stop_descriptor_.get(), 1);
      return;
    }
    is_owner = release_loop(std::move(end.job));
  }
}

// A thread that wakes while the loop is owned has used up the one-shot event, which the owner's
// release renews.
bool LoopThreads::wait_for_ownership() {
  while (!is_stopping_) {
    epoll_event event{};
    const int count = ::epoll_wait(epoll_descriptor_.get(), &event, 1, /*timeout=*/-1);
    RECKON_ASSERT(count > 0 || errno == EINTR, "epoll_wait failed with errno {}", errno);
    if (count > 0 && !is_owned_.exchange(true)) return true;
  }
  return false;
}

bool LoopThreads::release_loop(Callback<> job) noexcept {
  if (job) ++job_count_;
  is_owned_ = false;
  RECKON_ASSERT(watch_poller(EPOLL_CTL_MOD, EPOLLIN), "epoll_ctl failed with errno {}", errno);
  if (!job) return false;
  std::exchange(job, nullptr)();
  --job_count_;
  if (is_owned_.exchange(true)) {
    options_.on_contended_job_end();
    return false;
  }
  RECKON_ASSERT(watch_poller(EPOLL_CTL_MOD, 0), "epoll_ctl failed with errno {}", errno);
  return true;
}

}  // namespace reckon::net
