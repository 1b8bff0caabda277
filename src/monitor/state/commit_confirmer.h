#pragma once

#include "monitor/state/edit_queue.h"

namespace reckon {

// Confirms that no cold start can lose a commit: every monitor has it on disk, or enough storage
// nodes have persisted its stamp. See journal/admin-change-durability.md.
class CommitConfirmer {
 public:
  CommitConfirmer(const MonitorContext& context, EditQueue& edits);

  // Confirms everything committed before the call, or fails with OutcomeUnknown. The disk of
  // `replaced_monitor` counts as damaged, so the confirmation does not need it.
  Task<Result<void>> confirm_commits(std::optional<MonitorId> replaced_monitor = std::nullopt);

  // For admin changes: EditQueue::commit_edit(), followed by confirm_commits().
  Task<Result<Epoch>> commit_edit(EditQueue::Edit edit,
                                  std::optional<MonitorId> replaced_monitor = std::nullopt);

 private:
  struct WitnessProgress {
    uint64_t persisted_index = 0;
    bool has_pending_call = false;
  };

  // Returns how many nodes have persisted the commit of `index`, and asks the others that are up.
  size_t poll_witnesses(uint64_t index);
  Task<void> send_commit_stamp(NodeId id, Address address);
  // Raises ClusterRecord::min_witness_count after nodes have joined.
  Task<void> confirm_added_witnesses();

  const MonitorContext& context_;
  EditQueue& edits_;
  std::map<NodeId, WitnessProgress> witnesses_;
  TaskScope tasks_;
};

}  // namespace reckon
