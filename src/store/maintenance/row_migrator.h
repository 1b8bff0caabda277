#pragma once

#include <deque>

#include "runtime/on_demand_task.h"
#include "store/maintenance/checkpoint.h"

namespace reckon {

// Moves the index rows of split pgs and shard sets to their descendants, in the background. It
// writes no log record: a checkpoint saves its progress, and a restart repeats the rest.
class RowMigrator {
 public:
  // `on_change` runs after each step.
  RowMigrator(Scheduler& scheduler, StoreState& state, const Checkpointer& checkpointer,
              Callback<> on_change);

  // Starts the migration if there are rows to move.
  void check_sources();
  // Completes once some further rows of `pg`, which may be a shard set, have moved. Such rows
  // precede all others.
  Future<> wait_for_progress(PgId pg);

 private:
  Task<void> migrate_next_rows();
  Task<void> migrate_object_range(SourceId source);
  Task<void> migrate_shard_set(SourceId source);
  Task<void> pause_after_step(MonotonicTime start_time);

  Scheduler& scheduler_;
  StoreState& state_;
  const Checkpointer& checkpointer_;
  Callback<> on_change_;
  std::deque<std::pair<PgId, Callback<>>> waiters_;
  OnDemandTask task_;
};

}  // namespace reckon
