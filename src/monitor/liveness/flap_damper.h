#pragma once

#include "monitor/monitor_options.h"
#include "monitor/state/replicated_state.h"

namespace reckon {

// Decides how long one node must send heartbeats before it is marked up again. Pure.
class FlapDamper {
 public:
  // Continues from the failures in `record`.
  FlapDamper(const FailureDetectorOptions& options, const NodeRecord& record);

  uint32_t get_penalty() const { return penalty_; }

  void record_failure(DownReason reason);

  // `is_responsive` says whether the node sent heartbeats, and reported no fault of its own, during
  // `elapsed`.
  void advance_time(Duration elapsed, bool is_responsive);

  bool is_holding_down(bool is_damping_enabled) const;

 private:
  const FailureDetectorOptions& options_;
  uint32_t penalty_ = 0;
  bool was_partial_failure_ = false;
  // Since the last failure or interruption.
  Duration responsive_duration_{};
};

}  // namespace reckon
