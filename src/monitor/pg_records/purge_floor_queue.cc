#include "monitor/pg_records/purge_floor_queue.h"

namespace reckon {
namespace {

constexpr size_t kMaxBatchSize = 16'384;

}  // namespace

Task<void> PurgeFloorQueue::raise_purge_floor(PgId pg) {
  const PgRecord* const record = context_.state.get_pg_records().find_record(pg);
  if (record == nullptr) co_return;
  const PurgeFloorChange change{pg, record->writable.id, compute_max_purge_floor(*record)};
  if (change.purge_floor == record->purge_floor) co_return;
  const Future<> committed;
  pending_changes_.emplace_back(change, committed.get_callback());
  if (tasks_.get_task_count() == 0) tasks_.spawn(commit_batches());
  co_await committed;
}

Task<void> PurgeFloorQueue::commit_batches() {
  while (!pending_changes_.empty()) {
    co_await wait_for_iteration_end(context_.scheduler);

    std::vector<PurgeFloorChange> changes;
    std::vector<Callback<>> waiters;
    for (; !pending_changes_.empty() && changes.size() < kMaxBatchSize;
         pending_changes_.pop_front()) {
      changes.push_back(pending_changes_.front().first);
      waiters.push_back(std::move(pending_changes_.front().second));
    }
    if (co_await confirmer_.confirm_commits()) {
      std::ignore = co_await context_.commit_command(std::move(changes));
    }
    for (Callback<>& waiter : waiters) waiter();
  }
}

}  // namespace reckon
