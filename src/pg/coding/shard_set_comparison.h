#pragma once

#include "pg/shards/shard_client.h"
#include "protocol/shard_repair_messages.h"

namespace reckon {

// Answers `request`. It scans the pg's index, and lists the sets of each slot's current and former
// holders. Fails with NotFound if this node has another store, or its replica of the pg changes
// meanwhile, and with Unavailable if the leader's slot table has other current holders.
Task<Result<CompareShardSetsRequest::Reply>> compare_shard_sets(PgContext& context,
                                                                ShardClient& holders,
                                                                CompareShardSetsRequest request);

}  // namespace reckon
