#pragma once

#include "store/store_state.h"

namespace reckon {

// Thresholds on StoreUsage::used_bytes, which keep it below 1.5 times the size of the objects.
// docs/formats.md states the bound and its exceptions.
struct SpaceBudget {
  // Compaction runs while the use, less the segments that await removal, is above this.
  uint64_t compaction_bytes = 0;
  // Above this, Store::is_over_budget() is true.
  uint64_t admission_bytes = 0;
  // Above this, writers get only part of the space that compaction frees.
  uint64_t throttle_bytes = 0;
  // Compaction waits for the removal of segments instead of exceeding this with its copies.
  uint64_t removal_wait_bytes = 0;
  // A checkpoint starts once it can remove this much.
  uint64_t removal_batch_bytes = 0;
  // With less garbage than this, compaction would copy too much for each byte that it frees.
  uint64_t min_garbage_bytes = 0;
  SpareLimits spare_limits;
  // With more garbage than this, ColdSegments are compacted whatever the use.
  uint64_t cold_garbage_bytes = 0;
  // Deletes and compaction add index rows, and only a merge frees those that they replace.
  bool is_index_merge_due = false;
};

SpaceBudget compute_space_budget(const StoreState& state);

}  // namespace reckon
