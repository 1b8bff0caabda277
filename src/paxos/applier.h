#pragma once

#include <absl/functional/function_ref.h>

#include "paxos/commit_history.h"
#include "paxos/state_machine.h"
#include "paxos/storage.h"

namespace reckon::paxos {

// StateMachine::skip_identifiers() skips this many values per generation. It must exceed the number
// of epochs that monitors can commit unnoticed by a majority of the storage nodes.
inline constexpr uint64_t kIdentifiersPerGeneration = 1'000'000;

// Applies committed entries to the state machine and to the member table, and takes snapshots.
class Applier {
 public:
  using ResultHandler = absl::FunctionRef<void(uint64_t index, Bytes result)>;

  Applier(const Options& options, Storage& storage, StateMachine& state_machine)
      : options_(options),
        storage_(storage),
        state_machine_(state_machine),
        members_(options.seed_members) {}

  // Applies what the storage has loaded.
  Result<void> load();

  // Commits and applies the log through `commit_index`, which `stamp` covers.
  void commit(
      uint64_t commit_index, const CommitStamp& stamp,
      ResultHandler on_applied = [](uint64_t, Bytes) {});

  // Adopts another monitor's snapshot, which `stamp` covers.
  Result<void> install_snapshot(const Bytes& encoded_snapshot, const CommitStamp& stamp);

  // Includes a change that is not yet committed. Valid until the log changes.
  const Members& get_members() const;
  size_t get_majority_size() const { return get_members().size() / 2 + 1; }

  // These two include the entries that are not known to be committed.
  CommitHistory build_history() const;
  // Returns the witnesses of the applied state and of each later one. The commit index reaches the
  // disk after the entries, so any of these states can be the last that was committed.
  std::vector<WitnessSet> list_witness_sets() const;

 private:
  Result<void> load_snapshot(const Snapshot& snapshot);
  Bytes apply_entry(const Entry& entry);
  void save_snapshot_if_due();

  const Options& options_;
  Storage& storage_;
  StateMachine& state_machine_;
  Members members_;
  CommitHistory history_;
  uint64_t skipped_generation_ = 0;
  uint64_t applied_index_ = 0;
  size_t bytes_since_snapshot_ = 0;
};

}  // namespace reckon::paxos
