#pragma once

#include "pg/pg_context.h"

namespace reckon {

// Returns get_remaining_lifetime() of the version `info` in `pool`, by this node's clocks.
std::chrono::seconds measure_remaining_lifetime(PgContext& context, PoolId pool,
                                                const ObjectInfo& info, Lifetime lifetime);

// Has the store write the cluster time. An idle store does not, so each restart of the whole
// cluster would take ages back to its last write.
void save_cluster_time(Store& store);

}  // namespace reckon
