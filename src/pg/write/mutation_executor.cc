#include "pg/write/mutation_executor.h"

#include <ranges>

#include "common/event_counter.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/request_row_client.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

// For each pg. Bounds the part of a full store's reserve that deletes of absent keys take.
constexpr size_t kMaxReserveTombstoneCount = 64;
// A modification time that is further in the future does not affect the key's next version.
constexpr Duration kMaxWallClockLead = 24h;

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

// Returns whether `mutation` only replaces one known version of an object.
bool is_rewrite(const Mutation& mutation) {
  return get_key_space(mutation.object.key) == KeySpace::Object && mutation.companions.empty() &&
         mutation.conditions.size() == 1 && mutation.conditions.front().key.empty() &&
         mutation.conditions.front().kind == ConditionKind::HasVersion;
}

// Returns whether `mutation` has a client's condition, and no reservation for its next attempt.
bool is_client_swap(const Mutation& mutation) {
  const std::optional<WriteFence>& fence = mutation.fence;
  return fence ? !fence->is_unconditional && !fence->reserves_key
               : mutation.has_condition_on_object();
}

// Returns whether `mutation` turns an open upload, whose chunks already count toward the quota,
// into an object.
bool is_completion(const Mutation& mutation) {
  const auto removes_marker = [&](const Condition& condition) {
    return !condition.key.empty() && get_key_space(condition.key) == KeySpace::Upload &&
           (condition.kind == ConditionKind::Present ||
            condition.kind == ConditionKind::HasVersion) &&
           std::ranges::any_of(mutation.companions, [&](const StoredObject& companion) {
             return companion.key == condition.key && !companion.info.exists();
           });
  };
  return mutation.object.info.kind == ObjectKind::Manifest &&
         std::ranges::any_of(mutation.conditions, removes_marker);
}

bool can_expire(const StoredObject& object) {
  return object.info.exists() && get_key_space(object.key) != KeySpace::Chunk;
}

// Returns nothing until this node has read the expiry clock.
std::optional<ClusterTime> find_write_time(PgContext& node) {
  const std::optional<ExpiryClockReading> reading = node.services.get_expiry_clock();
  if (!reading) return std::nullopt;
  return reading->get_upper_bound(node.scheduler.get_time());
}

}  // namespace

MutationExecutor::MutationExecutor(ActivationContext& context)
    : context_(context),
      node_(context.node),
      replicator_(context, [this](Sequence watermark) { handle_commit(watermark); }) {}

void MutationExecutor::submit_mutation(Mutation mutation, Completion on_done,
                                       AccessCheck check_access) {
  std::vector<std::string> keys = list_input_keys(mutation);
  if (mutation.fence && is_object_write(mutation) && !mutation.conditions.empty() &&
      mutation.conditions.back().kind == ConditionKind::Absent) {
    mutation.conditions.back().kind = ConditionKind::AbsentSince;
  }
  const MonotonicTime order_time = choose_order_time(mutation);
  Submission submission{std::move(mutation), std::move(on_done), std::move(check_access),
                        order_time};
  if (keys.empty() && !is_object_write(submission.mutation)) {
    return execute_or_queue(std::move(submission));
  }
  tasks_.spawn(
      load_versions(loading_.insert(loading_.end(), std::move(submission)), std::move(keys)));
}

