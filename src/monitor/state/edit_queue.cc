#include "monitor/state/edit_queue.h"

namespace reckon {
namespace {

// A registration or a pool creation visits every node or pool, so thousands of them in one loop
// iteration would cost the leadership. The failure of a zone takes far less, and so one epoch.
constexpr Duration kMaxBatchDuration = 50ms;

}  // namespace

Future<Result<Epoch>> EditQueue::commit_edit(Edit edit) {
  Future<Result<Epoch>> result;
  pending_edits_.push_back({std::move(edit), result.get_callback()});
  if (tasks_.get_task_count() == 0) tasks_.spawn(commit_batches());
  return result;
}

Task<void> EditQueue::commit_batches() {
  while (!pending_edits_.empty()) {
    co_await wait_for_iteration_end(context_.scheduler);

    const MonotonicTime deadline = context_.scheduler.get_time() + kMaxBatchDuration;
    std::vector<PendingEdit> batch;
    StateDraft draft(context_.state);
    do {
      batch.push_back(std::move(pending_edits_.front()));
      pending_edits_.pop_front();
      batch.back().result = batch.back().edit(draft);
    } while (!pending_edits_.empty() && context_.scheduler.get_time() < deadline);
    draft.restore_required_nodes();
    const Result<Epoch> epoch = co_await commit_draft(draft);
    for (PendingEdit& pending : batch) {
      pending.on_done(epoch && !pending.result ? forward_error(pending.result) : epoch);
    }
  }
}

Task<Result<Epoch>> EditQueue::commit_draft(const StateDraft& draft) {
  if (std::optional<StateChange> change = draft.build_change()) {
    RECKON_CO_RETURN_IF_ERROR(co_await context_.commit_command(std::move(*change)));
  } else {
    // A deposed leader must not answer from stale state that an edit is unnecessary or invalid.
    RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  }
  co_return context_.state.get_map()->get_epoch();
}

}  // namespace reckon
