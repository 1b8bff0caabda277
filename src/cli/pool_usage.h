#pragma once

#include "cli/admin_connection.h"
#include "protocol/version_digest.h"

namespace reckon {

struct PoolUsage {
  ObjectUsage objects;
  // See PgContents.
  uint64_t upload_bytes = 0;
  // See ReplicaUsage.
  uint64_t coded_bytes = 0;
  uint64_t pending_encode_bytes = 0;

  // Returns the size of all replicas and shards of the content, without headers or garbage.
  uint64_t compute_stored_bytes(const PoolInfo& pool) const;
};

// Asks the nodes that are up, and counts each pg by the most complete replica among their replies.
// Omits a pool that has a pg of which no member answered, or whose replies may all lack writes.
std::map<PoolId, PoolUsage> fetch_pool_usage(AdminConnection& admin, const ClusterMap& map);

}  // namespace reckon
