#pragma once

#include <vector>

#include "net/event_loop.h"

namespace reckon {

// Tells up to what time an event loop has dispatched all events. That bounds the arrival of a
// socket's next input from below, even if the process was paused while the loop waited.
//
// Epoll reports descriptors in the order in which they became ready. A running loop therefore
// signals an eventfd every few milliseconds. During a pause, the kernel's timers take its place.
class PollClock {
 public:
  // Together the timers cover a pause of 10 s.
  static constexpr size_t kMaxPauseTimerCount = 40;

  // Each of the timers takes a descriptor.
  PollClock(EventLoop& loop, size_t pause_timer_count);
  PollClock(const PollClock&) = delete;
  ~PollClock();

  // The time advances only between these two calls.
  void start_sampling();
  void stop_sampling() { is_sampling_ = false; }

  // Each descriptor that was ready at this time has had its callback.
  MonotonicTime get_poll_time() const { return poll_time_; }

 private:
  // A timerfd.
  struct PauseTimer {
    FileDescriptor descriptor;
    // Set until its event is dispatched.
    std::optional<MonotonicTime> deadline;
  };

  void arm_pause_timer(PauseTimer& timer);
  void handle_pause_timer(PauseTimer& timer);
  void signal_marker();
  void handle_marker();

  EventLoop& loop_;
  // An eventfd.
  FileDescriptor marker_;
  Timer timer_{loop_};
  bool is_sampling_ = false;
  // Set while the marker's event is pending.
  std::optional<MonotonicTime> signal_time_;
  MonotonicTime poll_time_;
  std::vector<PauseTimer> pause_timers_;
  // The latest of their deadlines.
  MonotonicTime last_deadline_;
};

}  // namespace reckon
