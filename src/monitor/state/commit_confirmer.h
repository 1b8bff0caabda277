#pragma once

#include "monitor/state/edit_queue.h"

namespace reckon {

struct ConfirmationRule {
  // As in RecoverableMaps.
  std::set<NodeId> required_reporters;
  // It does not suffice that every monitor has the commit.
  bool needs_witnesses = false;
  // With `needs_witnesses`: each node that is not lost must be a witness.
  bool needs_every_node = false;
};

// Returns whether every map that a cold start could recover has the witnesses of the current one.
// Until then, a commit that a monitor lacks may need more of them.
bool are_witnesses_confirmed(const ReplicatedState& state);

// Confirms that no cold start can lose a commit: every monitor has it on disk, or enough storage
// nodes have persisted its stamp. See journal/admin-change-durability.md.
class CommitConfirmer {
 public:
  CommitConfirmer(const MonitorContext& context, EditQueue& edits);

  // Confirms everything committed before the call, or fails with OutcomeUnknown.
  Task<Result<void>> confirm_commits(ConfirmationRule rule = {});

  // Returns how many nodes that are up in every recoverable map suffice as the witnesses of a
  // commit.
  uint32_t count_sufficient_reporters() const;

 private:
  struct WitnessProgress {
    uint64_t persisted_index = 0;
    bool has_pending_call = false;
  };

  // Returns the nodes that have persisted the commit of `index`.
  std::set<NodeId> list_witnesses(uint64_t index) const;
  // Fails with OutcomeUnknown unless the witnesses of `index` satisfy `rule`.
  Result<void> check_witnesses(const ConfirmationRule& rule, uint64_t index,
                               std::span<const MonitorId> lagging_ids) const;
  // Sends the latest stamp to up to `max_call_count` of `node_ids` that are up and lack `index`.
  template <typename NodeIds>
  void poll_witnesses(const NodeIds& node_ids, uint64_t index, size_t max_call_count);
  Task<void> send_commit_stamp(NodeId id, Address address);
  // Raises ClusterRecord::min_witness_count, and clears `changed_witnesses` and
  // `former_reporter_count`, once a map is confirmed.
  Task<void> confirm_changed_witnesses();

  const MonitorContext& context_;
  EditQueue& edits_;
  std::map<NodeId, WitnessProgress> witnesses_;
  TaskScope tasks_;
};

}  // namespace reckon
