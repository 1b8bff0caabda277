#include "pg/coding/shard_task.h"

#include "common/event_counter.h"
#include "pg/coding/slot_repairer.h"
#include "protocol/redundancy.h"

namespace reckon {

ShardTask::ShardTask(PgHost& host, PgId pg, Callback<> on_repair_change)
    : context_{host, pg},
      on_repair_change_(std::move(on_repair_change)),
      record_backoff_(context_.node.options.maintenance_interval,
                      context_.node.options.shards.check_interval),
      check_backoff_(context_.node.options.maintenance_interval,
                     context_.node.options.shards.check_interval),
      job_timer_(context_.node.scheduler) {}

void ShardTask::run_maintenance(const PoolCoding& settings) {
  Pg* const pg = context_.host.find_pg(context_.pg);
  ActiveMember* const member = pg->get_membership().get_active_member();
  const bool is_serving = pg->is_primary() && member != nullptr && member->is_writable();
  const ActivationId activation = is_serving ? member->get_context().activation.id : ActivationId();
  if (activation != context_.activation) change_activation(activation);
  // The next primary finds them again, because their slots have corrupt rows.
  if (!pg->is_primary()) context_.node.undecodable_records.erase(context_.pg);
  if (!is_serving) return;

  collector_.add_replaced_locators();
  encoder_.get_queue().run_maintenance(settings);
  if (context_.table) encoder_.run_maintenance();
  // A member may have completed its history, so that it can now vote.
  ActivationContext& active = member->get_context();
  const uint64_t record_version = active.replica.get_record().version;
  if (std::exchange(record_version_, record_version) != record_version) {
    check_time_ = std::min(check_time_, get_time());
  }
  if (get_time() >= periodic_check_time_) {
    periodic_check_time_ = get_time() + context_.node.options.shards.check_interval;
    schedule_check(~SlotSet());
  }
  if (encoder_.get_queue().is_exhausted()) active.encoded_through = active.get_committed();
  start_due_jobs();
}

void ShardTask::change_activation(ActivationId activation) {
  job_.cancel_all();
  encoding_.cancel_all();
  job_timer_.cancel();
  is_job_running_ = false;
  repair_state_ = RepairState::Unneeded;
  context_.activation = activation;
  context_.table = nullptr;
  holders_.clear();
  intact_slots_.reset();
  schedule_check(~SlotSet());
  record_backoff_.reset();
  record_read_time_ = get_time() + record_backoff_.get_next_delay(context_.node.scheduler);
  const Duration interval = context_.node.options.shards.check_interval;
  // Frequent activations must not postpone the periodic work.
  if (periodic_check_time_ == MonotonicTime()) {
    periodic_check_time_ = get_time() + apply_jitter(context_.node.scheduler, interval);
    surplus_listing_time_ = periodic_check_time_;
  }
}

void ShardTask::follow_table() {
  if (SlotTablePointer table = context_.node.slot_tables.find_table(context_.pg);
      table && table->version > context_.table->version) {
    context_.table = std::move(table);
  }
  follow_holders();
}

void ShardTask::follow_holders() {
  const ClusterMap& map = *context_.node.map;
  const SlotTable& table = *context_.table;
  if (!holders_.empty() && holder_epoch_ == map.get_epoch() &&
      holder_table_version_ == table.version) {
    return;
  }
  holder_epoch_ = map.get_epoch();
  holder_table_version_ = table.version;
  unchecked_slots_ |= ~context_.list_verified_slots();
  const SlotSet up_slots = context_.list_up_slots();
  const bool is_first = holders_.empty();
  holders_.resize(table.slots.size());
  for (size_t slot = 0; slot < table.slots.size(); ++slot) {
    const SlotHolder& holder = table.slots[slot].holders.front();
    const HolderState state{holder, map.get_liveness(holder.node_id).boot_id, up_slots[slot]};
    if (std::exchange(holders_[slot], state) == state && !is_first) continue;
    intact_slots_.reset(slot);
    encoder_.record_holder_change(static_cast<SlotIndex>(slot), state.is_up);
    schedule_check(SlotSet().set(slot));
  }
}

void ShardTask::schedule_check(SlotSet slots) {
  unchecked_slots_ |= slots;
  check_time_ = MonotonicTime::min();
  check_backoff_.reset();
}

void ShardTask::delay_check() {
  check_time_ = get_time() + check_backoff_.get_next_delay(context_.node.scheduler);
}

// Keeps the back-off, since each read of an irreparable record sends a notice.
void ShardTask::record_damage() {
  unchecked_slots_.set();
  intact_slots_.reset();
}

void ShardTask::add_stray_holder(SlotIndex slot, SlotHolder holder) {
  const auto records = context_.node.undecodable_records.find(context_.pg);
  if (records == context_.node.undecodable_records.end() || records->second.empty()) return;
  if (!context_.table || slot >= context_.get_slot_count()) return;
  std::vector<SlotHolder>& holders = context_.stray_holders[slot];
  if (std::ranges::count(holders, holder) > 0) return;
  holders.push_back(holder);
  schedule_check(~SlotSet());
}

std::optional<SlotSurvey> ShardTask::survey_slots() {
  if (context_.find_member() == nullptr || !context_.table) return std::nullopt;
  follow_holders();
  // The operator's next attempt then finds the slots with surplus shards compared.
  if (const SlotSet slots = context_.list_up_slots() & ~intact_slots_; slots.any()) {
    unchecked_slots_ |= slots;
    surplus_listing_time_ = MonotonicTime::min();
  }
  return SlotSurvey{context_.table->version, list_slot_indexes(intact_slots_)};
}

void ShardTask::start_repair() {
  repair_state_ = RepairState::Admitted;
  start_due_jobs();
}

void ShardTask::start_due_jobs() {
  if (is_job_running_ || context_.find_member() == nullptr) return;
  if (std::optional<Task<void>> job = select_job()) return job_.spawn(run_job(std::move(*job)));
  if (context_.table && encoding_.get_task_count() == 0 && encoder_.is_due()) {
    encoding_.spawn(run_encoder());
  }
}

std::optional<Task<void>> ShardTask::select_job() {
  const bool is_check_time = get_time() >= check_time_;
  if (!context_.table) return is_check_time ? std::optional(read_table()) : std::nullopt;
  follow_table();
  if (repair_state_ == RepairState::Admitted) return repair_slots();
  if (is_check_time && (unchecked_slots_ & context_.list_up_slots()).any()) return check_slots({});
  if (collector_.is_due()) return collector_.collect_candidates();
  if (const SlotSet slots = encoder_.list_overdue_gaps(); slots.any()) return record_gaps(slots);
  if (get_time() >= record_read_time_ && encoder_.get_queue().is_waiting_for_history()) {
    return read_pg_record();
  }
  return std::nullopt;
}

Task<void> ShardTask::run_job(Task<void> job) {
  is_job_running_ = true;
  co_await job;
  is_job_running_ = false;
  job_timer_.start(0s, [this] { start_due_jobs(); });
}

Task<void> ShardTask::run_encoder() {
  const RecoveryThrottle::Permit permit(context_.node.recovery_throttle,
                                        RecoveryThrottle::kLowestPriority);
  co_await permit.wait_for_grant();
  if (is_job_running_) co_return;
  follow_table();
  if (encoder_.is_due()) co_await run_job(encoder_.run_step());
}

// The previous primary may have changed the table until this activation was committed.
Task<void> ShardTask::read_table() {
  ReadSlotTablesRequest request;
  request.known_versions[context_.pg] = 0;
  const Result<ReadSlotTablesRequest::Reply> tables = co_await context_.node.call_in_background(
      context_.node.services.read_slot_tables(std::move(request)));
  if (!tables || !tables->contains(context_.pg)) {
    check_time_ = get_time() + context_.node.options.maintenance_interval;
    co_return;
  }
  context_.table = context_.node.slot_tables.record_table(context_.pg, tables->at(context_.pg));
  // A new member can then read coded records without the monitors.
  co_await context_.confirm_check(context_.make_check());
}

// A member tells only the monitors that it has copied the history.
Task<void> ShardTask::read_pg_record() {
  PgContext& node = context_.node;
  const Result<PgRecord> record =
      co_await node.call_in_background(node.services.read_pg_record({context_.pg}));
  record_read_time_ = get_time() + record_backoff_.get_next_delay(node.scheduler);
  if (record && context_.find_member() != nullptr) {
    context_.host.find_pg(context_.pg)->get_membership().apply_record(*record);
  }
}

Task<void> ShardTask::record_gaps(SlotSet slots) {
  RECKON_COUNT_EVENT("pg_slot_gap_recorded");
  co_await context_.update_table({}, slots);
  // The slots lack no shard yet, so a check would only mark them complete again.
  delay_check();
}

Task<void> ShardTask::check_slots(IrreparableShards irreparable_shards) {
  // The repair that follows must see every slot in which such a record may still lack its shard.
  if (!context_.node.undecodable_records[context_.pg].empty()) unchecked_slots_.set();
  const SlotSet slots = unchecked_slots_ & context_.list_up_slots();
  unchecked_slots_ &= ~slots;
  const std::vector<HolderState> compared_holders = holders_;
  const SlotComparison comparison =
      co_await verify_slots(context_, collector_, slots, std::move(irreparable_shards));
  delay_check();
  follow_holders();
  for (const SlotIndex slot : list_slot_indexes(slots)) {
    intact_slots_[slot] = comparison.intact_slots[slot] && holders_[slot] == compared_holders[slot];
  }
  if (comparison.intact_slots.count() >= context_.table->profile.data_count) {
    context_.node.undecodable_records.erase(context_.pg);
  }
  if (context_.node.undecodable_records[context_.pg].empty()) context_.stray_holders.clear();

  const bool is_listing_due = get_time() >= surplus_listing_time_;
  SlotSet listed_slots = comparison.differing_slots;
  const bool has_only_surplus = (listed_slots & ~comparison.surplus_slots).none();
  if (is_listing_due && collector_.has_uncollected_shards()) listed_slots |= slots;
  const SlotSet finished_slots = comparison.matching_slots | comparison.surplus_slots;
  unchecked_slots_ |= slots & ~(finished_slots & context_.list_verified_slots());
  if (listed_slots.any() && (is_listing_due || !has_only_surplus) && !is_repairing()) {
    request_repair(listed_slots, has_only_surplus);
  } else if (comparison.intact_slots == slots && (unchecked_slots_ & slots).none()) {
    check_backoff_.reset();
  }
}

void ShardTask::request_repair(SlotSet slots, bool has_only_surplus) {
  const ActiveMember* const member = context_.find_member();
  if (member == nullptr) return;
  repaired_slots_ = slots;
  repair_state_ = RepairState::Waiting;
  // A slot that is moving has its shards on a former holder, unless that is lost or down.
  SlotTable table = *context_.table;
  for (const SlotIndex slot : list_slot_indexes(slots)) {
    if (table.slots[slot].holders.size() == 1) table.slots[slot].is_complete = false;
  }
  const Redundancy redundancy = assess_redundancy(
      *context_.node.map, member->get_context().replica.get_record(), {{kWholeHistory}}, &table);
  repair_priority_ = has_only_surplus ? RecoveryThrottle::kLowestPriority
                                      : std::max(redundancy.spare_slot_count.value_or(0), 0) + 1;
  on_repair_change_();
}

Task<void> ShardTask::repair_slots() {
  const SlotSet slots = repaired_slots_ & context_.list_up_slots();
  SlotRepairer repairer(context_, collector_, slots, repair_priority_);
  IrreparableShards irreparable_shards = co_await repairer.repair_slots();
  surplus_listing_time_ = get_time() + context_.node.options.shards.check_interval / 2;
  follow_holders();
  unchecked_slots_ |= slots;
  co_await check_slots(std::move(irreparable_shards));
  repair_state_ = RepairState::Unneeded;
  on_repair_change_();
}

}  // namespace reckon
