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
  // Notes that the cause of the last failure is measurable while the node is down. Its end is then
  // measurable too, so the failure weighs no more than a crash.
  void record_measured_fault();
  // No path joins the node, which is down, and a peer. That explains the peers' reports, and their
  // probes show when it ends, so the failure counts as DownReason::Isolated.
  void record_isolation();

  // `is_responsive` says whether the node sent heartbeats, and showed no fault, during
  // `elapsed`.
  void advance_time(Duration elapsed, bool is_responsive);

  bool is_holding_down(bool is_damping_enabled) const;

 private:
  const FailureDetectorOptions& options_;
  uint32_t penalty_ = 0;
  bool was_partial_failure_ = false;
  // The part of `penalty_` that record_measured_fault() removes.
  uint32_t unmeasured_penalty_ = 0;
  // Since the last failure or interruption.
  Duration responsive_duration_{};
};

}  // namespace reckon
