#pragma once

#include "map/feature_level.h"
#include "store/index/record_rows.h"
#include "store/log/page_cache_budget.h"
#include "store/read/record_cache.h"
#include "store/replica/replica_table.h"
#include "store/store_identity.h"

namespace reckon {

struct ScrubProgress {
  static constexpr size_t kVersion1FieldCount = 3;
  // When the last complete scrub ended, or the store was created.
  WallTime completion_time;
  // Where a scrub of release 0.4 or earlier continues.
  PoolId pool;
  std::string key;
  // A scrub has begun, and continues after a restart.
  bool is_running = false;
  // It has taken over ObjectIndex::State::has_unlisted_corruption.
  bool has_unlisted_corruption = false;
  // Corrupt keys are being marked, so a restart loses those that follow this checkpoint.
  bool has_unsaved_marks = false;
  // The scrub has read the segments before this one.
  SegmentNumber next_segment = 0;
  // Those of them in which it did not find every live record.
  std::set<SegmentNumber> damaged_segments;
};

// Everything that is recovered when a store is opened.
struct StoreState {
  StoreState(Scheduler& scheduler, FileSystem& directory, StoreOptions store_options,
             const StoreIdentity& store_identity, std::unique_ptr<Index> opened_index)
      : file_system(directory),
        options(std::move(store_options)),
        identity(store_identity),
        codec(identity.checksum_salt),
        index(std::move(opened_index)),
        segments(scheduler, file_system, *index, options),
        scanner(scheduler, *index, options),
        record_cache(scheduler, options.large_object_cache_bytes),
        object_cache(options.object_cache_bytes),
        locations(*index, scanner, options.locations, identity.checksum_salt),
        objects(*index, scanner, segments, locations, object_cache, options),
        shards(*index, scanner, segments, locations),
        replicas(*index, objects, shards) {}

  FileSystem& file_system;
  const StoreOptions options;
  const StoreIdentity identity;
  const RecordCodec codec;
  std::unique_ptr<Index> index;
  SegmentTable segments;
  IndexScanner scanner;
  RecordCache record_cache;
  ObjectCache object_cache;
  LocationTable locations;
  ObjectIndex objects;
  ShardIndex shards;
  RecordRows rows{objects, shards};
  ReplicaTable replicas;
  ScrubProgress scrub{.completion_time = identity.creation_time};
  PageCacheBudget page_cache_budget{options.page_cache_budget_bytes};
  StoreStatistics statistics;
  // A replay from the last checkpoint reads no segment before this one.
  SegmentNumber first_replayed_segment = 0;
  // The segment that the RelocationLog is writing.
  std::optional<SegmentNumber> open_relocation_segment;
  // The sources and destinations of the relocations that a crash would undo, apart from those in a
  // running checkpoint.
  std::set<SegmentNumber> unsaved_relocation_segments;
  // The last result of read_feature_level(), or 0.
  FeatureLevel feature_level = 0;
  // Set if start-up has made changes that no checkpoint has yet.
  bool has_unsaved_repairs = false;
  // Set while the disk has no room for a rebuilt index, which is then only in memory. The store
  // writes no checkpoint, and stops once this many bytes are free, so that its next start saves it.
  std::optional<uint64_t> rebuild_space_bytes;
  // The segments in which that next start searches for the rows that the damaged index lacks.
  std::set<SegmentNumber> rebuild_source_segments;
};

}  // namespace reckon
