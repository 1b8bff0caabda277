#pragma once

#include "simulation/runtime/event_queue.h"

namespace reckon {

// The monotonic and wall clocks of one machine.
class SimulatedClock {
 public:
  explicit SimulatedClock(EventQueue& events) : events_(events) { reset_for_boot(); }

  MonotonicTime get_time() const {
    const Duration elapsed = events_.get_time() - base_virtual_time_;
    return base_time_ + elapsed + std::chrono::duration_cast<Duration>(elapsed * drift_);
  }

  WallTime get_wall_time() const { return initial_wall_time_ + events_.get_time(); }

  // Returns the virtual time that passes until get_time() reaches `deadline`, within 1 ns.
  Duration get_delay_until(MonotonicTime deadline) const {
    return std::chrono::ceil<Duration>((deadline - get_time()) / (1 + drift_));
  }

  // From now on the monotonic clock runs at 1 + `drift` times the rate of virtual time.
  void set_drift(double drift) {
    set_base_time(get_time());
    drift_ = drift;
  }

  // Advances the monotonic clock, as after a suspended machine resumes.
  void advance_time(Duration step) { base_time_ += step; }
  void step_wall_time(Duration step) { initial_wall_time_ += step; }

  // Restarts the monotonic clock from an unrelated value.
  void reset_for_boot() {
    set_base_time(MonotonicTime(events_.get_random().draw_duration(1s, 1h)));
  }

 private:
  void set_base_time(MonotonicTime time) {
    base_time_ = time;
    base_virtual_time_ = events_.get_time();
  }

  EventQueue& events_;
  MonotonicTime base_time_;
  Duration base_virtual_time_{};
  double drift_ = 0;
  WallTime initial_wall_time_{1'800'000'000s};
};

}  // namespace reckon
