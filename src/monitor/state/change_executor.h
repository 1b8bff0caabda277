#pragma once

#include "monitor/state/commit_confirmer.h"

namespace reckon {

// Executes each admin change at most once, on the leader. The change and its entry in the ChangeLog
// commit together, so a repeated request gets the original result from any later leader.
class ChangeExecutor {
 public:
  // As EditQueue::Edit. It may also set the fields of its entry that describe the result.
  using Edit = absl::AnyInvocable<Result<void>(StateDraft&, AdminChange&)>;

  ChangeExecutor(const MonitorContext& context, EditQueue& edits, CommitConfirmer& confirmer)
      : context_(context), edits_(edits), confirmer_(confirmer) {}

  Task<Result<ChangeId>> handle_request(BeginChangeRequest request);
  Task<Result<std::vector<AdminChange>>> handle_request(ListChangesRequest request);

  // Applies `edit` unless the log has `origin.id`. Returns the entry once no cold start can lose
  // it, or the error in the entry.
  Task<Result<AdminChange>> commit_change(ChangeOrigin origin, std::string description, Edit edit);
  // The same for a request whose reply is the epoch.
  Task<Result<Epoch>> commit_edit(ChangeOrigin origin, std::string description,
                                  EditQueue::Edit edit);

  ChangeId generate_change_id() const;

 private:
  const MonitorContext& context_;
  EditQueue& edits_;
  CommitConfirmer& confirmer_;
};

}  // namespace reckon
