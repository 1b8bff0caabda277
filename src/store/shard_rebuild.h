#pragma once

#include "store/maintenance/checkpoint.h"

namespace reckon {

// For an index rebuild: adds the shards of the sets in `checkpoint` whose rows `state` lacks, from
// their records in `segments`. A record does not show whether its shard was erased, so a set whose
// rows were incomplete may regain erased shards. Returns whether any set still differs from
// its digest. Blocks.
Result<bool> restore_shard_rows(StoreState& state, const Checkpoint& checkpoint,
                                const std::set<SegmentNumber>& segments);

// Returns the sets in `checkpoint` whose rows in `state` have another digest.
std::set<PgId> list_incomplete_shard_sets(const StoreState& state, const Checkpoint& checkpoint);

}  // namespace reckon
