#include "pg/context/replica.h"

#include <ranges>

#include "common/event_counter.h"

namespace reckon {

void Replica::apply_record(const PgRecord& record) {
  if (record.version <= record_.version || record.writable.id < get_state().activation) return;
  // Such a store may have the only copy of objects that the operator has given up.
  if (record.abandoned_stores.contains(store_.get_store_id())) return;
  record_ = record;
  resolve_pending_entries();
  apply_purge_floor();
  // The purge floor has emptied a store that had a version in this range.
  if (record.reset_floor > 0) store_.add_claim(pg_, {0, record.reset_floor});
  record_commit_time();
}

void Replica::record_commit_time() {
  if (clock_ != nullptr) commit_times_.record_watermark(get_state().committed, clock_->get_time());
}

Duration Replica::get_min_write_age(Sequence sequence) const {
  const Duration age = get_min_age(sequence);
  return sequence != 0 && sequence <= former_end_
             ? std::max(age, clock_->get_time() - former_end_time_)
             : age;
}

bool Replica::has_stage_decided_by(const PgRecord& record) const {
  return !get_state().stages.empty() && get_state().stages.begin()->first <= record.writable.id;
}

void Replica::resolve_pending_entries() {
  const Holder* const holder = record_.find_holder(store_.get_store_id());
  if (holder != nullptr && get_state().stages.contains(holder->last_activation)) {
    const Stage& stage = get_state().stages.at(holder->last_activation);
    if (const std::optional<MonotonicTime> time = std::exchange(last_append_time_, std::nullopt);
        time && stage.predecessor == get_state().activation) {
      former_end_ = std::min(get_state().get_end(), stage.get_end());
      former_end_time_ = *time;
    }
    const bool keeps_pending = stage.predecessor == get_state().activation;
    restored_end_ =
        std::min(restored_end_, keeps_pending ? stage.get_end() : get_state().committed);
    store_.install_stage(pg_, holder->last_activation);
  }
  if (has_stage_decided_by(record_)) {
    RECKON_COUNT_EVENT("pg_losing_stage_removed");
    store_.remove_stages(pg_, record_.writable.id);
  }
  if (get_state().activation == record_.writable.id) return;

  // On an old disk the entries can predate `last_activation`; its end says nothing about those.
  if (holder != nullptr) apply_watermark(holder->last_activation, holder->last_activation_end);
  if (!get_state().pending.empty()) {
    RECKON_COUNT_EVENT("pg_pending_entries_discarded");
    restored_end_ = std::min(restored_end_, get_state().committed);
    store_.discard_pending(pg_);
  }
}

void Replica::apply_purge_floor() {
  const ReplicaState& state = get_state();
  if (record_.purge_floor <= state.purge_floor) return;
  // A store that has the tombstones keeps them until the members are compared. The record's floor
  // is higher than that after release 0.2, a cold start before finalization, or a rebuild.
  if (state.claims.get_prefix_end() >= record_.purge_floor) {
    return store_.raise_purge_floor(pg_, std::min(record_.purge_floor, record_.compared_floor));
  }
  // A store that missed a purged tombstone could otherwise bring the deleted object back, from a
  // committed entry or a pending one.
  RangeSet applied = state.claims;
  applied.add(state.lost_versions);
  if (state.get_end() > 0 && applied.get_prefix_end() < record_.purge_floor) {
    RECKON_COUNT_EVENT("pg_dropped_below_purge_floor");
    restored_end_ = std::min(restored_end_, state.committed);
    store_.drop_pg(pg_);
  }
  store_.raise_purge_floor(pg_, record_.purge_floor);
}

void Replica::apply_watermark(ActivationId activation, Sequence committed) {
  const ReplicaState& state = get_state();
  const Sequence through = std::min(committed, state.get_end());
  if (state.activation == activation && through > state.committed) {
    store_.commit_entries(pg_, through);
    record_commit_time();
  }
}

const ObjectInfo* Replica::find_pending_version(std::string_view key) const {
  for (const LogEntry& entry : std::views::reverse(get_state().pending)) {
    if (entry.outcome == MutationOutcome::Applied && entry.object.key == key) {
      return &entry.object.info;
    }
  }
  return nullptr;
}

bool Replica::has_staged_version(std::string_view key) const {
  return std::ranges::any_of(std::views::values(get_state().stages), [&](const Stage& stage) {
    return std::ranges::any_of(stage.tail,
                               [&](const LogEntry& entry) { return entry.object.key == key; });
  });
}

bool Replica::has_undecided_entries() const {
  return !get_state().pending.empty() ||
         std::ranges::any_of(std::views::values(get_state().stages),
                             [](const Stage& stage) { return !stage.tail.empty(); });
}

RangeSet Replica::get_intact_claims() const {
  RangeSet ranges = get_state().claims;
  ranges.remove(store_.list_placeholders(pg_));
  return truncate_holder_ranges(std::move(ranges));
}

bool Replica::has_log_entries() const {
  return get_state().get_end() > 0 ||
         std::ranges::any_of(get_state().stages,
                             [](const auto& entry) { return entry.second.get_end() > 0; });
}

bool Replica::is_released() const {
  return record_.version > 0 && record_.find_holder(store_.get_store_id()) == nullptr &&
         get_state().stages.empty();
}

}  // namespace reckon
