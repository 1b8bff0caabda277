#pragma once

// A node whose store cannot be repaired continues with a new one. The old files stay in the
// quarantine (store/quarantine_files.h) until each pg of the node has R copies again.

#include <filesystem>

#include "node/storage_node.h"
#include "store/store_options.h"

namespace reckon {

// As open_store(), but replaces a store that is beyond repair.
Result<std::unique_ptr<Store>> open_or_replace_store(Scheduler& scheduler, FileSystem& file_system,
                                                     const StoreOptions& options);

// Removes any quarantined files once they are redundant.
Task<void> remove_redundant_quarantine(Scheduler& scheduler, StorageNode& node,
                                       FileSystem& file_system, std::filesystem::path directory);

}  // namespace reckon
