#pragma once

#include "pg/context/commit_times.h"
#include "protocol/peer_messages.h"
#include "store/store.h"

namespace reckon {

// One store's copy of a pg, kept consistent with the newest pg record that this process has seen.
class Replica {
 public:
  // Only the functions for ages need `clock`.
  Replica(Store& store, PgId pg, const Scheduler* clock = nullptr)
      : store_(store), pg_(pg), clock_(clock) {}

  // For `child`, to which the store has just given the state of `parent`.
  Replica(const Replica& parent, PgId child) : Replica(parent) { pg_ = child; }

  PgId get_pg() const { return pg_; }
  const PgRecord& get_record() const { return record_; }
  // Valid until the store is next changed.
  const ReplicaState& get_state() const { return store_.get_replica(pg_); }

  // Installs the stage that won, resolves the pending entries of ended activations, and adopts the
  // purge floor. Ignores a stale record.
  void apply_record(const PgRecord& record);

  // Returns whether applying `record` would install or remove a stage.
  bool has_stage_decided_by(const PgRecord& record) const;

  // Commits up to `committed` if the pending entries belong to `activation`.
  void apply_watermark(ActivationId activation, Sequence committed);
  // Returns a lower bound of the time since `sequence` was committed.
  Duration get_min_age(Sequence sequence) const {
    return commit_times_.get_min_age(sequence, clock_->get_time());
  }
  // Call it after each new pending entry.
  void record_append() { last_append_time_ = clock_->get_time(); }
  bool has_appended_within(Duration duration) const {
    return last_append_time_ && clock_->get_time() - *last_append_time_ < duration;
  }
  // Returns for how long the calls, in any activation, have had `has_slow_holder` set.
  Duration track_slow_holder(bool has_slow_holder) {
    const MonotonicTime now = clock_->get_time();
    slow_holder_time_ = has_slow_holder ? std::min(slow_holder_time_, now) : MonotonicTime::max();
    return has_slow_holder ? now - slow_holder_time_ : 0s;
  }
  // Returns a lower bound of the time since the committed write `sequence` began. Unlike
  // get_min_age(), it includes the time for which a failover kept the entry pending.
  Duration get_min_write_age(Sequence sequence) const;
  // Returns whether the entry `sequence` was appended before this process started.
  bool precedes_process(Sequence sequence) const { return sequence <= restored_end_; }
  // Returns a sequence number that was committed at least `min_age` ago, or 0.
  Sequence get_aged_watermark(Duration min_age) const {
    return commit_times_.get_watermark_at(clock_->get_time() - min_age);
  }
  // No store that this one reads from has purged a later tombstone.
  Sequence get_max_purge_floor() const {
    return std::max(record_.purge_floor, get_state().purge_floor);
  }

  // Returns the last pending version of `key`, or null. Valid until the store is next changed.
  const ObjectInfo* find_pending_version(std::string_view key) const;
  // Returns whether the tail of an undecided stage has an entry for `key`.
  bool has_staged_version(std::string_view key) const;
  // Returns whether any entry is pending, or in the tail of an undecided stage.
  bool has_undecided_entries() const;

  // Returns the claims to report to the monitors. They omit placeholders, so that no holder is
  // released while it may have the only intact copy of an object.
  RangeSet get_intact_claims() const;

  // Returns whether the record no longer lists this store, and no staged attempt can add it again.
  bool is_released() const;
  // Returns whether this store knows of any write to the pg, committed or not.
  bool has_log_entries() const;

 private:
  void resolve_pending_entries();
  void apply_purge_floor();
  void record_commit_time();

  Store& store_;
  PgId pg_;
  const Scheduler* clock_;
  PgRecord record_;
  CommitTimes commit_times_;
  // In the activation of the last installed stage.
  std::optional<MonotonicTime> last_append_time_;
  MonotonicTime slow_holder_time_ = MonotonicTime::max();
  // The entries up to `former_end_` had been appended by that time, in an earlier activation.
  Sequence former_end_ = 0;
  MonotonicTime former_end_time_;
  // The end of the log that the store had when it was opened, without the entries replaced since.
  Sequence restored_end_ = get_state().get_end();
};

}  // namespace reckon
