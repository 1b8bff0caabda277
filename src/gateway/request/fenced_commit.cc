#include "gateway/request/fenced_commit.h"

#include "client/stored_object.h"
#include "common/event_counter.h"

namespace reckon::gateway {
namespace {

tl::unexpected<Error> cancel_request() {
  RECKON_COUNT_EVENT("gateway_request_abandoned");
  return make_error(ErrorCode::Unavailable,
                    "the request was cancelled, because the client closed its connection");
}

tl::unexpected<Error> make_later_write_error(const ObservedVersion& current) {
  RECKON_COUNT_EVENT("gateway_later_write_kept");
  return make_error(ErrorCode::Unavailable,
                    "the write was not applied, because its key has a version that may be from a "
                    "later request{}; send it again to replace that version",
                    current.conflict && current.conflict->precedes_activation
                        ? ", and a failover has erased its age"
                        : "");
}

bool has_version_condition(const Mutation& mutation) {
  return std::ranges::any_of(mutation.conditions, [](const Condition& condition) {
    return condition.key.empty() && condition.kind == ConditionKind::HasVersion;
  });
}

// Returns whether `mutation` is an unconditional put or delete. A completion is not, because it
// also writes a receipt.
bool is_plain_write(const Mutation& mutation) {
  return get_key_space(mutation.object.key) == KeySpace::Object &&
         !mutation.has_condition_on_object() &&
         std::ranges::none_of(mutation.companions, &ObjectInfo::exists, &StoredObject::info);
}

bool are_object_conditions_met(const Mutation& mutation, const ObjectInfo& info) {
  return std::ranges::all_of(mutation.conditions, [&](const Condition& condition) {
    return !condition.key.empty() || condition.is_met(info);
  });
}

}  // namespace

Result<void> check_client_connected(const HttpRequest& http) {
  if (http.is_connection_closed()) return cancel_request();
  return {};
}

Task<Result<MutationResult>> FencedCommit::commit_mutation(Mutation mutation) {
  RECKON_CO_RETURN_IF_ERROR(co_await wait_for_turn());
  const Result<MutationResult> result =
      co_await run_attempts(/*is_edit=*/false, std::move(mutation));
  end_turn();
  co_return result;
}

Task<Result<void>> FencedCommit::edit_metadata(std::function<void(Metadata&)> edit) {
  RECKON_CO_RETURN_IF_ERROR(co_await wait_for_turn());
  const Result<Duration> timeout = get_remaining_time();
  RECKON_CO_RETURN_IF_ERROR(timeout);
  co_return co_await update_metadata(
      request_.router, request_.path, std::move(edit), *timeout,
      std::bind_front(&FencedCommit::run_attempts, this, /*is_edit=*/true));
}

// Without the queue, the mutations that wait at the primary would fill the client's window, and a
// closed upload would lack the UploadHistory of earlier commits. Earlier entries have earlier
// deadlines, which bounds the wait.
Task<Result<void>> FencedCommit::wait_for_turn() {
  if (queue_entry_) co_return {};
  Services& services = request_.services;
  deadline_ = services.loop.get_time() + services.get_timeout();
  if (!std::exchange(has_used_first_read_, true)) {
    // A read that failed while the body was still arriving is repeated.
    const bool was_pending = !order_.get_first_read().is_ready();
    // Closed uploads keep their order, however their reads are answered.
    if (order_.is_streaming_upload() && order_.is_closed()) enter_queue(std::nullopt);
    Result<ObservedVersion> initial = co_await order_.get_first_read();
    if (was_pending) RECKON_CO_RETURN_IF_ERROR(initial);
    if (initial) current_ = std::move(*initial);
  }
  const std::optional<ReadStamp> start = queue_entry_ ? std::nullopt : order_.find_start_stamp();
  if (!queue_entry_) enter_queue(start);
  if (queue_entry_->is_first()) co_return {};
  TaskScope renewal;
  if (start) renewal.spawn(order_.renew_reservation());
  co_await turn_;
  // Otherwise the primary compares the start times, which saves a read and a probe.
  if (!start || order_.is_streaming_upload()) current_.reset();
  co_return {};
}

void FencedCommit::enter_queue(std::optional<ReadStamp> start) {
  Services& services = request_.services;
  turn_ = {};
  queue_entry_.emplace(
      services.shared.commits, request_.path.pool + "/" + order_.get_key(), start,
      [&services, on_turn = turn_.get_callback()] { services.post_callback(on_turn); });
}

Task<Result<MutationResult>> FencedCommit::run_attempts(bool is_edit, Mutation mutation) {
  // The conditions may be newer than that version.
  if (current_ && !are_object_conditions_met(mutation, current_->info)) current_.reset();
  bool has_probed = false;
  while (true) {
    if (!current_) {
      Result<ObservedVersion> version = co_await read_version(order_.get_key());
      RECKON_CO_RETURN_IF_ERROR(version);
      current_ = std::move(*version);
    }
    RECKON_CO_RETURN_IF_ERROR(co_await request_.grant.confirm_access());
    const bool is_closed = order_.is_closed();
    if (is_closed && !order_.is_streaming_upload()) co_return cancel_request();
    if (!are_object_conditions_met(mutation, current_->info)) {
      if (is_edit && !has_probed) RECKON_CO_RETURN_IF_ERROR(co_await probe_version());
      co_return MutationResult{MutationOutcome::ConditionFailed};
    }
    const bool repeats_deletion =
        is_plain_write(mutation) && !mutation.object.info.exists() && !current_->info.exists();
    const bool can_replace = repeats_deletion || order_.can_replace_version(*current_, is_closed);
    // Streaming uploads are in the order of their arrivals, and other writes in that of their first
    // reads.
    was_overwritten_ = !(can_replace && order_.is_streaming_upload()) && is_plain_write(mutation) &&
                       order_.is_overwritten(*current_);
    if (was_overwritten_) {
      RECKON_COUNT_EVENT("gateway_write_overwritten");
      co_return make_error(ErrorCode::Unavailable, "a later write has replaced the key");
    }
    if (!can_replace) {
      // A read shows only when the version was committed; the primary knows when its write began.
      if (!current_->conflict && !std::exchange(has_probed, true)) {
        RECKON_CO_RETURN_IF_ERROR(co_await probe_version());
        continue;
      }
      const Result<bool> are_others_met = co_await check_other_keys(mutation);
      RECKON_CO_RETURN_IF_ERROR(are_others_met);
      if (!*are_others_met) co_return MutationResult{MutationOutcome::ConditionFailed};
      co_return request_.http.is_connection_closed() ? cancel_request()
                                                     : make_later_write_error(*current_);
    }

    const Result<MutationResult> result = co_await send_mutation(mutation);
    RECKON_CO_RETURN_IF_ERROR(result);
    if (result->outcome != MutationOutcome::ConditionFailed) co_return result;
    record_conflict(*result);
    if (has_version_condition(mutation)) co_return result;
    const Result<bool> are_others_met = co_await check_other_keys(mutation);
    RECKON_CO_RETURN_IF_ERROR(are_others_met);
    if (!*are_others_met) co_return result;
    RECKON_COUNT_EVENT("gateway_fence_conflict");
  }
}

Task<Result<MutationResult>> FencedCommit::send_mutation(Mutation mutation) {
  const Result<Duration> timeout = get_remaining_time();
  RECKON_CO_RETURN_IF_ERROR(timeout);
  const bool is_unconditional = !mutation.has_condition_on_object();
  const UploadHistory::Writer writer = order_.describe_writer(*current_);
  mutation.fence = order_.make_fence(writer, is_unconditional);
  // The primary then orders a repeated deletion by the write that it follows.
  const bool follows_later_deletion =
      !mutation.object.info.exists() && !order_.can_replace_version(*current_, order_.is_closed());
  if (follows_later_deletion) mutation.fence->overwrites_earlier_writes = false;
  if (!has_version_condition(mutation)) mutation.conditions.push_back(make_condition(*current_));
  const Result<MutationResult> result =
      co_await request_.router.mutate_key(request_.path.pool, std::move(mutation), *timeout);
  // Its tombstone stands for that write, which the connection's next request must not replace.
  if (result && result->outcome == MutationOutcome::Applied && !follows_later_deletion) {
    order_.record_commit(ObjectVersion{result->sequence}, writer);
  }
  co_return result;
}

Task<Result<ObservedVersion>> FencedCommit::read_version(std::string key) const {
  const Result<Duration> timeout = get_remaining_time();
  RECKON_CO_RETURN_IF_ERROR(timeout);
  co_return co_await observe_version(request_, std::move(key), *timeout);
}

// Returns whether the conditions of `mutation` on other keys hold.
Task<Result<bool>> FencedCommit::check_other_keys(const Mutation& mutation) const {
  for (const Condition& condition : mutation.conditions) {
    if (condition.key.empty()) continue;
    const Result<ObservedVersion> version = co_await read_version(condition.key);
    RECKON_CO_RETURN_IF_ERROR(version);
    if (!condition.is_met(version->info)) co_return false;
  }
  co_return true;
}

Task<Result<void>> FencedCommit::probe_version() {
  const Result<Duration> timeout = get_remaining_time();
  RECKON_CO_RETURN_IF_ERROR(timeout);
  const Result<MutationResult> result =
      co_await probe_primary(request_, order_.get_key(), order_.make_probe_fence(), *timeout);
  RECKON_CO_RETURN_IF_ERROR(result);
  record_conflict(*result);
  co_return {};
}

void FencedCommit::record_conflict(const MutationResult& result) {
  conflict_sequence_ = result.sequence;
  current_.reset();
  // For a key without a row, only a read gives the purge floor.
  if (result.conflict && result.conflict->sequence != 0) {
    current_ = ObservedVersion::from_conflict(*result.conflict, request_.services.loop.get_time());
  }
}

Condition FencedCommit::make_condition(const ObservedVersion& current) const {
  const ObjectInfo& info = current.info;
  if (info.exists()) return {.kind = ConditionKind::HasVersion, .version = info.get_version()};
  const MapPointer map = request_.services.client.get_map();
  const PoolInfo* const pool = map->find_pool(request_.bucket.pool);
  if (pool == nullptr || get_key_space(order_.get_key()) != KeySpace::Object) {
    return {.kind = ConditionKind::Absent};
  }
  // Replicas purge a tombstone at different times, so this can fail without a conflict.
  return {.kind = ConditionKind::AbsentSince,
          .version = ObjectVersion{
              std::max({current.get_max_sequence(), conflict_sequence_, pool->version_floor})}};
}

Result<Duration> FencedCommit::get_remaining_time() const {
  const Duration remaining_time = deadline_ - request_.services.loop.get_time();
  if (remaining_time > 0s) return remaining_time;
  return make_error(ErrorCode::Unavailable,
                    "the write was not applied within {} ms, because of other writes to its key",
                    request_.services.get_timeout() / 1ms);
}

}  // namespace reckon::gateway
