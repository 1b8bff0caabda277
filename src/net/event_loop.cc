#include "net/event_loop.h"

#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <csignal>

#include "common/allocation_failure.h"
#include "common/assertion.h"

namespace reckon {
namespace {

// Bounds how long normal descriptors delay timers, output and high-priority descriptors.
constexpr Duration kMaxDispatchDuration = 2ms;
// Replaces it while more descriptors of medium priority are ready than one poll collects.
constexpr Duration kBackloggedDispatchDuration = 500us;
// Bounds a chain of deferred callbacks, each deferring the next, within one iteration.
constexpr int kMaxDeferredRoundCount = 8;

// An eventfd. It is never closed, because a signal handler may run on any thread at any time.
std::atomic<int> signal_descriptor = -1;

void handle_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  const uint64_t increment = 1;
  std::ignore = ::write(signal_descriptor, &increment, sizeof increment);
  errno = saved_errno;
}

FileDescriptor create_eventfd() {
  return net::adopt_descriptor_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
}

std::mt19937_64 create_random_generator() {
  std::array<uint32_t, 6> words{};
  RECKON_ASSERT(::getentropy(words.data(), sizeof words) == 0, "errno is {}", errno);
  std::seed_seq seed(words.begin(), words.end());
  return std::mt19937_64(seed);
}

}  // namespace

