#pragma once

// A node whose store cannot be opened continues with a new one. The old files stay in the
// subdirectory "quarantine" for as long as they may hold the only copy of an object.

#include <filesystem>

#include "node/storage_node.h"

namespace reckon {

// Moves the files of the closed store in `directory`, the path of `file_system`. Blocks.
Result<void> quarantine_store(FileSystem& file_system, const std::filesystem::path& directory);

// Removes any quarantined files once other nodes hold all their data.
Task<void> remove_redundant_quarantine(Scheduler& scheduler, const StorageNode& node,
                                       std::filesystem::path directory);

}  // namespace reckon
