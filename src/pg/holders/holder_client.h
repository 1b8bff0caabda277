#pragma once

#include <set>

// Access to the ranges of a pg that this store lacks, through the stores that hold them.

#include "pg/context/pg_context.h"

namespace reckon {

// A store with `claims` and `purge_floor` has no version that was deleted at or below the result.
// It must not combine its versions with those of a holder whose purge floor is higher.
Sequence get_known_tombstones_end(const RangeSet& claims, Sequence purge_floor);

// Returns the nodes of the other holders that are up. Those that the record credits with most of
// `needed` come first, in random order.
std::vector<NodeId> rank_holders(PgContext& context, const PgView& view, const RangeSet& needed);
// The same, followed by the holders that are down but not lost and that have a part of `needed`
// which no holder that is up has. A node that is down for a stalled disk still serves reads.
std::vector<NodeId> rank_read_sources(PgContext& context, const PgView& view,
                                      const RangeSet& needed);
// Returns the first of those holders that are down to answer a ping, if any does. Asks none of
// `excluded_ids`.
Task<std::optional<NodeId>> find_running_down_holder(PgContext& context, PgView view,
                                                     RangeSet needed,
                                                     std::set<NodeId> excluded_ids);

// Returns a committed version of `key` that is the latest as of `view.committed`, or later. Asks
// other holders about each range above the local version that this store lacks, and for the local
// version itself if it is corrupt. Fails with Corrupt if the highest version has no intact copy,
// and with Unavailable if a holder that it needs is unreachable. With `is_optional` it asks no
// holder that is down, since each one that is silent costs a timeout.
Task<Result<StoredObject>> read_through_holders(PgContext& context, PgView view, std::string key,
                                                ByteRange range, bool is_optional = false);

}  // namespace reckon
