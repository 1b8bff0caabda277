#pragma once

#include "store/replica_table.h"

namespace reckon {

struct ScrubProgress {
  // When the last complete scrub ended, or the store was created.
  WallTime completion_time;
  // Where the current scrub continues.
  PoolId pool;
  std::string key;
};

// Everything that is recovered when a store is opened.
struct StoreState {
  StoreState(Scheduler& scheduler, FileSystem& file_system, StoreOptions store_options, StoreId id,
             std::unique_ptr<Index> opened_index)
      : options(std::move(store_options)),
        store_id(id),
        codec(id),
        index(std::move(opened_index)),
        segments(scheduler, file_system, *index, options),
        objects(*index, segments),
        replicas(*index, objects) {}

  const StoreOptions options;
  const StoreId store_id;
  const RecordCodec codec;
  const std::unique_ptr<Index> index;
  SegmentTable segments;
  ObjectIndex objects;
  ReplicaTable replicas;
  ScrubProgress scrub;
  StoreStatistics statistics;
};

}  // namespace reckon
