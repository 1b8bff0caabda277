#include "pg/peering/active_member.h"

#include "pg/holders/request_row_client.h"
#include "store/log/block_checksums.h"

namespace reckon {

ActiveMember::ActiveMember(ActivationContext context, std::optional<KeySet> undecided_keys)
    : context_(std::move(context)),
      is_writable_(!undecided_keys),
      read_barrier_(context_, std::move(undecided_keys)),
      recovery_(context_) {
  if (context_.is_primary() && is_writable_) {
    executor_ = std::make_unique<MutationExecutor>(context_);
  }
}

bool ActiveMember::can_read_locally(std::string_view key) const {
  // In a read-only activation, or with placeholders, the only intact copies of an object may be
  // down, so a local Corrupt error must not reach the client.
  return is_writable_ && context_.has_whole_history() && !recovery_.may_have_placeholders() &&
         read_barrier_.is_open(key);
}

void ActiveMember::submit_mutation(Mutation mutation, MutationExecutor::Completion on_done,
                                   AccessCheck check_access) {
  if (executor_) {
    return executor_->submit_mutation(
        std::move(mutation),
        [this, on_done = std::move(on_done)](Result<MutationResult> result) mutable {
          if (!has_error_code(result, ErrorCode::NoSpace)) return on_done(std::move(result));
          confirm_refusal(std::move(result.error()), std::move(on_done));
        },
        std::move(check_access));
  }
  if (context_.activation.lacks_space) {
    return on_done(make_error(
        ErrorCode::Unavailable,
        "pg {} is read-only because a member's disk has no free block; see `reckon status`",
        context_.get_pg()));
  }
  on_done(make_error(ErrorCode::Unavailable,
                     "pg {} is read-only because only {} hosts are up for its replicas",
                     context_.get_pg(), context_.activation.members.size()));
}

// NoSpace is final for a client, so a primary that has been replaced must not report it.
void ActiveMember::confirm_refusal(Error refusal, MutationExecutor::Completion on_done) {
  if (read_barrier_.is_open(kAllKeys)) return on_done(tl::unexpected(std::move(refusal)));
  read_barrier_.confirm_activation(
      kAllKeys, [refusal = std::move(refusal),
                 on_done = std::move(on_done)](const Result<void>& confirmation) mutable {
        on_done(confirmation ? tl::unexpected(std::move(refusal)) : forward_error(confirmation));
      });
}

void ActiveMember::handle_append(AppendRequest request, Responder<AppendReply> responder) {
  if (!responder.is_forwarded() &&
      std::exchange(append_connection_, responder.get_connection()) != responder.get_connection()) {
    context_.node.messenger.get_transport().set_reverse_connection(
        context_.node.get_destination(context_.get_primary()), append_connection_);
  }

  Store& store = context_.node.store;
  context_.replica.apply_watermark(request.activation, request.committed);
  Sequence end = context_.replica.get_state().get_end();
  for (size_t index = 0; index < std::min(request.entries.size(), request.block_checksums.size());
       ++index) {
    adopt_block_checksums(request.entries[index].object.data,
                          std::move(request.block_checksums[index]));
  }
  for (LogEntry& entry : request.entries) {
    if (entry.get_sequence() != end + 1) continue;
    store.append_entry(request.pg, std::move(entry));
    context_.replica.record_append();
    ++context_.node.received_entry_count;
    ++end;
  }
  // Committed entries are already durable, in the log or in a stage.
  if (end == context_.replica.get_state().committed) {
    return responder.send_reply({end, store.get_usage().is_full});
  }
  // The reply is safe even after a seal, because the seal reply includes every entry up to `end`.
  store.sync_changes([&store, end, responder = std::move(responder)] {
    responder.send_reply({end, store.get_usage().is_full});
  });
}

void ActiveMember::handle_confirm(const ConfirmRequest& request,
                                  const Responder<ConfirmReply>& responder) {
  if (!request.needs_verification || read_barrier_.is_open(kAllKeys)) {
    return responder.send_reply({context_.get_committed()});
  }
  read_barrier_.confirm_activation(kAllKeys, [this, responder](const Result<void>& confirmation) {
    responder.send_result(
        confirmation.map([this] { return ConfirmReply{context_.get_committed()}; }));
  });
}

void ActiveMember::run_maintenance() {
  if (!is_writable_) return;
  const ReplicaState& state = context_.replica.get_state();
  const bool has_missed_watermark =
      state.committed < std::exchange(end_at_last_maintenance_, state.get_end());
  if (has_missed_watermark && !context_.is_primary()) {
    read_barrier_.confirm_activation(kAllKeys, [](const Result<void>&) {});
  }
  // A store claims a range only once it has its request rows, so the release of a holder never
  // removes their last copies.
  if (list_missing_request_rows(context_.node.store, context_.get_pg()).is_empty()) {
    recovery_.start_due_work();
  } else if (request_row_task_.get_task_count() == 0 &&
             !context_.node.store.get_usage().is_out_of_space) {
    request_row_task_.spawn(recover_request_rows());
  }
}

Task<void> ActiveMember::recover_request_rows() {
  PgContext& node = context_.node;
  const RecoveryThrottle::Permit permit(node.recovery_throttle, /*copy_count=*/0);
  co_await permit.wait_for_grant();
  co_await fetch_missing_request_rows(node, context_.get_view());
  if (list_missing_request_rows(node.store, context_.get_pg()).is_empty())
    recovery_.start_due_work();
}

void ActiveMember::fail_requests() {
  read_barrier_.fail_confirmations();
  if (executor_) executor_->fail_mutations();
}

}  // namespace reckon
