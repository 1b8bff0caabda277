#pragma once

// Access to the ranges of a pg that this store lacks, through the stores that hold them.

#include "pg/pg_context.h"

namespace reckon {

// Returns the nodes of the other holders that are up. Those that the record credits with most of
// `needed` come first, in random order.
std::vector<NodeId> rank_holders(PgContext& context, const PgView& view, const RangeSet& needed);

// Returns a committed version of `key` that is the latest as of `view.committed`, or later. Asks
// other holders about each range above the local version that this store lacks, and for the local
// version itself if it is corrupt. Fails with Unavailable if a range has no reachable holder.
Task<Result<StoredObject>> read_through_holders(PgContext& context, PgView view, std::string key,
                                                ByteRange range);

}  // namespace reckon
