#pragma once

#include "monitor/liveness/liveness_service.h"
#include "monitor/state/commit_confirmer.h"

namespace reckon {

// Gives the pgs of each pool a new failure domain or replica count, on the leader. One slice
// changes at a time, so that the pool does not peer at once, and because a moving replica takes
// space on two nodes.
class PoolConverter {
 public:
  PoolConverter(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer,
                const LivenessService& liveness);

 private:
  Task<void> run_conversions();
  // Each takes one step if the earlier ones are complete. If it fails, the next round repeats it.
  Task<void> advance_failure_domain(PoolInfo pool);
  Task<void> advance_replica_count(PoolInfo pool);
  bool has_full_node() const;
  // Returns whether `condition(const ClusterMap&, PgId, const PgRecord&)` holds for every pg.
  template <typename Function>
  Task<bool> check_all_pgs(const PoolInfo& pool, Function condition) const;
  // Has no effect unless the pool still has the pgs and the placement of `pool`.
  Task<void> commit_step(const PoolInfo& pool, void (*take_step)(PoolInfo&));

  const MonitorContext& context_;
  EditQueue& edits_;
  CommitConfirmer& confirmer_;
  const LivenessService& liveness_;
  TaskScope tasks_;
};

}  // namespace reckon