Task<void> MutationExecutor::load_versions(std::list<Submission>::iterator submission,
                                           std::vector<std::string> keys) {
  // An unconditional put needs the previous version only for choose_modified_time().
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
  const Result<StoredObject> current = co_await read_through_holders(
      node_, context_.get_view(), submission->mutation.object.key, {});
  Submission loaded = std::move(*submission);
  loading_.erase(submission);
  if (!current) co_return loaded.on_done(forward_error(current));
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
  Mutation& mutation = submission.mutation;
  const Duration reservation_delay =
      submission.block_time ? node_.scheduler.get_time() - *submission.block_time : 0s;
  if (const auto row = submission.remote_row
                           ? submission.remote_row
                           : node_.store.find_request(context_.get_pg(), mutation.request_id)) {
    RECKON_COUNT_EVENT("pg_duplicate_request");
    MutationResult result{
        .outcome = row->outcome, .sequence = row->sequence, .reservation_delay = reservation_delay};
    Sequence last_sequence = row->sequence;
    if (result.outcome == MutationOutcome::ConditionFailed && mutation.fence) {
      result.conflict = describe_conflict(submission);
      last_sequence = std::max(last_sequence, result.conflict->sequence);
    }
    if (last_sequence <= context_.get_committed()) return submission.on_done(result);
    commit_waiters_.emplace(last_sequence, CommitWaiter{result, 0, std::move(submission.on_done)});
    return;
  }
  if (const MissingRequests& missing = context_.replica.get_state().missing_requests;
      !submission.has_searched_missing_rows &&
      !missing
           .list_sequences_since(
               std::max(mutation.request_id.creation_time, node_.store.get_request_floor()))
           .is_empty()) {
    return tasks_.spawn(
        search_missing_rows(loading_.insert(loading_.end(), std::move(submission))));
  }
  const bool is_swap = is_client_swap(mutation);
  const bool has_priority = is_swap && reservations_.has_priority(mutation.object.key);
  if (const std::string* const reserved_key =
          reservations_.find_blocking_key(mutation, submission.order_time);
      reserved_key != nullptr && !has_priority) {
    RECKON_COUNT_EVENT("pg_key_reserved");
    // `reserved_key` points into `submission`.
    const std::string key = *reserved_key;
    return block_submission(key, std::move(submission));
  }
  // A mutation without a fence would replace any write that overtook it.
  if (const auto blocked = blocked_.find(mutation.object.key);
      blocked != blocked_.end() && std::ranges::any_of(blocked->second, [&](const auto& waiting) {
        return !waiting.mutation.fence && waiting.order_time <= submission.order_time;
      })) {
    return block_submission(blocked->first, std::move(submission));
  }
  if (submission.check_access) {
    if (const Result<void> access = submission.check_access(); !access) {
      return submission.on_done(forward_error(access));
    }
  }
  if (const Result<void> admission = check_admission(mutation); !admission) {
    return submission.on_done(forward_error(admission));
  }
  if (const Result<void> space = check_space(mutation);
      !space && !submission.is_restriction.value_or(false)) {
    if (submission.is_restriction.has_value() || !is_rewrite(mutation)) {
      return submission.on_done(forward_error(space));
    }
    return tasks_.spawn(detect_restriction(loading_.insert(loading_.end(), std::move(submission))));
  }

  ObjectInfo& info = mutation.object.info;
  if (mutation.lifetime || info.modified_time == WallTime()) {
    info.modified_time = choose_modified_time(submission);
  } else if (!info.write_time && is_rewrite(mutation)) {
    // A rewrite that omits `write_time` must not restart the age of the object.
    info.write_time = get_latest_version(submission, mutation.object.key).write_time;
  }
  if (mutation.lifetime) info.expiry_time = info.modified_time + *mutation.lifetime;
  MutationResult result{.outcome = decide_outcome(submission),
                        .sequence = context_.replica.get_state().get_end() + 1,
                        .reservation_delay = reservation_delay};
  const std::string key = mutation.object.key;
  std::optional<uint64_t> finished_intent_id;
  if (mutation.fence) finished_intent_id = mutation.fence->intent_id;
  if (result.outcome == MutationOutcome::Applied) {
    if (const Result<void> admission = admit_tombstone(submission, result.sequence); !admission) {
      return submission.on_done(forward_error(admission));
    }
    recent_writes_.record_write(mutation, result.sequence, node_.scheduler.get_time(),
                                submission.order_time);
    if (is_swap) reservations_.clear_failed_waits(key);
  } else if (result.outcome == MutationOutcome::ConditionFailed && mutation.fence) {
    const WriteFence& fence = *mutation.fence;
    result.conflict = describe_conflict(submission);
    if (fence.reserves_key) {
      reservations_.reserve_key(key, fence.intent_id, submission.order_time);
      finished_intent_id.reset();
    }
  }
  if (result.outcome == MutationOutcome::ConditionFailed && is_swap && submission.block_time) {
    reservations_.record_failed_wait(key, reservation_delay);
  }
  LogEntry entry{mutation.request_id, result.outcome, std::move(mutation.object)};
  if (result.outcome != MutationOutcome::Applied) {
    entry.object = {.key = std::move(entry.object.key)};
    mutation.companions.clear();
  }
  size_t entry_bytes = 0;
  for (StoredObject& companion : mutation.companions) {
    entry.is_continued = true;
    entry_bytes += append_entry(std::exchange(entry, {.object = std::move(companion)}));
  }
  entry_bytes += append_entry(std::move(entry));
  pending_bytes_ += entry_bytes;
  commit_waiters_.emplace_hint(commit_waiters_.end(), result.sequence,
                               CommitWaiter{result, entry_bytes, std::move(submission.on_done)});
  if (finished_intent_id) release_key(key, *finished_intent_id);
}

