#pragma once

#include "monitor/monitor_context.h"
#include "protocol/cluster_clock.h"
#include "protocol/expiry_time.h"

namespace reckon {

// Runs the clock of protocol/expiry_time.h. Every monitor counts from the last value that it has
// applied. A leader commits its own count before it gives out a time, so no later leader has a
// higher one.
//
// Each commit also saves the cluster time, so that a restart of everything takes it back very
// little.
class ExpiryClock {
 public:
  // The most that the clock goes back if the next leader has just restarted.
  static constexpr Duration kCommitInterval = 5s;

  ExpiryClock(const MonitorContext& context, ClusterClock& cluster_clock)
      : context_(context), cluster_clock_(cluster_clock) {}

  static ExpiryTime convert_run_time(Duration run_time) {
    return kExpiryClockStart + std::chrono::floor<ExpiryTime::duration>(run_time);
  }

  // Call this after every change of the replicated state.
  void follow_state();
  void start_leading() { tasks_.spawn(commit_periodically()); }
  void stop_leading();

  // For the leader. Returns nothing until its first value has committed.
  std::optional<ExpiryTime> get_time() const;

 private:
  Task<void> commit_periodically();

  const MonitorContext& context_;
  ClusterClock& cluster_clock_;
  Duration applied_run_time_{};
  // When the run time would have been 0.
  MonotonicTime origin_;
  // This leader has committed a value that counts from `origin_`.
  bool is_origin_committed_ = false;
  TaskScope tasks_;
};

}  // namespace reckon
