#pragma once

#include "monitor/liveness/join_pacer.h"
#include "monitor/liveness/liveness_service.h"

namespace reckon {

// Collects the first registrations of nodes into batches that share an epoch, on the leader. In a
// cluster that is small or has no client traffic, nothing waits.
class JoinQueue {
 public:
  JoinQueue(const MonitorContext& context, const LivenessService& liveness)
      : context_(context), liveness_(liveness), timer_(context.scheduler) {}

  // Returns whether node `id` may register now. Otherwise it has to repeat its request. The
  // waiters of a batch resume in one loop iteration.
  Task<bool> wait_for_admission(NodeId id);

 private:
  std::optional<Duration> measure_latency() const;
  void resume_waiters();

  const MonitorContext& context_;
  const LivenessService& liveness_;
  JoinPacer pacer_;
  std::multimap<NodeId, Callback<bool>> waiters_;
  Timer timer_;
};

}  // namespace reckon
