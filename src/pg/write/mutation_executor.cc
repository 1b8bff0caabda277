#include "pg/write/mutation_executor.h"

#include "common/event_counter.h"
#include "erasure/codec.h"
#include "map/feature_level.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/request_row_client.h"
#include "pg/write/write_times.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

bool is_object_write(const Mutation& mutation) {
  return get_key_space(mutation.object.key) == KeySpace::Object;
}

const std::string& get_condition_key(const Mutation& mutation, const Condition& condition) {
  return condition.key.empty() ? mutation.object.key : condition.key;
}

// Returns the keys whose versions decide the outcome. An unconditional put has none.
std::vector<std::string> list_input_keys(const Mutation& mutation) {
  std::vector<std::string> keys;
  if (!mutation.object.info.exists()) keys.push_back(mutation.object.key);
  for (const Condition& condition : mutation.conditions) {
    keys.push_back(get_condition_key(mutation, condition));
  }
  return keys;
}

}  // namespace

MutationExecutor::MutationExecutor(ActivationContext& context)
    : context_(context),
      node_(context.node),
      replicator_(context, [this](Sequence watermark) { handle_commit(watermark); }),
      sequencer_(context, [this](std::list<Submission> submissions) {
        queued_.splice(queued_.begin(), submissions);
        execute_queued_submissions();
      }) {}

void MutationExecutor::submit_mutation(Mutation mutation, Completion on_done,
                                       AccessCheck check_access) {
  std::vector<std::string> keys = list_input_keys(mutation);
  Submission submission{std::move(mutation), std::move(on_done), std::move(check_access)};
  sequencer_.assign_order(submission);
  if (keys.empty() && !is_object_write(submission.mutation)) {
    return execute_or_queue(std::move(submission));
  }
  tasks_.spawn(
      load_versions(loading_.insert(loading_.end(), std::move(submission)), std::move(keys)));
}

Task<void> MutationExecutor::load_versions(std::list<Submission>::iterator submission,
                                           std::vector<std::string> keys) {
  // An unconditional put needs the previous version only for its modification time.
  const bool is_optional = keys.empty();
  if (is_optional) keys.push_back(submission->mutation.object.key);
  Result<StoredObject> object;
  for (const std::string& key : keys) {
    if (context_.has_whole_history()) {
      co_await node_.prefetch_object(context_.get_pg(), key);
      continue;
    }
    object =
        co_await read_through_holders(node_, context_.get_view(), key, {.length = 0}, is_optional);
    // Any later write of a corrupt object is in the local log, which is all that a fence needs.
    if (const Mutation& mutation = submission->mutation;
        has_error_code(object, ErrorCode::Corrupt) && key == mutation.object.key &&
        mutation.fence && mutation.fence->is_unconditional) {
      object = StoredObject();
      continue;
    }
    if (!object) break;
    submission->loaded_versions[key] = object->info;
  }
  Submission loaded = std::move(*submission);
  loading_.erase(submission);
  if (object || is_optional) {
    execute_or_queue(std::move(loaded));
  } else {
    loaded.on_done(forward_error(object));
  }
}

Task<void> MutationExecutor::detect_restriction(std::list<Submission>::iterator submission) {
  Result<StoredObject> current = co_await read_through_holders(node_, context_.get_view(),
                                                               submission->mutation.object.key, {});
  Submission loaded = std::move(*submission);
  loading_.erase(submission);
  if (!current) co_return loaded.on_done(forward_error(current));
  if (const Bytes& data = loaded.mutation.object.data;
      current->info.is_coded() && hash_content(data.view()) == current->info.content_hash) {
    current->data = data;
  }
  // With a later version the condition fails, which takes no space, and the client starts again.
  const Condition& condition = loaded.mutation.conditions.front();
  loaded.is_restriction = condition.is_met(current->info)
                              ? is_access_restriction(*current, loaded.mutation.object)
                              : current->info.get_version() > condition.version;
  execute_or_queue(std::move(loaded));
}

