#pragma once

#include <set>

#include "store/index/index.h"
#include "store/log/log_record.h"
#include "store/store_identity.h"

namespace reckon {

struct RebuiltIndex {
  std::unique_ptr<Index> index;
  // See StoreState::rebuild_source_segments.
  std::set<SegmentNumber> source_segments;
};

// Atomically replaces the damaged RocksDB index of a closed store, and removes the damage marker.
//
// The object table and the sequence table each name every current version, and the digests in the
// checkpoint prove that the readable rows account for all of them. An unreadable object row is
// restored from the log. If that fails too, the store keeps its log in the quarantine and stops
// claiming the version, so recovery copies it.
//
// Returns Corrupt if too little is readable, and NoSpace if the new index does not fit. The old
// index is then unchanged. Blocks.
Result<void> rebuild_index(Scheduler& scheduler, FileSystem& file_system,
                           const StoreOptions& options, const StoreIdentity& identity);

// As above, but returns the new index, which is only in memory and must not be checkpointed.
Result<RebuiltIndex> rebuild_index_in_memory(Scheduler& scheduler, FileSystem& file_system,
                                             const StoreOptions& options,
                                             const StoreIdentity& identity);

}  // namespace reckon
