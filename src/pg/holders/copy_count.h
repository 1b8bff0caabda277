#pragma once

// Decides from a pg's redundancy whether a member has, or must copy, its history.

#include "protocol/redundancy.h"

namespace reckon {

// Returns the fewest holders, other than `self`, that are up and have any one part of `ranges`.
size_t count_fewest_live_copies(const ClusterMap& map, const PgRecord& record, StoreId self,
                                const RangeSet& ranges);

// Returns whether `member` is in the writable activation, and recorded with all that precedes it.
bool has_recorded_history(const PgRecord& record, const Member& member);

// Returns whether `member` must copy `missing`. A substitute does so only if a range has one live
// holder, the return of the absent nodes would not restore every copy, or a former member awaits
// its release and the substitute `has_spare_space`.
bool should_copy_history(const ClusterMap& map, PgId pg, const PgRecord& record,
                         const Member& member, const RangeSet& missing, bool has_spare_space);

}  // namespace reckon