Task<void> MutationExecutor::search_missing_rows(std::list<Submission>::iterator submission) {
  const Result<std::optional<RequestRow>> row = co_await find_missing_request_row(
      node_, context_.get_view(), submission->mutation.request_id);
  Submission loaded = std::move(*submission);
  loading_.erase(submission);
  if (!row) co_return loaded.on_done(forward_error(row));
  loaded.has_searched_missing_rows = true;
  loaded.remote_row = *row;
  execute_or_queue(std::move(loaded));
}

void MutationExecutor::execute_or_queue(Submission submission) {
  if (queued_.empty() && is_window_open()) return execute_submission(std::move(submission));
  queued_.push_back(std::move(submission));
}

bool MutationExecutor::is_window_open() const {
  // A mutation that waits in `queued_` takes no disk space.
  if (pending_bytes_ > 0 && node_.store.is_over_budget()) return false;
  return pending_bytes_ < node_.options.max_pending_bytes &&
         context_.replica.get_state().pending.size() < node_.options.max_pending_count;
}

void MutationExecutor::execute_submission(Submission submission) {
  const Mutation& mutation = submission.mutation;
  if (const auto row = submission.remote_row
                           ? submission.remote_row
                           : node_.store.find_request(context_.get_pg(), mutation.request_id)) {
    return answer_duplicate(std::move(submission), *row);
  }
  if (may_lack_request_row(submission)) {
    return tasks_.spawn(
        search_missing_rows(loading_.insert(loading_.end(), std::move(submission))));
  }
  if (sequencer_.block_if_reserved(submission)) return;
  if (const Result<void> admission = admission_.check_request(submission); !admission) {
    return submission.on_done(forward_error(admission));
  }
  if (const Result<void> space = admission_.check_space(mutation);
      !space && !submission.is_restriction.value_or(false)) {
    if (submission.is_restriction.has_value() || !submission.replaces_known_version()) {
      return submission.on_done(forward_error(space));
    }
    return tasks_.spawn(detect_restriction(loading_.insert(loading_.end(), std::move(submission))));
  }
  const MutationResult result{.outcome = decide_outcome(submission),
                              .sequence = context_.replica.get_state().get_end() + 1};
  if (result.outcome == MutationOutcome::Applied) {
    if (const Result<void> space = admission_.admit_tombstone(submission, result.sequence);
        !space) {
      return submission.on_done(forward_error(space));
    }
  }
  append_mutation(std::move(submission), result);
}

bool MutationExecutor::may_lack_request_row(const Submission& submission) const {
  if (submission.has_searched_missing_rows) return false;
  const ClusterTime time =
      std::max(submission.mutation.request_id.creation_time, node_.store.get_request_floor());
  return !context_.replica.get_state().missing_requests.list_sequences_since(time).is_empty();
}

void MutationExecutor::answer_duplicate(Submission submission, const RequestRow& row) {
  RECKON_COUNT_EVENT("pg_duplicate_request");
  MutationResult result{.outcome = row.outcome, .sequence = row.sequence};
  sequencer_.describe_result(submission, result);
  const Sequence last_sequence =
      std::max(row.sequence, result.conflict ? result.conflict->sequence : 0);
  if (last_sequence <= context_.get_committed()) return submission.on_done(result);
  commit_waiters_.emplace(last_sequence, CommitWaiter{result, 0, std::move(submission.on_done)});
}

MutationOutcome MutationExecutor::decide_outcome(const Submission& submission) const {
  const Mutation& mutation = submission.mutation;
  for (const Condition& condition : mutation.conditions) {
    ObjectInfo info =
        submission.get_latest_version(context_, get_condition_key(mutation, condition));
    // The key may have had a tombstone up to that floor.
    if (info.sequence == 0) info.sequence = context_.replica.get_max_purge_floor();
    if (!condition.is_met(info) && !sequencer_.overrides_condition(submission, condition)) {
      return MutationOutcome::ConditionFailed;
    }
  }
  if (!mutation.object.info.exists() && !submission.get_latest_version(context_).exists()) {
    const bool is_fence =
        std::ranges::count(mutation.conditions, ConditionKind::AbsentSince, &Condition::kind) > 0;
    if (!is_fence) return MutationOutcome::NotFound;
  }
  return MutationOutcome::Applied;
}

