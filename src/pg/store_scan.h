#pragma once

// Scans of this store's committed keys. Each is short, so that it does not delay other requests,
// and reports where to continue. `pg_indexes` is ascending.

#include "pg/pg_context.h"
#include "protocol/list_messages.h"

namespace reckon {

// For a store that holds the whole history of the pgs. Returns up to `max_entry_count` keys that
// exist, and seeks past the rest of each common prefix.
KeyBatch scan_existing_keys(PgContext& context, PoolId pool, std::span<const uint32_t> pg_indexes,
                            const KeyRange& range, size_t max_entry_count);

// Returns every key, tombstones included, for a merge with the keys of other stores.
StoreScan scan_all_keys(PgContext& context, PoolId pool, std::span<const uint32_t> pg_indexes,
                        const KeyRange& range);

std::vector<uint32_t> get_pg_indexes(std::span<const PgView> views);

}  // namespace reckon