void MutationExecutor::block_submission(const std::string& key, Submission submission) {
  if (!submission.block_time) submission.block_time = node_.scheduler.get_time();
  blocked_[key].push_back(std::move(submission));
}

void MutationExecutor::record_write_intent(const std::string& key, const WriteIntent& intent,
                                           MonotonicTime read_time) {
  if (intent.is_finished) return release_key(key, intent.id);
  if (intent.is_renewal) return reservations_.renew_reservation(key, intent.id);
  reservations_.reserve_key(key, intent.id, read_time - intent.request_age,
                            intent.can_be_overwritten);
}

MonotonicTime MutationExecutor::choose_order_time(const Mutation& mutation) const {
  const MonotonicTime time = node_.scheduler.get_time();
  const std::optional<WriteFence>& fence = mutation.fence;
  if (!fence) return time;
  if (fence->read_stamp) return fence->read_stamp->time;
  return reservations_.find_start_time(mutation.object.key, fence->intent_id)
      .value_or(time - fence->request_age);
}

void MutationExecutor::release_key(const std::string& key, uint64_t intent_id) {
  if (!reservations_.release_key(key, intent_id) || !blocked_.contains(key)) return;
  queued_.splice(queued_.begin(), blocked_.extract(key).mapped());
  execute_queued_submissions();
}

