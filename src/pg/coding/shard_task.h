#pragma once

#include "pg/coding/record_encoder.h"
#include "pg/coding/slot_verifier.h"
#include "protocol/slot_messages.h"

namespace reckon {

// Runs the jobs that change the shards, locators and slot table of one pg, one at a time, while
// this node is its primary. journal/shard-protocol.md has the rules. Between activations it keeps
// only hints: the rows that it has scanned, and the candidates for collection.
class ShardTask {
 public:
  // Calls `on_repair_change` when it begins to wait for start_repair(), and when a repair ends.
  ShardTask(PgHost& host, PgId pg, Callback<> on_repair_change);
  ShardTask(const ShardTask&) = delete;
  ShardTask& operator=(const ShardTask&) = delete;
  ~ShardTask() { context_.node.undecodable_records.erase(context_.pg); }

  // Follows the activation, the map and the table, and starts the jobs that are due.
  void run_maintenance(const PoolCoding& settings);

  // Lower is more urgent. It is the `copy_count` of RecoveryThrottle::Permit.
  size_t get_repair_priority() const { return repair_priority_; }
  bool is_repairing() const { return repair_state_ == RepairState::Admitted; }
  bool is_waiting_for_repair() const { return repair_state_ == RepairState::Waiting; }
  void start_repair();

  // Compares the slots soon, because a holder or a reader has found a shard missing or corrupt.
  void record_damage();
  // Lets the next repair read `slot` from `holder` too, if a record is undecodable.
  void add_stray_holder(SlotIndex slot, SlotHolder holder);
  // Returns nothing unless this node is the active primary.
  std::optional<SlotSurvey> survey_slots();

 private:
  enum class RepairState : uint8_t { Unneeded, Waiting, Admitted };

  // What a comparison of digests depends on.
  struct HolderState {
    SlotHolder holder;
    BootId boot_id;
    bool is_up = false;

    friend bool operator==(const HolderState&, const HolderState&) = default;
  };

  MonotonicTime get_time() const { return context_.node.scheduler.get_time(); }
  void change_activation(ActivationId activation);
  // Requires that no job runs.
  void follow_table();
  void follow_holders();
  void schedule_check(SlotSet slots);
  void delay_check();

  void start_due_jobs();
  // Returns the most urgent job other than encoding, if any is due.
  std::optional<Task<void>> select_job();
  Task<void> run_job(Task<void> job);
  Task<void> run_encoder();
  Task<void> read_table();
  Task<void> read_pg_record();
  Task<void> record_gaps(SlotSet slots);
  Task<void> check_slots(IrreparableShards irreparable_shards);
  Task<void> repair_slots();
  void request_repair(SlotSet slots, bool has_only_surplus);

  CodingContext context_;
  Callback<> on_repair_change_;
  ShardCollector collector_{context_};
  RecordEncoder encoder_{context_, collector_};

  // The holders as of these two versions.
  std::vector<HolderState> holders_;
  Epoch holder_epoch_;
  uint64_t holder_table_version_ = 0;

  uint64_t record_version_ = 0;
  MonotonicTime record_read_time_;
  Backoff record_backoff_;

  // The slots to compare at `check_time_`, until they match and are verified.
  SlotSet unchecked_slots_;
  MonotonicTime check_time_ = MonotonicTime::min();
  Backoff check_backoff_;
  MonotonicTime periodic_check_time_;
  // Until then, surplus shards alone cause no listing.
  MonotonicTime surplus_listing_time_;
  // See SlotSurvey.
  SlotSet intact_slots_;

  RepairState repair_state_ = RepairState::Unneeded;
  SlotSet repaired_slots_;
  size_t repair_priority_ = RecoveryThrottle::kLowestPriority;

  bool is_job_running_ = false;
  Timer job_timer_;
  TaskScope job_;
  // Waits for its permits while other jobs run.
  TaskScope encoding_;
};

}  // namespace reckon
