#include "monitor/state/commit_confirmer.h"

#include <fmt/format.h>

#include <ranges>

#include "monitor/state/witness_set.h"
#include "protocol/link_messages.h"
#include "runtime/backoff.h"

namespace reckon {

CommitConfirmer::CommitConfirmer(const MonitorContext& context, EditQueue& edits)
    : context_(context), edits_(edits) {
  tasks_.spawn(confirm_added_witnesses());
}

Task<Result<void>> CommitConfirmer::confirm_commits(ConfirmationRule rule) {
  const MonitorOptions& options = context_.options;
  const uint64_t index = context_.replica.get_commit_stamp().index;
  const MonotonicTime start_time = context_.scheduler.get_time();
  Backoff backoff(1ms, 20ms);
  while (true) {
    std::vector<MonitorId> lagging_ids = context_.replica.list_lagging_members(index);
    std::erase(lagging_ids, rule.replaced_monitor);
    if (lagging_ids.empty() && !rule.needs_witnesses) co_return {};

    const Duration elapsed = context_.scheduler.get_time() - start_time;
    if (rule.needs_witnesses || elapsed >= options.lagging_monitor_timeout) {
      const ClusterMap& map = *context_.state.get_map();
      size_t required_count = select_witnesses(map).max_absent_count + 1;
      size_t witness_count = 0;
      if (rule.required_reporters.size() >= required_count) {
        witness_count = poll_witnesses(rule.required_reporters, index, required_count);
      } else {
        required_count =
            count_required_witnesses(map, context_.state.get_cluster_record().min_witness_count);
        witness_count =
            poll_witnesses(std::views::transform(map.get_nodes(), &NodeInfo::id), index, SIZE_MAX);
      }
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

template <typename NodeIds>
size_t CommitConfirmer::poll_witnesses(const NodeIds& node_ids, uint64_t index,
                                       size_t max_call_count) {
  const ClusterMap& map = *context_.state.get_map();
  size_t witness_count = 0;
  size_t call_count = 0;
  for (const NodeId id : node_ids) {
    const NodeLiveness liveness = map.get_liveness(id);
    const WitnessProgress& witness = witnesses_[id];
    if (witness.persisted_index >= index) {
      witness_count += !liveness.is_lost;
    } else if (liveness.is_up && !witness.has_pending_call && call_count++ < max_call_count) {
      tasks_.spawn(send_commit_stamp(id, map.find_node(id)->address));
    }
  }
  return witness_count;
}

Task<void> CommitConfirmer::send_commit_stamp(NodeId id, Address address) {
  using Reply = PersistCommitStampRequest::Reply;
  WitnessProgress& witness = witnesses_[id];
  witness.has_pending_call = true;
  const PersistCommitStampRequest request{context_.replica.get_commit_stamp()};
  const CallOptions options{context_.options.confirmation_timeout, Channel::Control};
  const Future<Result<Reply>> first_reply;
  context_.messenger.call({id, address}, request, options,
                          [on_reply = first_reply.get_callback()](const Result<Reply>& reply) {
                            if (reply) on_reply(reply);
                          });
  Timer timer(context_.scheduler);
  timer.start(options.timeout, std::bind_front(first_reply.get_callback(), Reply{}));
  // A node is up as long as it reaches any monitor, which need not be the leader.
  if (witness.has_failed_call) {
    const ForwardRequest relayed{.node_id = id,
                                 .epoch = context_.state.get_map()->get_epoch(),
                                 .message = {PersistCommitStampRequest::kType, encode(request)}};
    for (const auto& [monitor_id, monitor_address] : context_.replica.get_members()) {
      if (monitor_id == context_.options.id) continue;
      context_.messenger.call_for_encoded_reply(
          {monitor_id, monitor_address}, relayed, options,
          [on_reply = first_reply.get_callback()](const Result<Bytes>& body) {
            if (body) on_reply(decode<Reply>(*body));
          });
    }
  }
  const Result<Reply> reply = co_await first_reply;
  if (reply && reply->is_admitted) {
    witness.persisted_index = request.stamp.index;
  } else {
    witness.has_failed_call = true;
  }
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
