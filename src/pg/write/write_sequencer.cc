#include "pg/write/write_sequencer.h"

#include <ranges>

#include "common/event_counter.h"
#include "pg/context/version_age.h"

namespace reckon {
namespace {

// Returns whether `mutation` has a client's condition, and no reservation for its next attempt.
bool is_client_swap(const Mutation& mutation) {
  const std::optional<WriteFence>& fence = mutation.fence;
  return fence ? !fence->is_unconditional && !fence->reserves_key
               : mutation.has_condition_on_object();
}

}  // namespace

void WriteSequencer::record_write_intent(const std::string& key, const WriteIntent& intent,
                                         MonotonicTime read_time) {
  if (intent.is_finished) return release_key(key, intent.id);
  if (intent.is_renewal) return reservations_.renew_reservation(key, intent.id);
  reservations_.reserve_key(key, intent.id, read_time - intent.request_age,
                            intent.can_be_overwritten);
}

void WriteSequencer::assign_order(Submission& submission) const {
  Mutation& mutation = submission.mutation;
  const std::optional<WriteFence>& fence = mutation.fence;
  submission.order_time = get_time();
  if (!fence) return;
  submission.order_time = fence->read_stamp
                              ? fence->read_stamp->time
                              : reservations_.find_start_time(mutation.object.key, fence->intent_id)
                                    .value_or(submission.order_time - fence->request_age);
  if (get_key_space(mutation.object.key) == KeySpace::Object && !mutation.conditions.empty() &&
      mutation.conditions.back().kind == ConditionKind::Absent) {
    mutation.conditions.back().kind = ConditionKind::AbsentSince;
  }
}

const std::string* WriteSequencer::find_blocking_key(const Submission& submission) const {
  const Mutation& mutation = submission.mutation;
  if (!mutation.object.info.is_client_write()) return nullptr;
  const bool has_priority =
      is_client_swap(mutation) && reservations_.has_priority(mutation.object.key);
  if (const std::string* const reserved_key =
          reservations_.find_blocking_key(mutation, submission.order_time);
      reserved_key != nullptr && !has_priority) {
    RECKON_COUNT_EVENT("pg_key_reserved");
    return reserved_key;
  }
  // A mutation without a fence would replace any write that overtook it.
  const auto blocked = blocked_.find(mutation.object.key);
  const bool would_overtake =
      blocked != blocked_.end() && std::ranges::any_of(blocked->second, [&](const auto& waiting) {
        return !waiting.mutation.fence && waiting.order_time <= submission.order_time;
      });
  return would_overtake ? &blocked->first : nullptr;
}

bool WriteSequencer::block_if_reserved(Submission& submission) {
  const std::string* const key = find_blocking_key(submission);
  if (key == nullptr) return false;
  if (!submission.block_time) submission.block_time = get_time();
  // `key` may point into `submission`.
  std::list<Submission>& queue = blocked_[*key];
  queue.push_back(std::move(submission));
  return true;
}

bool WriteSequencer::overrides_condition(const Submission& submission,
                                         const Condition& condition) const {
  const Mutation& mutation = submission.mutation;
  // A full store has admitted a restriction for one version only.
  if (!mutation.fence || !mutation.fence->is_overwrite() || !condition.key.empty() ||
      submission.is_restriction.has_value()) {
    return false;
  }
  const ObjectInfo latest = submission.get_latest_version(context_);
  // A delete of an absent key needs AbsentSince to write its tombstone.
  if (!latest.exists() && !mutation.object.info.exists()) return false;
  if (!is_earlier_write(latest, *mutation.fence)) return false;
  RECKON_COUNT_EVENT("pg_earlier_write_replaced");
  return true;
}

void WriteSequencer::describe_result(const Submission& submission, MutationResult& result) const {
  if (submission.block_time) result.reservation_delay = get_time() - *submission.block_time;
  if (result.outcome == MutationOutcome::ConditionFailed && submission.mutation.fence) {
    result.conflict = describe_conflict(submission);
  }
}

std::optional<uint64_t> WriteSequencer::record_result(const Submission& submission,
                                                      MutationResult& result) {
  const Mutation& mutation = submission.mutation;
  if (!mutation.object.info.is_client_write()) return std::nullopt;
  const std::string& key = mutation.object.key;
  describe_result(submission, result);
  const bool has_failed = result.outcome == MutationOutcome::ConditionFailed;
  if (result.outcome == MutationOutcome::Applied) {
    recent_writes_.record_write(mutation, result.sequence, get_time(), submission.order_time);
    if (is_client_swap(mutation)) reservations_.clear_failed_waits(key);
  } else if (has_failed && is_client_swap(mutation) && submission.block_time) {
    reservations_.record_failed_wait(key, result.reservation_delay);
  }
  if (!mutation.fence) return std::nullopt;
  if (!has_failed || !mutation.fence->reserves_key) return mutation.fence->intent_id;
  reservations_.reserve_key(key, mutation.fence->intent_id, submission.order_time);
  return std::nullopt;
}

void WriteSequencer::release_key(const std::string& key, uint64_t intent_id) {
  if (!reservations_.release_key(key, intent_id) || !blocked_.contains(key)) return;
  on_unblocked_(std::move(blocked_.extract(key).mapped()));
}

std::list<Submission> WriteSequencer::take_blocked_submissions() {
  std::list<Submission> submissions;
  for (auto& [key, queue] : std::exchange(blocked_, {})) {
    submissions.splice(submissions.end(), queue);
  }
  return submissions;
}

void WriteSequencer::handle_reservation_timeout(const std::string& key, uint64_t intent_id) {
  const std::optional<MonotonicTime> start_time = reservations_.find_start_time(key, intent_id);
  const auto has_owner = [&](const std::list<Submission>& submissions) {
    return std::ranges::any_of(submissions, [&](const Submission& submission) {
      return submission.mutation.fence && submission.mutation.fence->intent_id == intent_id &&
             submission.order_time <= start_time;
    });
  };
  if (std::ranges::none_of(std::views::values(blocked_), has_owner)) {
    return release_key(key, intent_id);
  }
  // The write waits for an earlier reservation. So the earliest one always expires.
  reservations_.renew_reservation(key, intent_id);
}

bool WriteSequencer::is_earlier_write(const ObjectInfo& latest, const WriteFence& fence) const {
  const RecentWrites::Entry* const write = recent_writes_.find_entry(latest.get_last_write());
  return write != nullptr && fence.read_stamp && write->order_time <= fence.read_stamp->time;
}

FenceConflict WriteSequencer::describe_conflict(const Submission& submission) const {
  const ObjectInfo latest = submission.get_latest_version(context_);
  FenceConflict conflict{
      .sequence = latest.sequence,
      .kind = latest.kind,
      .original_version = latest.exists() ? latest.original_version : latest.expired_version,
      .min_age = measure_min_write_age(context_.node, context_.replica, latest),
      .precedes_activation = get_write_sequence(latest.get_last_write()) <= initial_end_};
  if (const RecentWrites::Entry* const write = recent_writes_.find_entry(latest.get_last_write())) {
    conflict.min_age = get_time() - write->start_time;
    // A write that began between an earlier put and this one may replace that put.
    if (write->overwrite_time > submission.order_time) {
      conflict.overwrite_sequence = write->overwrite_sequence;
    }
    conflict.overwrite_stamp = write->overwrite_stamp;
    conflict.precedes_request = is_earlier_write(latest, *submission.mutation.fence);
  }
  return conflict;
}

}  // namespace reckon
