#include "pg/coding/record_encoder.h"

#include "common/event_counter.h"
#include "runtime/background.h"
#include "runtime/task_window.h"

namespace reckon {

SlotSet RecordEncoder::list_full_slots() const {
  const PgContext& node = context_.node;
  SlotSet slots;
  for (size_t slot = 0; slot < context_.get_slot_count(); ++slot) {
    const NodeId holder = context_.table->slots[slot].holders.front().node_id;
    const auto report = node.full_peers.find(holder);
    // A repeated batch renews the report several times in this period.
    slots[slot] = holder == node.self.node_id ? node.store.get_usage().is_full
                                              : report != node.full_peers.end() &&
                                                    node.scheduler.get_time() - report->second <
                                                        node.options.shards.gap_delay;
  }
  return slots;
}

void RecordEncoder::run_maintenance() {
  if (!queue_.has_records()) return;
  for (const SlotIndex slot : list_slot_indexes(list_full_slots())) {
    failure_times_.try_emplace(slot, context_.node.scheduler.get_time());
  }
}

void RecordEncoder::record_holder_change(SlotIndex slot, bool is_up) {
  if (!is_up) {
    failure_times_.try_emplace(slot, context_.node.scheduler.get_time());
    return;
  }
  failure_times_.erase(slot);
  pause_end_time_ = MonotonicTime::min();
  queue_.retry_failed_records();
}

SlotSet RecordEncoder::list_overdue_gaps() const {
  SlotSet slots;
  if (!queue_.has_records()) return slots;
  const MonotonicTime now = context_.node.scheduler.get_time();
  for (const auto& [slot, time] : failure_times_) {
    slots[slot] = context_.table->slots[slot].is_complete &&
                  now - time >= context_.node.options.shards.gap_delay;
  }
  return context_.can_record_gaps(slots) ? slots : SlotSet();
}

bool RecordEncoder::can_commit(SlotSet acknowledged_slots) const {
  const ActiveMember* const member = context_.find_member();
  return member != nullptr && can_commit_locator(*context_.table, acknowledged_slots,
                                                 member->get_context().activation.members.size());
}

bool RecordEncoder::is_due() const {
  if (!queue_.has_records()) return queue_.is_scan_due();
  // Otherwise each pg would leave a batch of shards on the holders that still have space.
  const SlotSet full_slots = is_repeating_batch_ ? SlotSet() : list_full_slots();
  return context_.node.scheduler.get_time() >= pause_end_time_ &&
         can_commit(context_.list_up_slots() & ~full_slots);
}

Task<void> RecordEncoder::run_step() {
  if (!queue_.has_records()) co_return co_await queue_.scan_next_range();
  Scheduler& scheduler = context_.node.scheduler;
  RecoveryThrottle& throttle = context_.node.recovery_throttle;
  const std::vector<IndexedObject> batch =
      queue_.get_batch(std::min<uint64_t>(throttle.get_max_page_bytes(), kMaxInlineSize));
  const MonotonicTime start_time = scheduler.get_time();
  const size_t concurrent_count = throttle.get_granted_count();
  const Outcome outcome = co_await encode_batch(batch);
  is_repeating_batch_ = outcome == Outcome::HoldersFailed;
  if (!is_repeating_batch_) queue_.finish_batch(batch.size(), outcome == Outcome::RecordFailed);
  if (outcome != Outcome::Finished) {
    RECKON_COUNT_EVENT("pg_encoding_deferred");
    pause_end_time_ = scheduler.get_time() + pause_backoff_.get_next_delay(scheduler);
    co_return;
  }
  pause_backoff_.reset();
  uint64_t size_bytes = 0;
  for (const IndexedObject& row : batch) size_bytes += row.info.size_bytes;
  throttle.record_page(size_bytes, concurrent_count, scheduler.get_time() - start_time);
}

Task<RecordEncoder::Outcome> RecordEncoder::encode_batch(std::vector<IndexedObject> batch) {
  bool has_failed = false;
  std::vector<PendingCheck> checks;
  for (const IndexedObject& row : batch) {
    const ObjectInfo info = co_await context_.find_record(row.key);
    // Only a later row shows that the record was replaced. Otherwise another scan decides.
    has_failed |= info.sequence < row.info.sequence;
    if (info.sequence != row.info.sequence) continue;
    checks.push_back(context_.make_check(
        {{.key = row.key, .version = info.get_version(), .sequence = info.sequence}}));
  }
  const std::set<size_t> confirmed_indexes = co_await confirm_checks(context_.host, checks);
  has_failed |= confirmed_indexes.size() < checks.size();

  TaskScope tasks;
  std::map<size_t, Future<ShardWrites>> writes;
  for (const size_t index : confirmed_indexes) {
    writes[index] = start_task(tasks, write_shards(checks[index].versions.front()));
  }
  std::vector<PendingMutation> mutations;
  std::vector<ShardId> ids;
  Outcome outcome = Outcome::Finished;
  for (const auto& [index, future] : writes) {
    ShardWrites result = co_await future;
    outcome = std::max(outcome, result.outcome);
    if (!result.locator) continue;
    ids.push_back(ShardId::from_locator(result.locator->info));
    mutations.push_back({std::move(checks[index]), {.object = std::move(*result.locator)}});
  }

  // The candidates go first, because a client's write can follow the locator in the same commit.
  for (const ShardId id : ids) collector_.remove_candidate(id);
  const std::vector<ConfirmedOutcome> outcomes =
      co_await submit_confirmed_mutations(context_.host, mutations);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (outcomes[index] == ConfirmedOutcome::Applied) {
      RECKON_COUNT_EVENT("pg_record_encoded");
      continue;
    }
    RECKON_COUNT_EVENT("pg_locator_not_applied");
    collector_.add_candidate(ids[index], mutations[index].mutation.object.key, 0s);
    has_failed = true;
  }
  co_return has_failed ? std::max(outcome, Outcome::RecordFailed) : outcome;
}

