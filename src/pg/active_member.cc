#include "pg/active_member.h"

namespace reckon {

ActiveMember::ActiveMember(ActivationContext context, std::optional<KeySet> undecided_keys)
    : context_(std::move(context)),
      is_writable_(!undecided_keys),
      read_barrier_(context_, std::move(undecided_keys)),
      recovery_(context_) {
  if (context_.is_primary() && is_writable_)
    executor_ = std::make_unique<MutationExecutor>(context_);
}

bool ActiveMember::can_read_locally(std::string_view key) const {
  return context_.has_whole_history() && read_barrier_.is_open(key) &&
         context_.node.store.is_lookup_cached(context_.get_pg(), key);
}

void ActiveMember::submit_mutation(Mutation mutation, MutationExecutor::Completion on_done) {
  if (executor_) return executor_->submit_mutation(std::move(mutation), std::move(on_done));
  on_done(make_error(ErrorCode::Unavailable,
                     "pg {} is read-only because only {} hosts are up for its replicas",
                     context_.get_pg(), context_.activation.members.size()));
}

void ActiveMember::handle_append(AppendRequest request, Responder<AppendReply> responder) {
  Store& store = context_.node.store;
  context_.replica.apply_watermark(request.activation, request.committed);
  if (!request.chain.empty()) return forward_append(std::move(request), std::move(responder));
  const Sequence end = append_entries(std::move(request.entries));
  // The reply is safe even after a seal, because the seal reply includes every entry up to `end`.
  store.sync_changes([&store, end, responder = std::move(responder)] {
    responder.send_reply({end, store.get_usage().is_full});
  });
}

void ActiveMember::forward_append(AppendRequest request, Responder<AppendReply> responder) {
  const Sequence end = append_entries(request.entries);
  const Address successor = request.chain.front();
  request.chain.erase(request.chain.begin());
  // Receives the local result and the successor's, in either order.
  const auto merge_reply = [first = std::make_shared<std::optional<AppendReply>>(),
                            responder = std::move(responder)](const Result<AppendReply>& reply) {
    if (!reply) return responder.send_result(reply);
    if (const auto other = std::exchange(*first, *reply)) {
      responder.send_reply({std::min(reply->durable_end, other->durable_end),
                            reply->is_store_full || other->is_store_full});
    }
  };
  context_.node.messenger.call(successor, request,
                               {context_.node.options.peer_timeout, Channel::Bulk}, merge_reply);
  Store& store = context_.node.store;
  store.sync_changes(
      [&store, end, merge_reply] { merge_reply(AppendReply{end, store.get_usage().is_full}); });
}

Sequence ActiveMember::append_entries(std::vector<LogEntry> entries) {
  Sequence end = context_.replica.get_state().get_end();
  for (LogEntry& entry : entries) {
    if (entry.get_sequence() != end + 1) continue;
    context_.node.store.append_entry(context_.get_pg(), std::move(entry));
    ++end;
  }
  return end;
}

void ActiveMember::run_maintenance() {
  if (!is_writable_) return;
  const ReplicaState& state = context_.replica.get_state();
  const bool has_missed_watermark =
      state.committed < std::exchange(end_at_last_maintenance_, state.get_end());
  if (has_missed_watermark && !context_.is_primary())
    read_barrier_.confirm_activation([](const Result<void>&) {});
  recovery_.start_due_work();
}

void ActiveMember::fail_requests() {
  read_barrier_.fail_confirmations();
  if (executor_) executor_->fail_mutations();
}

}  // namespace reckon
