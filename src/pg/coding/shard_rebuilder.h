#pragma once

#include "pg/shards/shard_client.h"
#include "protocol/shard_repair_messages.h"

namespace reckon {

// Returns `table` without the current holders of `slots`, which lack the shard to be repaired.
std::shared_ptr<SlotTable> make_repair_sources(SlotTable table, SlotSet slots);

// Answers `request` as one step of this node's background work. It waits for its permit for at
// most `queue_timeout`, if that is present.
Task<Result<RebuildShardsRequest::Reply>> rebuild_shards(PgContext& context, ShardClient& holders,
                                                         RebuildShardsRequest request,
                                                         std::optional<Duration> queue_timeout);

}  // namespace reckon
