#pragma once

#include "protocol/monitor_messages.h"
#include "runtime/scheduler.h"

namespace reckon {

// Measures the share of the time in which this node's event loop is stalled, as by a hypervisor or
// by other processes. A timer takes samples, and a sample is stalled if it would have waited for
// over kMinStallDuration, not counting the loop's own work. See journal/slow-nodes.md.
class StallMeter {
 public:
  // A node without traffic takes samples at the longer interval.
  static constexpr Duration kActiveInterval = 10ms;
  static constexpr Duration kIdleInterval = 100ms;
  static constexpr Duration kMinStallDuration = 5ms;

  explicit StallMeter(Scheduler& scheduler);

  // `traffic_count` is any counter that changes with the node's traffic. A node that `is_slow` has
  // none, but takes samples as if it had.
  CpuReport build_report(uint64_t traffic_count, bool is_slow);

 private:
  void start_timer();
  void take_samples(Duration interval, MonotonicTime start_time, Duration start_cpu_time);

  Scheduler& scheduler_;
  // Moving means over the samples.
  double stalled_share_ = 0;
  double busy_share_ = 0;
  uint64_t traffic_count_ = 0;
  MonotonicTime traffic_end_time_ = MonotonicTime::min();
  bool is_active_ = false;
  Timer timer_;
};

}  // namespace reckon
