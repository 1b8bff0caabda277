#pragma once

#include "pg/pg_host.h"

namespace reckon {

// The most versions that callers pass to delete_expired_versions().
inline constexpr size_t kExpiryBatchSize = 32;

// A row of this store whose `lifetime` has elapsed by this node's clocks.
struct ExpiredVersion {
  IndexedObject row;
  Lifetime lifetime{};
};

// Has the members vote on each of `versions`, and deletes the confirmed ones through the log unless
// they have been replaced. Returns whether all were deleted. See Mutation::lifecycle_version.
Task<bool> delete_expired_versions(PgHost& host, std::vector<ExpiredVersion> versions,
                                   uint64_t lifecycle_version = 0);

}  // namespace reckon
