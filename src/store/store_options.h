#pragma once

#include <filesystem>

#include "common/ids.h"
#include "common/units.h"

namespace rocksdb {
class Env;
}

namespace reckon {

enum class IndexKind : uint8_t {
  RocksDb = 0,
  // Never reads the disk for a lookup or listing, and is deterministic. Not the default, because
  // its memory use and start-up time grow with the object count; it suits stores below about half
  // a million objects. See journal/store-index.md.
  Memory = 1,
};

struct RocksDbOptions {
  // The size of the files that a merge writes, and of their blocks.
  uint64_t table_file_bytes = 64 * kMiB;
  uint64_t block_bytes = 4 * kKiB;
  // Performs the file operations, if it is not null.
  rocksdb::Env* environment = nullptr;
};

// See LocationTable.
struct LocationTableOptions {
  // At most 16. A store that was saved with another value rebuilds its table.
  int partition_bit_count = 12;
  // Tests clear bits to make keys collide. It must not change while the store exists.
  uint64_t key_hash_mask = UINT64_MAX;
  // A smaller table is not saved, because a scan of the index rebuilds it within 0.2 s.
  size_t min_saved_entry_count = 128 * 1024;
  // The block cache holds about this many object rows. With more objects, a row is read from the
  // header of its record.
  size_t max_cached_row_count = 2'000'000;
};

struct StoreOptions {
  // Recorded when the store is created, and checked when it is opened.
  ClusterId cluster_id;
  NodeId node_id;
  IndexKind index_kind = IndexKind::RocksDb;

  // The path of the FileSystem. Only IndexKind::RocksDb uses it.
  std::filesystem::path directory;
  RocksDbOptions rocksdb;
  LocationTableOptions locations;
  // Has the effect of the damage marker, for which a full disk may have had no room.
  bool is_index_damaged = false;
  // Limits the total size of the segments. With 0, the limit is the free space of the disk.
  uint64_t capacity_bytes = 0;

  // Segments grow with the store, between these sizes. The last record may extend past the size.
  uint64_t min_segment_bytes = 2 * kMiB;
  uint64_t max_segment_bytes = 32 * kGiB;
  // A write with an object of this size, or this much recovery data, bypasses the page cache. A
  // value of 1 saves about a sixth of a node's CPU on 4 KiB puts, but then the first read of every
  // object goes to the disk. Lower it where new objects are rarely read. See journal/disk-io.md.
  uint64_t direct_write_bytes = 256 * kKiB;
  // Large batches also bypass it once they have written this much while few objects were read.
  uint64_t page_cache_budget_bytes = 256 * kMiB;
  // An idle log writes the summary of its last batch after this time. Until then, corruption of
  // that batch looks like a torn write.
  Duration summary_delay = 1s;
  // The most memory for small objects that are read repeatedly. See journal/object-cache.md.
  uint64_t object_cache_bytes = 128 * kMiB;
  // The same for all other objects. See journal/large-object-cache.md.
  uint64_t large_object_cache_bytes = 256 * kMiB;
  // The amount of log that starts a checkpoint, which bounds the replay time.
  uint64_t checkpoint_interval_bytes = 512 * kMiB;
  // The number of log records and index changes that does the same.
  uint64_t checkpoint_interval_changes = 500'000;
  // Limits on one step of an index scan, which holds the event loop.
  size_t max_scan_row_count = 1024;
  Duration max_scan_duration = 1ms;
  // See EmptyRangeTable. A listing passes about this many tombstones before it can skip the rest.
  size_t deletion_sample_interval = 256;
  size_t max_empty_range_count = 4096;
  // The least pause between two steps of RowMigrator. Tests raise it to prolong a migration.
  Duration min_migration_pause = 500us;
  // The time from the end of one scrub to the start of the next.
  Duration scrub_interval = 24h * 7;
  // Further corrupt keys displace others, which a repetition of the scrub finds again.
  size_t max_corrupt_key_count = 65536;
};

}  // namespace reckon
