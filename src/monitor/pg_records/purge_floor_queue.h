#pragma once

#include <deque>

#include "monitor/state/commit_confirmer.h"

namespace reckon {

// Raises purge floors, in batches, once no cold start can lose the holder updates that allow them.
// A cold start that loses a floor can then derive it again. See journal/lost-purge-floor.md.
class PurgeFloorQueue {
 public:
  PurgeFloorQueue(const MonitorContext& context, CommitConfirmer& confirmer)
      : context_(context), confirmer_(confirmer) {}

  // Has no effect if the confirmation fails. The holders of `pg` then report again later.
  Task<void> raise_purge_floor(PgId pg);

 private:
  Task<void> commit_batches();

  const MonitorContext& context_;
  CommitConfirmer& confirmer_;
  std::deque<std::pair<PurgeFloorChange, Callback<>>> pending_changes_;
  TaskScope tasks_;
};

}  // namespace reckon
