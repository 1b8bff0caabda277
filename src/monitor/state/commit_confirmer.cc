#include "monitor/state/commit_confirmer.h"

#include <fmt/format.h>

#include "monitor/state/witness_set.h"
#include "runtime/backoff.h"

namespace reckon {

CommitConfirmer::CommitConfirmer(const MonitorContext& context, EditQueue& edits)
    : context_(context), edits_(edits) {
  tasks_.spawn(confirm_added_witnesses());
}

Task<Result<Epoch>> CommitConfirmer::commit_edit(EditQueue::Edit edit,
                                                 std::optional<MonitorId> replaced_monitor) {
  const Result<Epoch> epoch = co_await edits_.commit_edit(std::move(edit));
  RECKON_CO_RETURN_IF_ERROR(epoch);
  RECKON_CO_RETURN_IF_ERROR(co_await confirm_commits(replaced_monitor));
  co_return epoch;
}

Task<Result<void>> CommitConfirmer::confirm_commits(std::optional<MonitorId> replaced_monitor) {
  const MonitorOptions& options = context_.options;
  const uint64_t index = context_.replica.get_commit_stamp().index;
  const MonotonicTime start_time = context_.scheduler.get_time();
  Backoff backoff(1ms, 20ms);
  while (true) {
    std::vector<MonitorId> lagging_ids = context_.replica.list_lagging_members(index);
    std::erase(lagging_ids, replaced_monitor);
    if (lagging_ids.empty()) co_return {};

    const Duration elapsed = context_.scheduler.get_time() - start_time;
    if (elapsed >= options.lagging_monitor_timeout) {
      const size_t witness_count = poll_witnesses(index);
      const size_t required_count = count_required_witnesses(
          *context_.state.get_map(), context_.state.get_cluster_record().min_witness_count);
      if (witness_count >= required_count) {
        RECKON_COUNT_EVENT("monitor_commit_confirmed_by_witnesses");
        co_return {};
      }
      if (elapsed >= options.confirmation_timeout) {
        RECKON_COUNT_EVENT("monitor_commit_unconfirmed");
        co_return make_error(
            ErrorCode::OutcomeUnknown,
            "the change is in effect, but a monitor restart from an old disk could undo it: "
            "monitors [{}] lack it, and only {} of the required {} storage nodes have witnessed "
            "it; repeat the command once those monitors or more nodes are up",
            fmt::join(lagging_ids, ", "), witness_count, required_count);
      }
    }
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
  }
}

size_t CommitConfirmer::poll_witnesses(uint64_t index) {
  const ClusterMap& map = *context_.state.get_map();
  size_t witness_count = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    const WitnessProgress& witness = witnesses_[node.id];
    if (witness.persisted_index >= index) {
      witness_count += !liveness.is_lost;
    } else if (liveness.is_up && !witness.has_pending_call) {
      tasks_.spawn(send_commit_stamp(node.id, node.address));
    }
  }
  return witness_count;
}

Task<void> CommitConfirmer::send_commit_stamp(NodeId id, Address address) {
  WitnessProgress& witness = witnesses_[id];
  witness.has_pending_call = true;
  const PersistCommitStampRequest request{context_.replica.get_commit_stamp()};
  const auto reply = co_await context_.messenger.call(
      {id, address}, request, {context_.options.confirmation_timeout, Channel::Control});
  if (reply && reply->is_admitted) witness.persisted_index = request.stamp.index;
  witness.has_pending_call = false;
}

Task<void> CommitConfirmer::confirm_added_witnesses() {
  const ReplicatedState& state = context_.state;
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.witness_count_interval);
    const MapPointer map = state.get_map();
    const size_t witness_count = select_witnesses(*map).nodes.size();
    if (witness_count == state.get_cluster_record().min_witness_count) continue;
    if (!co_await confirm_commits()) continue;
    // No cold start can now recover a map older than `map`. A newer one may have fewer witnesses.
    std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
      if (state.get_map() == map) draft.edit_cluster_record().min_witness_count = witness_count;
      return {};
    });
  }
}

}  // namespace reckon
