#pragma once

#include "runtime/scheduler.h"

namespace reckon::net {

// Decides whether an event loop is busy enough for handoffs to other threads to be worth their CPU
// time. See journal/io-threads.md.
class BusyDetector {
 public:
  // Long enough that a single large frame does not make an idle loop busy.
  static constexpr Duration kTimeConstant = 4ms;
  // The handoffs lower the utilization, which must not end them at once.
  static constexpr Duration kHoldDuration = 200ms;

  void record_wait(MonotonicTime start_time, MonotonicTime end_time) {
    utilization_ = get_utilization(start_time) * get_weight(end_time - start_time);
    last_wait_end_time_ = end_time;
  }

  // The loop has been running from the end of its last wait until `time`.
  bool detect_busy_loop(MonotonicTime time) {
    if (get_utilization(time) > kMaxIdleUtilization) hold_end_time_ = time + kHoldDuration;
    return time < hold_end_time_;
  }

 private:
  static constexpr double kMaxIdleUtilization = 0.5;

  // Of the history that precedes the last `duration`.
  static double get_weight(Duration duration) {
    return 1.0 * kTimeConstant / (kTimeConstant + duration);
  }

  double get_utilization(MonotonicTime time) const {
    return 1 - (1 - utilization_) * get_weight(time - last_wait_end_time_);
  }

  // A moving mean of the share of the time in which the loop did not wait for events.
  double utilization_ = 0;
  MonotonicTime last_wait_end_time_;
  MonotonicTime hold_end_time_;
};

}  // namespace reckon::net