void MutationExecutor::handle_reservation_timeout(const std::string& key, uint64_t intent_id) {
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

bool MutationExecutor::is_earlier_write(const ObjectInfo& latest, const WriteFence& fence) const {
  const RecentWrites::Entry* const write = recent_writes_.find_entry(latest.sequence);
  return write != nullptr && fence.read_stamp && write->order_time <= fence.read_stamp->time;
}

FenceConflict MutationExecutor::describe_conflict(const Submission& submission) {
  const ObjectInfo latest = get_latest_version(submission, submission.mutation.object.key);
  FenceConflict conflict{latest.sequence, latest.kind, latest.original_version,
                         context_.replica.get_min_write_age(latest.sequence),
                         latest.sequence <= initial_end_};
  if (const RecentWrites::Entry* const write = recent_writes_.find_entry(latest.sequence)) {
    conflict.min_age = node_.scheduler.get_time() - write->start_time;
    // A write that began between an earlier put and this one may replace that put.
    if (write->overwrite_time > submission.order_time) {
      conflict.overwrite_sequence = write->overwrite_sequence;
    }
    conflict.overwrite_stamp = write->overwrite_stamp;
    conflict.precedes_request = is_earlier_write(latest, *submission.mutation.fence);
  }
  return conflict;
}

// Conditional reads and backups need an object's time to increase, although the previous primary's
// clock may have been ahead. It increases by at most the elapsed time, so that lead does not grow.
WallTime MutationExecutor::choose_modified_time(const Submission& submission) {
  const WallTime time = node_.scheduler.get_wall_time();
  if (!is_object_write(submission.mutation)) return time;
  const ObjectInfo previous = get_latest_version(submission, submission.mutation.object.key);
  if (previous.modified_time > time + kMaxWallClockLead) return time;
  // The resolution of HTTP dates.
  constexpr Duration kMaxIncrement = 1s;
  const bool is_age_unknown = previous.sequence <= initial_end_ && previous.modified_time > time;
  const Duration age =
      is_age_unknown ? kMaxIncrement : context_.replica.get_min_age(previous.sequence);
  return std::max(time, previous.modified_time + std::min(age, kMaxIncrement));
}

size_t MutationExecutor::append_entry(LogEntry entry) {
  ObjectInfo& info = entry.object.info;
  info.sequence = context_.replica.get_state().get_end() + 1;
  if (info.modified_time == WallTime()) info.modified_time = node_.scheduler.get_wall_time();
  if (!can_expire(entry.object)) {
    info.write_time.reset();
  } else if (!info.write_time) {
    info.write_time = find_write_time(node_);
  }
  const size_t entry_bytes = get_encoded_size(entry);
  replicator_.append_entry(std::move(entry));
  return entry_bytes;
}

Result<void> MutationExecutor::check_admission(const Mutation& mutation) {
  const ClusterTime now = node_.services.get_cluster_time();
  const ClusterTime creation_time = mutation.request_id.creation_time;
  if (creation_time < node_.store.get_request_floor() || creation_time > now + kRequestLifetime) {
    RECKON_COUNT_EVENT("pg_request_expired");
    return make_error(ErrorCode::RequestExpired,
                      "the request has creation_time={} s, but cluster_time={} s",
                      creation_time.time_since_epoch().count(), now.time_since_epoch().count());
  }
  // The floor lags after a pause or a step of the cluster time. Only after a step does a repetition
  // of this request have a recent `start_time`.
  if (std::max(creation_time, mutation.start_time) < now - kRequestLifetime) {
    return make_error(ErrorCode::Unavailable,
                      "the request seems older than {} s at cluster_time={} s",
                      kRequestLifetime.count(), now.time_since_epoch().count());
  }
  if (mutation.lifetime && node_.scheduler.get_wall_time() >
                               WallTime::max() - *mutation.lifetime - 2 * kMaxWallClockLead) {
    return make_error(ErrorCode::InvalidArgument,
                      "a lifetime of {} s ends after the year 2261 by the wall clock of node {}",
                      mutation.lifetime->count(), node_.self.node_id);
  }
  if (!find_write_time(node_) &&
      (can_expire(mutation.object) || std::ranges::any_of(mutation.companions, can_expire))) {
    RECKON_COUNT_EVENT("pg_expiry_clock_unknown");
    return make_error(ErrorCode::Unavailable, "node {} has not yet read the monitors' expiry clock",
                      node_.self.node_id);
  }
  if (mutation.lifecycle_version != 0) {
    const std::optional<PoolLifecycle>& lifecycle =
        node_.map->find_pool(context_.get_pg().pool)->lifecycle;
    const bool is_current = lifecycle && lifecycle->version == mutation.lifecycle_version;
    if (!is_current || !node_.services.has_monitor_lease()) {
      RECKON_COUNT_EVENT("pg_lifecycle_deletion_refused");
      return make_error(ErrorCode::Unavailable, "lifecycle_version={} may have been replaced",
                        mutation.lifecycle_version);
    }
  }
  return {};
}

Result<void> MutationExecutor::check_space(const Mutation& mutation) {
  // Only DisputeService sets original_version. Its rewrite adds no object, and reads are wrong
  // until it commits.
  if (!mutation.has_put() || mutation.object.info.original_version != 0) return {};
  if (const PoolInfo& pool = *node_.map->find_pool(context_.get_pg().pool);
      pool.has_reached_quota && !is_completion(mutation)) {
    return make_error(ErrorCode::NoSpace,
                      "put refused: pool {0:?} has reached its quota of {1} bytes; delete objects, "
                      "or raise it with `reckon pool set {0} --quota`",
                      pool.name, pool.quota_bytes);
  }
  if (const std::optional<NodeId> full_member = replicator_.find_full_member()) {
    RECKON_COUNT_EVENT("pg_put_refused_when_full");
    return make_error(
        ErrorCode::NoSpace,
        "put refused: the disk of storage node {} is full; delete objects or add nodes",
        *full_member);
  }
  return {};
}

// The tombstone of an absent key fences puts that are in flight, and space may return before they
// arrive. So a full store takes it too, up to a limit.
Result<void> MutationExecutor::admit_tombstone(const Submission& submission, Sequence sequence) {
  const StoredObject& object = submission.mutation.object;
  if (object.info.exists()) return {};
  const std::optional<NodeId> full_member = replicator_.find_full_member();
  if (!full_member || get_latest_version(submission, object.key).sequence != 0) return {};
  std::erase_if(reserve_tombstones_, [&](Sequence tombstone) {
    return tombstone <= context_.replica.get_max_purge_floor();
  });
  if (reserve_tombstones_.size() == kMaxReserveTombstoneCount) {
    return make_error(ErrorCode::NoSpace,
                      "the key is absent, and the full disk of storage node {} cannot record its "
                      "deletion; delete objects or add nodes",
                      *full_member);
  }
  reserve_tombstones_.push_back(sequence);
  return {};
}

MutationOutcome MutationExecutor::decide_outcome(const Submission& submission) {
  const Mutation& mutation = submission.mutation;
  for (const Condition& condition : mutation.conditions) {
    ObjectInfo info = get_latest_version(submission, get_condition_key(mutation, condition));
    // The key may have had a tombstone up to that floor.
    if (info.sequence == 0) info.sequence = context_.replica.get_max_purge_floor();
    if (condition.is_met(info)) continue;
    // A full store has admitted a restriction for one version only. A delete of an absent key needs
    // AbsentSince to write its tombstone.
    const bool can_overwrite = mutation.fence && mutation.fence->is_overwrite() &&
                               condition.key.empty() && !submission.is_restriction.has_value() &&
                               (info.exists() || mutation.object.info.exists());
    if (!can_overwrite ||
        !is_earlier_write(get_latest_version(submission, mutation.object.key), *mutation.fence)) {
      return MutationOutcome::ConditionFailed;
    }
    RECKON_COUNT_EVENT("pg_earlier_write_replaced");
  }
  if (!mutation.object.info.exists() &&
      !get_latest_version(submission, mutation.object.key).exists()) {
    const bool is_fence =
        std::ranges::count(mutation.conditions, ConditionKind::AbsentSince, &Condition::kind) > 0;
    if (!is_fence) return MutationOutcome::NotFound;
  }
  return MutationOutcome::Applied;
}

// Every write since the versions were loaded went through this primary, so it is in the local log.
ObjectInfo MutationExecutor::get_latest_version(const Submission& submission,
                                                const std::string& key) {
  if (const ObjectInfo* const pending = context_.replica.find_pending_version(key)) return *pending;
  ObjectInfo local = node_.store.find_object(context_.get_pg(), key);
  const auto loaded = submission.loaded_versions.find(key);
  if (loaded == submission.loaded_versions.end()) return local;
  // If the store has since claimed the loaded version and lacks it, it was deleted and purged.
  const Sequence loaded_version = loaded->second.sequence;
  const bool is_loaded_latest =
      loaded_version > local.sequence && !context_.replica.get_state().claims.contains(
                                             SequenceRange{loaded_version - 1, loaded_version});
  return is_loaded_latest ? loaded->second : local;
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
  for (auto& [key, blocked] : std::exchange(blocked_, {})) queued_.splice(queued_.end(), blocked);
  for (Submission& submission : std::exchange(queued_, {})) {
    submission.on_done(make_error(ErrorCode::Unavailable, "pg {} is peering", pg));
  }
}

}  // namespace reckon
