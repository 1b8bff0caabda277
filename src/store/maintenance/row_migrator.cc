#include "store/maintenance/row_migrator.h"

#include <algorithm>

namespace reckon {
namespace {

// A step then holds the event loop for about 1 ms, which is below kMaxMigrationStepDuration.
constexpr size_t kMigratedRowsPerStep = 32;
// The pause after a step is this many times its duration, or equal to it while a caller waits.
constexpr int kMigrationPauseRatio = 3;
// A longer step was waiting for the disk.
constexpr Duration kMaxMigrationStepDuration = 2ms;
constexpr Duration kCheckpointPollInterval = 20ms;

}  // namespace

RowMigrator::RowMigrator(Scheduler& scheduler, StoreState& state, const Checkpointer& checkpointer,
                         Callback<> on_change)
    : scheduler_(scheduler),
      state_(state),
      checkpointer_(checkpointer),
      on_change_(std::move(on_change)),
      task_(scheduler, [this] { return migrate_next_rows(); }) {}

void RowMigrator::check_sources() {
  if (!state_.objects.get_state().sources.empty() || !state_.shards.get_state().sources.empty() ||
      !waiters_.empty()) {
    task_.request_run();
  }
}

Future<> RowMigrator::wait_for_progress(PgId pg) {
  Future<> progress;
  waiters_.emplace_back(pg, progress.get_callback());
  task_.request_run();
  return progress;
}

Task<void> RowMigrator::migrate_next_rows() {
  const auto& object_sources = state_.objects.get_state().sources;
  const ShardIndex::State& shards = state_.shards.get_state();
  if (!waiters_.empty()) {
    const PgId pg = waiters_.front().first;
    if (const std::optional<SourceId> source = state_.objects.find_next_source(pg)) {
      co_await migrate_object_range(*source);
    } else if (const auto sources = shards.splits.get_sources(pg); !sources.empty()) {
      co_await migrate_shard_set(sources.front());
    }
    // A waiter that needs more rows queues again, so the waiters take turns.
    Callback<> on_progress = std::move(waiters_.front().second);
    waiters_.pop_front();
    on_progress();
  } else if (2 * state_.index->get_change_count() >= state_.options.checkpoint_interval_changes &&
             checkpointer_.is_running()) {
    // Further changes would pause the log, or fill the memory while the disk is full.
    co_await sleep_for(scheduler_, kCheckpointPollInterval);
  } else if (!object_sources.empty()) {
    // One pg at a time, because each awaits its last source. The others have only dropped heirs.
    const auto& heirs = state_.objects.get_state().splits.sources_by_pg;
    co_await migrate_object_range(heirs.empty() ? object_sources.begin()->first
                                                : heirs.begin()->second.front());
  } else if (!shards.sources.empty()) {
    co_await migrate_shard_set(shards.sources.begin()->first);
  }
  check_sources();
}

Task<void> RowMigrator::migrate_object_range(SourceId source) {
  SequenceSelection remainder = state_.objects.begin_range_migration(source);
  const Sequence after = remainder.range.after;
  do {
    const MonotonicTime start_time = scheduler_.get_time();
    co_await state_.objects.move_source_rows(remainder, kMigratedRowsPerStep);
    if (remainder.range.is_empty()) state_.objects.finish_range_migration(source, after);
    co_await pause_after_step(start_time);
  } while (!remainder.range.is_empty());
}

Task<void> RowMigrator::migrate_shard_set(SourceId source) {
  for (std::optional<Sequence> version = 0; version;) {
    const MonotonicTime start_time = scheduler_.get_time();
    version = co_await state_.shards.move_source_rows(source, *version, kMigratedRowsPerStep);
    co_await pause_after_step(start_time);
  }
}

Task<void> RowMigrator::pause_after_step(MonotonicTime start_time) {
  on_change_();
  const Duration duration = std::min(scheduler_.get_time() - start_time, kMaxMigrationStepDuration);
  return sleep_for(scheduler_, std::max(state_.options.min_migration_pause,
                                        duration * (waiters_.empty() ? kMigrationPauseRatio : 1)));
}

}  // namespace reckon
