#pragma once

#include "pg/shards/shard_client.h"
#include "protocol/shard_repair_messages.h"

namespace reckon {

// Answers `request`. It scans the pg's index, and lists each holder's set. Fails with NotFound if
// this node has another store, or its replica of the pg changes meanwhile.
Task<Result<CompareShardSetsRequest::Reply>> compare_shard_sets(PgContext& context,
                                                                ShardClient& holders,
                                                                CompareShardSetsRequest request);

}  // namespace reckon
