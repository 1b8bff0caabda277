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

  // Lets pool `id` double without a pause until it has `pg_count` pgs, whatever the latency of the
  // nodes and the data that is moving. Has no effect within seconds of an earlier call.
  void spread_pool(PoolId id, uint32_t pg_count);

  // For `reckon status`: the progress of the pools that are splitting.
  std::vector<std::string> describe_progress() const;

 private:
  struct PoolProgress {
    // The upper children of this leader's batches whose data is still moving.
    std::vector<PgId> moving_children;
    // Why the next parent has not split, if it has an obstacle.
    std::optional<SplitObstacle> obstacle;
  };

  // The arguments of spread_pool(), and when they expire.
  struct Spread {
    PoolId pool;
    uint32_t pg_count = 0;
    MonotonicTime deadline = MonotonicTime::min();
  };

  Task<void> run_splits();
  // Removes the children whose data has moved, and gives `window_` a sample.
  void update_window(Duration elapsed);
  // Returns whether a batch of `spread_.pool` has begun.
  Task<bool> begin_spreading_batch();
  Task<void> begin_batches();
  // Gives each pool the `split_limit` that it has in `batches`. Returns false if the edit fails.
  Task<bool> commit_limits(std::vector<PoolInfo> batches);
  // Advances each cursor that is below its limit.
  Task<void> finish_batches();
  // Returns the next value of `pool.split_limit`. At most `window` children move data at a time.
  uint32_t select_split_limit(const ClusterMap& map, const PoolInfo& pool, uint32_t window,
                              uint32_t max_batch_size);
  // Returns the end of the next parents that have no obstacle, at most `batch_size` of them.
  uint32_t find_split_limit(const ClusterMap& map, const PoolInfo& pool, uint32_t batch_size,
                            bool waits_for_data);

  const MonitorContext& context_;
  EditQueue& edits_;
  ActivationConfirmer confirmer_;
  const LivenessService& liveness_;
  std::map<PoolId, PoolProgress> progress_;
  SplitWindow window_;
  Spread spread_;
  TaskScope tasks_;
};

}  // namespace reckon
