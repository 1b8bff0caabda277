#include "pg/read/read_barrier.h"

#include <algorithm>

#include "common/event_counter.h"

namespace reckon {

ReadBarrier::ReadBarrier(ActivationContext& context, std::optional<KeySet> undecided_keys)
    : context_(context), undecided_keys_(std::move(undecided_keys)) {}

bool ReadBarrier::is_open(std::string_view key) const {
  if (!context_.node.services.has_read_lease()) return false;
  if (undecided_keys_) return !undecided_keys_->contains(key);
  if (context_.is_primary()) return true;
  // The primary may already have acknowledged an entry that is pending here.
  return key == kAllKeys ? context_.replica.get_state().pending.empty()
                         : context_.replica.find_pending_version(key) == nullptr;
}

bool ReadBarrier::is_range_open(const KeyRange& range,
                                const std::optional<std::string>& end_key) const {
  return std::ranges::all_of(context_.replica.get_state().pending, [&](const LogEntry& entry) {
    const std::string& key = entry.object.key;
    return !key.starts_with(range.prefix) || key < range.start_key ||
           (end_key && key >= *end_key) || is_open(key);
  });
}

void ReadBarrier::confirm_activation(std::string_view key, Callback<Result<void>> on_done) {
  if (undecided_keys_ && undecided_keys_->contains(key)) {
    return on_done(
        make_error(ErrorCode::Unavailable,
                   "pg {} is read-only, and this read needs the outcome of a pending write",
                   context_.get_pg()));
  }
  last_arrival_time_ = context_.node.scheduler.get_time();
  next_round_.push_back(std::move(on_done));
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_rounds());
}

Task<void> ReadBarrier::run_rounds() {
  while (!next_round_.empty()) {
    current_round_ = std::exchange(next_round_, {});
    Result<void> result = co_await (undecided_keys_ ? wait_for_leader() : ask_members());
    if (has_error_code(result, ErrorCode::Sealed)) co_return context_.seal_activation();
    if (!result && !undecided_keys_) {
      result = make_error(ErrorCode::Unavailable, "a member of pg {} did not confirm the read: {}",
                          context_.get_pg(), result.error().message);
    }
    // A completion that seals the activation fails the others and destroys this barrier.
    const std::weak_ptr<bool> lifetime = lifetime_token_;
    std::ranges::reverse(current_round_);
    while (!current_round_.empty()) {
      Callback<Result<void>> on_done = std::move(current_round_.back());
      current_round_.pop_back();
      on_done(result);
      if (lifetime.expired()) co_return;
    }
  }
}

Task<Result<void>> ReadBarrier::wait_for_leader() {
  if (co_await context_.node.services.wait_for_leader_confirmation(last_arrival_time_))
    co_return {};
  co_return make_error(ErrorCode::Unavailable, "pg {} is read-only, and this read needs a lease",
                       context_.get_pg());
}

Task<Result<void>> ReadBarrier::ask_members() {
  const bool has_lease = co_await context_.node.services.wait_for_read_lease(last_arrival_time_);
  if (has_lease && (context_.is_primary() || context_.replica.get_state().pending.empty())) {
    co_return {};
  }
  PgContext& node = context_.node;
  std::span<const Member> members = context_.activation.members;
  if (has_lease || !context_.is_primary()) {
    RECKON_COUNT_EVENT("pg_primary_query");
    members = members.first(1);
  } else {
    RECKON_COUNT_EVENT("pg_confirmation_round");
  }

  const ConfirmRequest request{.pg = context_.get_pg(),
                               .activation = context_.activation.id,
                               .needs_verification = !has_lease && !context_.is_primary()};
  // To verify the activation, the primary may have to finish its current round and run another.
  const CallOptions options{
      .timeout = (request.needs_verification ? 3 : 1) * node.options.peer_timeout,
      .prefers_reverse_connection = !context_.is_primary()};
  std::vector<Future<Result<ConfirmReply>>> calls;
  for (const Member& member : members) {
    if (member != node.self) {
      calls.push_back(node.call_peer(member.node_id, request, options));
    }
  }
  for (const auto& call : calls) {
    const Result<ConfirmReply> reply = co_await call;
    RECKON_CO_RETURN_IF_ERROR(reply);
    context_.replica.apply_watermark(request.activation, reply->committed);
  }
  co_return {};
}

void ReadBarrier::fail_confirmations() {
  if (end_listener_) end_listener_();
  tasks_.cancel_all();
  for (auto* const round : {&current_round_, &next_round_}) {
    for (auto& on_done : std::exchange(*round, {})) {
      on_done(make_error(ErrorCode::Unavailable, "pg {} is peering", context_.get_pg()));
    }
  }
}

}  // namespace reckon
