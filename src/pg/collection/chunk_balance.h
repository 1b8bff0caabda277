#pragma once

#include "pg/host/pg_host.h"

namespace reckon {

// Returns whether this node is the primary of `pg`, or its first member with the whole history. A
// full primary may never get the chunks that were written in its absence. Does not call the store.
bool is_chunk_collector(const PgHost& host, PgId pg);

// Returns the key hashes, in the pgs of `pool` that this node collects, whose chunks do not add
// up to the size of their object. Those have unreferenced chunks, an open upload, or a write during
// the scan. Reads only the index, and pauses for `upload_scan_step_delay` after each step.
Task<std::vector<uint64_t>> find_unbalanced_objects(PgHost& host, PoolId pool);

// Returns the stored keys of the large objects with `key_hash`. Scans the pool's whole index.
Task<std::vector<std::string>> list_manifest_keys(PgHost& host, PoolId pool, uint64_t key_hash);

}  // namespace reckon
