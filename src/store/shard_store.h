#pragma once

#include "protocol/shard.h"
#include "runtime/task.h"

namespace reckon {

struct IndexedShard {
  ShardId id;
  // get_key_hash() of the record's key.
  uint64_t key_hash = 0;
  // It is a placeholder, or a read, compaction or scrub has found its record corrupt.
  bool is_corrupt = false;

  friend bool operator==(const IndexedShard&, const IndexedShard&) = default;
};

struct ShardScan {
  // By ascending version.
  std::vector<IndexedShard> shards;
  // The scan covered every version below this one. Absent if it reached the end of the set.
  std::optional<Sequence> next_version;
};

struct ShardSetContents {
  // The sum of ShardId::get_digest(), corrupt shards included.
  VersionDigest digest;
  // Of the shards' data.
  uint64_t size_bytes = 0;
  uint64_t corrupt_count = 0;

  friend bool operator==(const ShardSetContents&, const ShardSetContents&) = default;
};

// The shard sets on one storage node. A set is a PgId for which is_shard_set() holds, and has at
// most one shard of each version. It exists from its first shard until it is dropped.
//
// Changes take effect in the order in which their tasks start. Except for read_shard(), a task
// completes only once the state that it reports is durable, even if it changed nothing. Changes
// need feature level 5. Not thread-safe.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  // Returns the content hash that the set then has for the shard's version. A shard with another
  // hash is kept, and so is an intact one with the same hash. Does not hash the data. Fails with
  // InvalidArgument if the shard is not of the set's slot, and with NoSpace if the store is full.
  virtual Task<Result<uint64_t>> write_shard(PgId set, Shard shard) = 0;
  // Adds a corrupt shard without data, unless the set has its version. Returns as write_shard().
  virtual Task<uint64_t> write_placeholder(PgId set, ShardId id, uint64_t key_hash) = 0;
  // Has no effect unless the stored shard has the hash of `id`. Works in a full store.
  virtual Task<void> erase_shard(PgId set, ShardId id) = 0;
  // Takes time independent of the set's size.
  virtual Task<void> drop_set(PgId set) = 0;

  // Verifies the record's checksums. Fails with NotFound or Corrupt.
  virtual Task<Result<Shard>> read_shard(PgId set, ShardId id) = 0;
  // Scans for a bounded time, and may return fewer shards than requested, or none.
  virtual Task<ShardScan> scan_shards(PgId set, Sequence first_version, size_t max_count) = 0;
  virtual Task<ShardSetContents> fetch_contents(PgId set) = 0;
  // Sorted. It reflects changes that are not yet durable.
  virtual std::vector<PgId> list_sets() const = 0;
};

}  // namespace reckon
