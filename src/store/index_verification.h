#pragma once

#include "store/maintenance/checkpoint.h"

namespace reckon {

// Reads every object and sequence row of `index`, whose last checkpoint is `checkpoint`. Releases
// 0.1 and 0.2 could lose the overwrites and erasures of one checkpoint after a failed read.
//
// Returns Corrupt if a row has an outdated version or location. Blocks.
Result<void> verify_index_rows(Index& index, const Checkpoint& checkpoint);

}  // namespace reckon
