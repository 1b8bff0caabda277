#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace reckon {

// Returns a uniform duration from `duration` / 2 to `duration`.
inline Duration apply_jitter(Scheduler& scheduler, Duration duration) {
  return duration - Duration(scheduler.generate_random() % (duration.count() / 2 + 1));
}

// Retry delays that double from `initial_delay` up to `max_delay`, with jitter.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  Duration get_next_delay(Scheduler& scheduler) {
    return apply_jitter(scheduler, std::exchange(delay_, std::min(2 * delay_, max_delay_)));
  }

  void reset() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace reckon
