#pragma once

#include "monitor/state/return_confirmer.h"

namespace reckon {

// Finds further witnesses for the activations whose members could all be absent from a cold start,
// on the leader. Concurrent activations share one confirmation.
class ActivationConfirmer {
 public:
  ActivationConfirmer(CommitConfirmer& confirmer, const ReturnConfirmer& returns)
      : confirmer_(confirmer), returns_(returns) {}

  // Succeeds once no cold start can lose a committed activation that its `member_count` members
  // witness. Otherwise fails as CommitConfirmer::confirm_commits() does.
  Task<Result<void>> confirm_activation(size_t member_count);
  // The same for everything committed before the call, whoever witnesses it.
  Task<Result<void>> confirm_commits();

 private:
  Task<void> confirm_batches();

  CommitConfirmer& confirmer_;
  const ReturnConfirmer& returns_;
  std::vector<Callback<Result<void>>> waiters_;
  TaskScope tasks_;
};

}  // namespace reckon
