#pragma once

#include "runtime/file_system.h"
#include "runtime/scheduler.h"
#include "store/store_options.h"

namespace reckon {

// Atomically replaces the damaged RocksDB index of a closed store, and removes the damage marker.
//
// The object table and the sequence table each name every current version, and the digests in the
// checkpoint prove that the readable rows account for all of them. The store stops claiming each
// version whose object row is unreadable, so recovery copies just those.
//
// Returns Corrupt, and changes nothing, if too little is readable. Blocks.
Result<void> rebuild_index(Scheduler& scheduler, FileSystem& file_system,
                           const StoreOptions& options);

}  // namespace reckon
