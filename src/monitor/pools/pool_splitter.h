#pragma once

#include "monitor/liveness/liveness_service.h"
#include "monitor/pools/split_pacing.h"
#include "monitor/pools/split_window.h"
#include "monitor/state/activation_confirmer.h"

namespace reckon {

// Doubles the pgs of each pool until it has PoolInfo::target_split_depth, on the leader. See
// journal/pg-split.md.
class PoolSplitter {
 public:
  PoolSplitter(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer,
               const ReturnConfirmer& returns, const LivenessService& liveness);

  // For `reckon status`: the progress of the pools that are splitting.
  std::vector<std::string> describe_progress() const;

 private:
  struct PoolProgress {
    // The upper children of this leader's batches whose data is still moving.
    std::vector<PgId> moving_children;
    // Why the next parent has not split, if it has an obstacle.
    std::optional<SplitObstacle> obstacle;
  };

  Task<void> run_splits();
  // Removes the children whose data has moved, and gives `window_` a sample.
  void update_window(Duration elapsed);
  Task<void> begin_batches();
  // Advances each cursor that is below its limit.
  Task<void> finish_batches();
  // Returns the next value of `pool.split_limit`. At most `window` children move data at a time.
  uint32_t select_split_limit(const ClusterMap& map, const PoolInfo& pool, uint32_t window,
                              uint32_t max_batch_size);

  const MonitorContext& context_;
  EditQueue& edits_;
  ActivationConfirmer confirmer_;
  const LivenessService& liveness_;
  std::map<PoolId, PoolProgress> progress_;
  SplitWindow window_;
  TaskScope tasks_;
};

}  // namespace reckon