EventLoop::EventLoop(size_t max_background_thread_count)
    : timer_descriptor_(net::adopt_descriptor_or_throw(
          ::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")),
      random_generator_(create_random_generator()),
      wakeup_descriptor_(create_eventfd()),
      background_threads_(max_background_thread_count) {
  // Edge triggering reports each expiry and each write, so neither descriptor needs a read.
  watch_descriptor(timer_descriptor_.get(), EPOLLIN | EPOLLET,
                   [this](uint32_t) { armed_deadline_ = MonotonicTime::max(); });
  watch_descriptor(wakeup_descriptor_.get(), EPOLLIN | EPOLLET, [](uint32_t) {});
}

Result<void> EventLoop::run() {
  do {
    run_iteration();
  } while (!has_failed() && !is_stop_requested_.exchange(false));
  // A callback posted before stop() runs, even if the last poll preceded both calls.
  run_posted_callbacks();
  background_threads_.wait_until_idle();
  if (error_) return tl::unexpected(*error_);
  return {};
}

void EventLoop::run_until(absl::FunctionRef<bool()> is_done) {
  run_callbacks(output_callbacks_);
  while (!has_failed() && !is_done()) run_iteration();
}

void EventLoop::run_iteration() {
  const bool may_block = deferred_callbacks_.empty() && output_callbacks_.empty() &&
                         !is_stop_requested_ && !has_failed();
  if (may_block) {
    wait_for_events();
  } else {
    poller_.poll(/*may_block=*/false);
  }
  run_posted_callbacks();
  dispatch_descriptors();
  run_expired_timers();
  for (int round = 0; round < kMaxDeferredRoundCount && !deferred_callbacks_.empty(); ++round) {
    run_callbacks(deferred_callbacks_);
  }
  run_callbacks(output_callbacks_);
}

void EventLoop::wait_for_events() {
  arm_timer_descriptor();
  const MonotonicTime start_time = get_time();
  const MonotonicTime spin_deadline = start_time + net::SpinPolicy::kMaxSpinDuration;
  if (!spin_policy_.should_spin() || !spin_for_events(spin_deadline)) {
    poller_.poll(/*may_block=*/true);
  }
  const MonotonicTime end_time = get_time();
  spin_policy_.record_wait(end_time - start_time);
  busy_detector_.record_wait(start_time, end_time);
}

bool EventLoop::spin_for_events(MonotonicTime deadline) {
  bool has_events = false;
  while (!has_events && get_time() < deadline) {
    has_events = poller_.poll(/*may_block=*/false);
    // The thread that would cause the event may be waiting for this core.
    if (!has_events) std::this_thread::yield();
  }
  return has_events;
}

// Leaves an earlier deadline armed: a rare spurious wakeup costs less than a system call for each
// cancelled timer.
void EventLoop::arm_timer_descriptor() {
  const std::optional<MonotonicTime> deadline = timers_.get_next_deadline();
  if (!deadline || *deadline >= armed_deadline_) return;
  armed_deadline_ = *deadline;
  const Duration since_boot = deadline->time_since_epoch();
  const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
  ::timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void EventLoop::dispatch_descriptors() {
  for (const Priority priority : {Priority::High, Priority::Medium}) {
    while (!has_failed() && poller_.dispatch_next(priority)) {
    }
  }
  Duration max_duration = kMaxDispatchDuration * emulated_process_count_;
  if (poller_.was_medium_batch_full()) max_duration = kBackloggedDispatchDuration;
  const MonotonicTime deadline =
      get_time() + (std::exchange(is_normal_dispatch_limited_, false) ? 0s : max_duration);
  for (size_t batch_count = 1;; ++batch_count) {
    while (!has_failed() && poller_.dispatch_next(Priority::Normal)) {
      if (get_time() >= deadline) return;
    }
    if (batch_count >= emulated_process_count_ || !poller_.was_batch_full()) return;
    poller_.poll(/*may_block=*/false);
  }
}

void EventLoop::run_expired_timers() {
  const MonotonicTime time = get_time();
  while (!has_failed()) {
    Callback<> callback = timers_.pop_expired(time);
    if (!callback) return;
    callback();
  }
}

void EventLoop::run_callbacks(std::vector<Callback<>>& callbacks) {
  if (callbacks.empty()) return;
  running_callbacks_.swap(callbacks);
  for (Callback<>& callback : running_callbacks_) {
    if (!has_failed()) std::exchange(callback, nullptr)();
  }
  running_callbacks_.clear();
}

void EventLoop::run_posted_callbacks() {
  std::vector<Callback<>> callbacks;
  {
    const std::lock_guard lock(posted_mutex_);
    callbacks.swap(posted_callbacks_);
    if (has_posted_allocation_failure_) stop_with_error(make_allocation_error());
  }
  run_callbacks(callbacks);
}

void EventLoop::stop() {
  // The lock keeps run() from returning, and the loop from being destroyed, before the write.
  const std::lock_guard lock(posted_mutex_);
  is_stop_requested_ = true;
  ::eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::post(Callback<> callback) {
  std::unique_lock lock(posted_mutex_);
  const bool needs_wakeup = posted_callbacks_.empty();
  posted_callbacks_.push_back(std::move(callback));
  lock.unlock();
  if (needs_wakeup) ::eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::post_wakeup() const { ::eventfd_write(wakeup_descriptor_.get(), 1); }

void EventLoop::post_allocation_failure() {
  const std::lock_guard lock(posted_mutex_);
  has_posted_allocation_failure_ = true;
  ::eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::handle_termination_signals(Callback<> callback) {
  signal_descriptor = create_eventfd().release();
  watch_descriptor(signal_descriptor, EPOLLIN | EPOLLET,
                   [callback = std::move(callback)](uint32_t) mutable { callback(); });
  struct sigaction action = {};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGTERM, SIGINT}) ::sigaction(signal_number, &action, nullptr);
}

void EventLoop::watch_descriptor(int descriptor, uint32_t events, Callback<uint32_t> callback) {
  poller_.add(descriptor, events, std::move(callback));
}

void EventLoop::watch_descriptor(int descriptor, Callback<> on_readable) {
  watch_descriptor(descriptor, EPOLLIN,
                   [on_readable = std::move(on_readable)](uint32_t) mutable { on_readable(); });
  set_watch_priority(descriptor, Priority::High);
}

void EventLoop::set_watched_events(int descriptor, uint32_t events) {
  poller_.set_events(descriptor, events);
}

void EventLoop::set_watch_priority(int descriptor, Priority priority) {
  poller_.set_priority(descriptor, priority);
}

void EventLoop::unwatch_descriptor(int descriptor) { poller_.remove(descriptor); }

MonotonicTime EventLoop::get_time() const {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

WallTime EventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

uint64_t EventLoop::generate_random() { return random_generator_(); }

TimerId EventLoop::start_timer(Duration delay, Callback<> callback) {
  const MonotonicTime time = get_time();
  // Destructors start timers, and cannot throw.
  try {
    return timers_.add(time + std::clamp(delay, Duration::zero(), MonotonicTime::max() - time),
                       std::move(callback));
  } catch (const std::bad_alloc&) {
    stop_with_error(make_allocation_error());
    return {};
  }
}

void EventLoop::cancel_timer(TimerId id) { timers_.cancel(id); }

void EventLoop::defer(Callback<> callback) { deferred_callbacks_.push_back(std::move(callback)); }

void EventLoop::defer_output(Callback<> callback) {
  output_callbacks_.push_back(std::move(callback));
}

void EventLoop::run_in_background(Callback<> work, Callback<> on_done) {
  background_threads_.submit(
      [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
        work();
        try {
          // `work` is destroyed on the loop's thread, where its captures were created.
          post([work = std::move(work), on_done = std::move(on_done)]() mutable {
            work = nullptr;
            on_done();
          });
        } catch (const std::bad_alloc&) {
          post_allocation_failure();
        }
      });
}

void EventLoop::stop_with_error(Error error) {
  if (!error_) error_ = std::move(error);
}

}  // namespace reckon
