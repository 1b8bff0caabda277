#include "paxos/applier.h"

#include "common/event_counter.h"
#include "common/stored_value.h"

namespace reckon::paxos {

Result<void> Applier::load() {
  if (storage_.get_encoded_snapshot().empty()) return {};
  const Result<Snapshot> snapshot = decode_stored<Snapshot>(storage_.get_encoded_snapshot());
  RECKON_RETURN_IF_ERROR(snapshot);
  RECKON_RETURN_IF_ERROR(load_snapshot(*snapshot));
  commit(storage_.get_state().commit_index, storage_.get_state().commit_stamp);
  return {};
}

void Applier::commit(uint64_t commit_index, const CommitStamp& stamp, ResultHandler on_applied) {
  storage_.raise_commit(commit_index, stamp);
  while (applied_index_ < commit_index) {
    const Entry& entry = storage_.get_log().get_entry(++applied_index_);
    bytes_since_snapshot_ += get_encoded_size(entry);
    history_.record_entry(applied_index_, entry);
    on_applied(applied_index_, apply_entry(entry));
  }
  save_snapshot_if_due();
}

Result<void> Applier::install_snapshot(const Bytes& encoded_snapshot, const CommitStamp& stamp) {
  const Result<Snapshot> snapshot = decode_stored<Snapshot>(encoded_snapshot);
  RECKON_RETURN_IF_ERROR(snapshot);
  // A log that reaches the snapshot is kept, because its later entries may have been acknowledged.
  const PaxosPosition& position = snapshot->position;
  if (position.index <= applied_index_ || !storage_.get_log().contains(position)) {
    RECKON_COUNT_EVENT("paxos_snapshot_installed");
    RECKON_RETURN_IF_ERROR(load_snapshot(*snapshot));
    storage_.install_snapshot(position, encoded_snapshot);
  }
  commit(position.index, stamp);
  return {};
}

const Members& Applier::get_members() const {
  const Members* const uncommitted = storage_.get_log().find_members_after(applied_index_);
  return uncommitted != nullptr ? *uncommitted : members_;
}

CommitHistory Applier::build_history() const {
  const Log& log = storage_.get_log();
  CommitHistory history = history_;
  for (uint64_t index = applied_index_ + 1; index <= log.get_last_index(); ++index) {
    history.record_entry(index, log.get_entry(index));
  }
  return history;
}

std::vector<WitnessSet> Applier::list_witness_sets() const {
  const Log& log = storage_.get_log();
  if (log.get_last_index() == 0) return {};
  std::vector<Bytes> commands;
  for (uint64_t index = applied_index_ + 1; index <= log.get_last_index(); ++index) {
    if (const auto* command = std::get_if<Bytes>(&log.get_entry(index).payload)) {
      commands.push_back(*command);
    }
  }
  std::vector<WitnessSet> sets = state_machine_.predict_witnesses(commands);
  sets.push_back(state_machine_.get_witnesses());
  return sets;
}

Result<void> Applier::load_snapshot(const Snapshot& snapshot) {
  history_ = {snapshot.lineages};
  if (history_.lineages.empty()) history_.lineages.push_back({snapshot.position});
  history_.lineages.back().last_member_count = snapshot.members.size();
  members_ = snapshot.members;
  skipped_generation_ = snapshot.skipped_generation;
  applied_index_ = snapshot.position.index;
  bytes_since_snapshot_ = 0;
  return state_machine_.load_snapshot(snapshot.state);
}

Bytes Applier::apply_entry(const Entry& entry) {
  if (const auto* command = std::get_if<Bytes>(&entry.payload)) {
    return state_machine_.apply_command(*command);
  }
  if (const auto* membership = std::get_if<Membership>(&entry.payload)) {
    members_ = membership->members;
  } else if (const auto* replacement = std::get_if<MemberReplacement>(&entry.payload)) {
    members_[replacement->id] = replacement->address;
  } else if (std::get<LeaderStart>(entry.payload).may_have_lost_commits) {
    // The total skipped is proportional to the generation, so it also exceeds the skips of cold
    // starts that were themselves lost.
    const uint64_t generation_count = entry.ballot.generation - skipped_generation_;
    skipped_generation_ = entry.ballot.generation;
    state_machine_.skip_identifiers(generation_count * kIdentifiersPerGeneration);
  }
  return {};
}

void Applier::save_snapshot_if_due() {
  const size_t threshold_bytes =
      std::max(options_.snapshot_threshold_bytes, storage_.get_encoded_snapshot().size());
  if (bytes_since_snapshot_ <= threshold_bytes || storage_.is_writing_snapshot()) return;
  RECKON_COUNT_EVENT("paxos_snapshot_saved");
  bytes_since_snapshot_ = 0;
  Snapshot snapshot{storage_.get_log().get_position(applied_index_), members_, skipped_generation_,
                    Bytes(), history_.lineages};
  storage_.encode_snapshot(
      applied_index_,
      [snapshot = std::move(snapshot), encode_state = state_machine_.capture_snapshot()]() mutable {
        snapshot.state = encode_state();
        return encode_stored(std::exchange(snapshot, {}));
      });
}

}  // namespace reckon::paxos