Task<RecordEncoder::ShardWrites> RecordEncoder::write_shards(ExpectedVersion expected) {
  const Result<StoredObject> record = co_await context_.read_record(expected.key);
  if (!record) co_return ShardWrites{Outcome::RecordFailed};
  if (record->info.sequence != expected.sequence) {
    co_return ShardWrites{record->info.sequence < expected.sequence ? Outcome::RecordFailed
                                                                    : Outcome::Finished};
  }
  const Future<Result<EncodedContent>> encoding =
      compute_in_background(context_.node.scheduler,
                            std::bind_front(encode_content, context_.table->profile, record->data));
  const Result<EncodedContent> content = co_await encoding;
  if (!content) co_return ShardWrites{Outcome::RecordFailed};

  ShardHeader header = make_shard_header(*record, content->locator, 0);
  collector_.add_candidate(header.get_id(), header.key, context_.node.options.chunk_grace_period);
  std::map<SlotIndex, Future<Result<void>>> writes;
  // All shards at once would queue ahead of clients' replies, however long the following pause.
  const size_t page_bytes = context_.node.recovery_throttle.get_max_page_bytes();
  TaskWindow window(std::max<size_t>(page_bytes / get_shard_size(content->locator), 1));
  for (const SlotIndex slot : list_slot_indexes(context_.list_up_slots())) {
    header.slot = slot;
    Shard shard{header, content->shards[slot]};
    co_await window.start_task(
        forward_result(context_.holders.write_shard(context_.pg, context_.table, std::move(shard)),
                       writes[slot].get_callback()));
  }
  co_await window.wait_until_idle();
  SlotSet acknowledged_slots;
  // These refuse only this shard.
  SlotSet refusing_slots;
  for (const auto& [slot, write] : writes) {
    const Result<void> result = co_await write;
    acknowledged_slots[slot] = result.has_value();
    refusing_slots[slot] = has_error_code(result, ErrorCode::ConditionFailed) ||
                           has_error_code(result, ErrorCode::InvalidArgument);
    const NodeId holder = context_.table->slots[slot].holders.front().node_id;
    if (has_error_code(result, ErrorCode::NoSpace)) {
      context_.node.full_peers[holder] = context_.node.scheduler.get_time();
    }
    if (result) {
      context_.node.full_peers.erase(holder);
      failure_times_.erase(slot);
    } else if (!refusing_slots[slot]) {
      failure_times_.try_emplace(slot, context_.node.scheduler.get_time());
    }
  }
  if (!can_commit(acknowledged_slots)) {
    co_return ShardWrites{refusing_slots.any() ? Outcome::RecordFailed : Outcome::HoldersFailed};
  }
  co_return ShardWrites{.locator = make_locator_record(header)};
}

}  // namespace reckon
