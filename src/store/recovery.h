#pragma once

#include "store/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// Loads the last checkpoint into the newly constructed `state`, applies the complete batches after
// it, and truncates the log at the first one that is torn or cannot be restored. On return, `state`
// is durable. Blocks.
Result<LogEnd> recover_state(StoreState& state);

}  // namespace reckon
