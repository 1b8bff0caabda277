#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <random>
#include <vector>

#include "common/file_descriptor.h"
#include "net/busy_detector.h"
#include "net/io_thread_pool.h"
#include "net/poller.h"
#include "net/spin_policy.h"
#include "net/thread_pool.h"
#include "net/timer_queue.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// The production Scheduler, over epoll. One iteration runs posted callbacks, descriptor
// callbacks, due timers and deferred callbacks, in that order. Any number of transports may share a
// loop; it must outlive them.
//
// Only stop() and the post methods are thread-safe. Call the other methods from a callback, or
// while run() is not executing.
class EventLoop final : public PollingScheduler {
 public:
  using Priority = net::Poller::Priority;

  // Background threads start on demand. Throws std::system_error if the process has no descriptors
  // left.
  explicit EventLoop(size_t max_background_thread_count = 4);

  // Runs callbacks until stop(), or until stop_with_error(), whose error it returns. Before it
  // returns it waits for all background work, so the caller may then destroy what that work uses.
  // After stop() it may be called again.
  Result<void> run();

  // Runs callbacks until `is_done` returns true at the end of an iteration, or until has_failed().
  // For blocking calls: it needs fewer system calls than run() with stop().
  void run_until(absl::FunctionRef<bool()> is_done);

  // Makes the current or next run() return at the end of its iteration.
  void stop();

  void post(Callback<> callback) override;

  // Ends the loop's wait for events, so that run_until() evaluates `is_done`. Allocates nothing.
  void post_wakeup() const;
  // Makes the loop stop with an error, for a thread that has no memory to call post().
  void post_allocation_failure();

  // Runs `callback` after each SIGTERM or SIGINT. At most one loop in a process may call this.
  void handle_termination_signals(Callback<> callback);

  // Calls `callback(ready_events)` in each iteration in which `descriptor` has any of the epoll
  // `events`, such as EPOLLIN. Call unwatch_descriptor() before closing the descriptor; a callback
  // may do so for any descriptor.
  void watch_descriptor(int descriptor, uint32_t events, Callback<uint32_t> callback);
  void set_watched_events(int descriptor, uint32_t events);
  // High-priority descriptors are served first in each iteration, however many others are ready.
  // Those of medium priority follow, and shorten the turn of normal ones while a batch is full.
  // Both must be level-triggered.
  void set_watch_priority(int descriptor, Priority priority);
  // Must precede any use of Priority::Medium. Like the constructor, it opens a descriptor or
  // throws, so it belongs to the start of a process.
  void enable_medium_priority() { poller_.enable_medium_priority(); }
  // Makes the next dispatch of normal descriptors serve only one, because high-priority work
  // remains.
  void limit_normal_dispatch() { is_normal_dispatch_limited_ = true; }
  // For a loop that stands for `count` processes. Each of those would read its replies before its
  // timers, so the time for normal descriptors in each iteration is multiplied by `count`.
  void set_emulated_process_count(size_t count) { emulated_process_count_ = count; }
  bool detect_busy_loop() { return busy_detector_.detect_busy_loop(get_time()); }
  // See SpinPolicy.
  void record_large_frame() { spin_policy_.record_large_frame(); }
  // For a process that answers in batches, so that an earlier wakeup would speed up no reply.
  void disable_spinning() { spin_policy_.disable_spinning(); }
  void unwatch_descriptor(int descriptor) override;
  // Watches for EPOLLIN with high priority, so that disk completions precede new requests.
  void watch_descriptor(int descriptor, Callback<> on_readable) override;

  // Runs `callback` after the deferred callbacks of this iteration, to send what they have queued.
  void defer_output(Callback<> callback);

  // The transports of this loop share them.
  net::IoThreadPool& get_io_threads() { return io_threads_; }

  // Whether stop_with_error() was called.
  bool has_failed() const { return error_.has_value(); }

  MonotonicTime get_time() const override;
  WallTime get_wall_time() const override;
  uint64_t generate_random() override;
  TimerId start_timer(Duration delay, Callback<> callback) override;
  void cancel_timer(TimerId id) override;
  void defer(Callback<> callback) override;
  void run_in_background(Callback<> work, Callback<> on_done) override;
  void stop_with_error(Error error) override;

 private:
  void run_iteration();
  void dispatch_descriptors();
  void run_expired_timers();
  // Empties `callbacks` and runs them. Callbacks that they add stay in it.
  void run_callbacks(std::vector<Callback<>>& callbacks);
  void run_posted_callbacks();
  void wait_for_events();
  bool spin_for_events(MonotonicTime deadline);
  void arm_timer_descriptor();

  net::Poller poller_;
  bool is_normal_dispatch_limited_ = false;
  size_t emulated_process_count_ = 1;
  net::SpinPolicy spin_policy_;
  net::BusyDetector busy_detector_;
  net::TimerQueue timers_;
  FileDescriptor timer_descriptor_;
  MonotonicTime armed_deadline_ = MonotonicTime::max();
  std::vector<Callback<>> deferred_callbacks_;
  std::vector<Callback<>> output_callbacks_;
  std::vector<Callback<>> running_callbacks_;
  std::mt19937_64 random_generator_;
  std::optional<Error> error_;

  std::atomic<bool> is_stop_requested_ = false;
  FileDescriptor wakeup_descriptor_;
  std::mutex posted_mutex_;
  std::vector<Callback<>> posted_callbacks_;
  bool has_posted_allocation_failure_ = false;

  // Declared last, because their threads use the members above.
  net::ThreadPool background_threads_;
  net::IoThreadPool io_threads_{[this] { post_allocation_failure(); }};
};

}  // namespace reckon
