#pragma once

#include "runtime/file_system.h"
#include "store/index/index.h"

namespace reckon {

// Loads an index that is held entirely in memory, with incremental checkpoints in `file_system`.
// Deterministic. Blocks.
Result<std::unique_ptr<Index>> open_memory_index(FileSystem& file_system);

}  // namespace reckon
