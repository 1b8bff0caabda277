#pragma once

#include "store/log/write_throttle.h"
#include "store/maintenance/row_migrator.h"
#include "store/shard_store.h"

namespace reckon {

// `write_change` appends a record to `log`, applies it to `state`, and requests a write.
std::unique_ptr<ShardStore> create_local_shard_store(StoreState& state, SegmentLog& log,
                                                     WriteThrottle& throttle, RowMigrator& migrator,
                                                     Callback<LogRecord&&> write_change);

}  // namespace reckon
