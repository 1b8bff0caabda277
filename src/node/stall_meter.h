#pragma once

#include "protocol/monitor_messages.h"
#include "runtime/stall_sampler.h"

namespace reckon {

// Reports the stalls of this node's event loop. It takes frequent samples only if it has traffic,
// and the loop is busy or has had a recent stall.
class StallMeter {
 public:
  explicit StallMeter(Scheduler& scheduler) : scheduler_(scheduler), sampler_(scheduler) {}

  // `traffic_count` is any counter that changes with the node's traffic. A node that `is_slow` has
  // none, but takes samples as if it had.
  CpuReport build_report(uint64_t traffic_count, bool is_slow);

 private:
  Scheduler& scheduler_;
  StallSampler sampler_;
  uint64_t traffic_count_ = 0;
  MonotonicTime traffic_end_time_ = MonotonicTime::min();
};

}  // namespace reckon
