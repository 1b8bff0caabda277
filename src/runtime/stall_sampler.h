#pragma once

#include "runtime/scheduler.h"

namespace reckon {

// Measures the share of the time in which an event loop is stalled, as by a hypervisor or by other
// processes. A timer takes samples, and a sample is stalled if it would have waited for over
// kMinStallDuration, not counting the loop's own work. See journal/slow-nodes.md.
class StallSampler {
 public:
  static constexpr Duration kActiveInterval = 10ms;
  // Prime, so that the samples do not all miss stalls with a round period, such as the 100 ms of a
  // cgroup's CPU quota.
  static constexpr Duration kIdleInterval = 107ms;
  static constexpr Duration kMinStallDuration = 5ms;

  explicit StallSampler(Scheduler& scheduler);

  // Selects the interval of the later samples. A new sampler is idle.
  void set_active(bool is_active) { is_active_ = is_active; }
  // These are moving means over about 64 samples.
  uint32_t get_stalled_percent() const;
  uint32_t get_busy_percent() const;

 private:
  void start_timer();
  void take_samples(Duration interval, MonotonicTime start_time, Duration start_cpu_time);

  Scheduler& scheduler_;
  double stalled_share_ = 0;
  double busy_share_ = 0;
  bool is_active_ = false;
  Timer timer_;
};

}  // namespace reckon
