#pragma once

#include "runtime/file_system.h"
#include "runtime/scheduler.h"
#include "store/store.h"
#include "store/store_options.h"

namespace reckon {

// Opens the store in `file_system` and replays its log, or creates one with a random store id if
// there is none. Rebuilds a damaged index. Returns InvalidArgument if the store belongs to another
// cluster or node, or has a later format version, and Corrupt, leaving the log intact, if its
// identity or index is beyond repair. A failed write never gives Corrupt. Blocks. The arguments
// must outlive the store.
Result<std::unique_ptr<Store>> open_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options);

}  // namespace reckon
