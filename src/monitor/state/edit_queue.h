#pragma once

#include <deque>

#include "monitor/monitor_context.h"
#include "monitor/state/state_draft.h"

namespace reckon {

// Serializes a leader's changes to everything but the pg records. One proposal is in flight at a
// time, and the edits that arrive meanwhile share the next one, and so one epoch.
class EditQueue {
 public:
  // Checks its preconditions against the draft, and leaves the draft unchanged if it fails.
  using Edit = absl::AnyInvocable<Result<void>(StateDraft&)>;

  explicit EditQueue(const MonitorContext& context) : context_(context) {}

  // Returns the error of `edit`, or the current epoch once its batch has committed.
  Future<Result<Epoch>> commit_edit(Edit edit);

 private:
  struct PendingEdit {
    Edit edit;
    Callback<Result<Epoch>> on_done;
    Result<void> result;
  };

  Task<void> commit_batches();
  Task<Result<Epoch>> commit_draft(const StateDraft& draft);

  const MonitorContext& context_;
  std::deque<PendingEdit> pending_edits_;
  TaskScope tasks_;
};

}  // namespace reckon
