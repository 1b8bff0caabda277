#pragma once

#include "net/event_loop.h"

namespace reckon {

// Tells up to what time an event loop has dispatched all events. That bounds the arrival of a
// socket's next input from below, even if the process was paused while the loop waited.
class PollClock {
 public:
  explicit PollClock(EventLoop& loop);
  PollClock(const PollClock&) = delete;
  ~PollClock() { loop_.unwatch_descriptor(marker_.get()); }

  // The time advances only between these two calls.
  void start_sampling();
  void stop_sampling() { is_sampling_ = false; }

  // Each descriptor that was ready at this time has had its callback.
  MonotonicTime get_poll_time() const { return poll_time_; }

 private:
  void signal_marker();
  void handle_marker();

  EventLoop& loop_;
  // An eventfd. Epoll reports descriptors in the order in which they became ready.
  FileDescriptor marker_;
  Timer timer_{loop_};
  bool is_sampling_ = false;
  // Set while the marker's event is pending.
  std::optional<MonotonicTime> signal_time_;
  MonotonicTime poll_time_;
};

}  // namespace reckon
