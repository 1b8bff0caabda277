#pragma once

#include "pg/context/expiry_rules.h"
#include "pg/context/pg_context.h"
#include "pg/context/replica.h"

namespace reckon {

// Returns the age of the version `info` in `pg`, by this node's clocks.
VersionAge measure_version_age(PgContext& context, PgId pg, const ObjectInfo& info);

// Returns a lower bound of the time since the write `info.get_last_write()` began. For a key
// without a row, it covers every tombstone that may have been purged.
Duration measure_min_write_age(PgContext& context, const Replica& replica, const ObjectInfo& info);

inline std::chrono::seconds measure_remaining_lifetime(PgContext& context, PgId pg,
                                                       const ObjectInfo& info, Lifetime lifetime) {
  return get_remaining_lifetime(lifetime, measure_version_age(context, pg, info));
}

}  // namespace reckon