void MutationExecutor::append_mutation(Submission submission, MutationResult result) {
  Mutation& mutation = submission.mutation;
  const std::optional<uint64_t> finished_intent_id = sequencer_.record_result(submission, result);
  const std::string key = finished_intent_id ? mutation.object.key : "";
  if (result.outcome == MutationOutcome::Applied) {
    record_replaced_locator(submission, result.sequence);
    set_write_times(context_, initial_end_, submission);
    const bool is_listed =
        is_object_write(mutation) && node_.map->get_feature_level() >= kRelease05FeatureLevel;
    mutation.object.info.storage_class =
        is_listed ? find_storage_class(mutation.object.metadata) : "";
  } else {
    mutation.object = {std::move(mutation.object.key),
                       {.modified_time = node_.scheduler.get_wall_time()}};
    mutation.companions.clear();
  }
  LogEntry entry{mutation.request_id, result.outcome, std::move(mutation.object)};
  size_t entry_bytes = 0;
  for (StoredObject& companion : mutation.companions) {
    entry.is_continued = true;
    entry_bytes += append_entry(std::exchange(entry, {.object = std::move(companion)}));
  }
  entry_bytes += append_entry(std::move(entry));
  pending_bytes_ += entry_bytes;
  commit_waiters_.emplace_hint(commit_waiters_.end(), result.sequence,
                               CommitWaiter{result, entry_bytes, std::move(submission.on_done)});
  if (finished_intent_id) sequencer_.release_key(key, *finished_intent_id);
}

void MutationExecutor::record_replaced_locator(const Submission& submission, Sequence sequence) {
  const StoredObject& object = submission.mutation.object;
  // The previous row of another put has not been loaded.
  const bool has_previous_row = is_object_write(submission.mutation) || !object.info.exists();
  if (!has_previous_row || object.info.is_coded()) return;
  if (!node_.map->find_pool(context_.get_pg().pool)->coding) return;
  if (const ObjectInfo previous = submission.get_latest_version(context_); previous.is_coded()) {
    replaced_locators_.push_back({object.key, ShardId::from_locator(previous), sequence});
  }
}

std::vector<ReplacedLocator> MutationExecutor::take_replaced_locators() {
  const auto end = std::ranges::upper_bound(replaced_locators_, context_.get_committed(), {},
                                            &ReplacedLocator::sequence);
  std::vector locators(std::move_iterator(replaced_locators_.begin()), std::move_iterator(end));
  replaced_locators_.erase(replaced_locators_.begin(), end);
  return locators;
}

size_t MutationExecutor::append_entry(LogEntry entry) {
  entry.object.info.sequence = context_.replica.get_state().get_end() + 1;
  const size_t entry_bytes = get_encoded_size(entry);
  replicator_.append_entry(std::move(entry));
  return entry_bytes;
}

void MutationExecutor::handle_commit(Sequence watermark) {
  while (!commit_waiters_.empty() && commit_waiters_.begin()->first <= watermark) {
    CommitWaiter waiter = std::move(commit_waiters_.extract(commit_waiters_.begin()).mapped());
    pending_bytes_ -= waiter.entry_bytes;
    waiter.on_done(waiter.result);
  }
  execute_queued_submissions();
}

void MutationExecutor::execute_queued_submissions() {
  // Each mutation of a key can release the next, which must not recurse.
  if (std::exchange(is_executing_queue_, true)) return;
  while (!queued_.empty() && is_window_open()) {
    Submission submission = std::move(queued_.front());
    queued_.pop_front();
    execute_submission(std::move(submission));
  }
  is_executing_queue_ = false;
}

void MutationExecutor::fail_mutations() {
  tasks_.cancel_all();
  const PgId pg = context_.get_pg();
  for (auto& [sequence, waiter] : std::exchange(commit_waiters_, {})) {
    waiter.on_done(
        make_error(ErrorCode::Sealed, "pg {} began peering before the mutation committed", pg));
  }
  queued_.splice(queued_.end(), loading_);
  queued_.splice(queued_.end(), sequencer_.take_blocked_submissions());
  for (Submission& submission : std::exchange(queued_, {})) {
    submission.on_done(make_error(ErrorCode::Unavailable, "pg {} is peering", pg));
  }
}

}  // namespace reckon
