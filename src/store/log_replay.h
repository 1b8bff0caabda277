#pragma once

#include "store/log/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// Loads the last checkpoint into the newly constructed `state`, applies the complete batches after
// it, and truncates the log at the first one that is torn or cannot be restored. On return, `state`
// is durable. Blocks.
Result<LogEnd> replay_log(StoreState& state);

}  // namespace reckon
