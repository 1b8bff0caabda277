#pragma once

// Which erasure codes a pool may have. Pure.

#include "map/cluster_map.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Returns the coding of `pool` after `change`, or InvalidArgument with the reason. `map` need not
// contain `pool`.
Result<PoolCoding> apply_coding_change(const ClusterMap& map, const PoolInfo& pool,
                                       const CodingChange& change);

}  // namespace reckon
