#pragma once

#include "store/log/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// See ShardStore::read_shard(). Marks a corrupt shard.
Task<Result<Shard>> read_stored_shard(StoreState& state, SegmentLog& log, PgId set, ShardId id,
                                      ReadSource source = ReadSource::Disk);

}  // namespace reckon
