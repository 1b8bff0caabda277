#pragma once

#include <map>
#include <set>

#include "protocol/shard.h"
#include "runtime/task.h"

namespace reckon {

// The shard sets on one storage node. A set is a PgId for which is_shard_set() holds, and has at
// most one shard of each version. It exists from its first shard until it is dropped.
//
// Changes take effect in the order in which their tasks start. Except for read_shard(), a task
// observes the earlier changes, and completes only once the state that it reports is durable, even
// if it changed nothing. Changes need feature level 5. Not thread-safe.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  // Returns the content hash that the set then has for the shard's version. A shard with another
  // hash is kept, and so is an intact one with the same hash. Does not hash the data. Fails with
  // InvalidArgument if the shard is not of the set's slot, with NoSpace if the store is full, and
  // with Unavailable if has_relative().
  virtual Task<Result<uint64_t>> write_shard(PgId set, Shard shard) = 0;
  // Adds a corrupt shard without data, unless the set has its version. Returns as write_shard(),
  // or 0 if has_relative().
  virtual Task<uint64_t> write_placeholder(PgId set, ShardId id, uint64_t key_hash) = 0;
  // Has no effect unless the stored shard has the hash of `id`. Works in a full store.
  virtual Task<void> erase_shard(PgId set, ShardId id) = 0;
  // Takes time independent of the set's size.
  virtual Task<void> drop_set(PgId set) = 0;
  // As Store::split_pg(). It takes effect at once, even before changes that have started. Scans and
  // fetch_contents() of the children wait until their rows have moved, and list_contents()
  // estimates until then.
  virtual void split_set(PgId set, uint32_t pool_pg_count) = 0;
  // Returns whether the store has an ancestor or a descendant of `set`.
  virtual bool has_relative(PgId set) const = 0;

  // Verifies the record's checksums. Fails with NotFound or Corrupt, or with Unavailable if
  // has_relative().
  virtual Task<Result<Shard>> read_shard(PgId set, ShardId id) = 0;
  // Scans for a bounded time, and may return fewer shards than requested, or none.
  virtual Task<ShardScan> scan_shards(PgId set, Sequence first_version, size_t max_count) = 0;
  // Describes the set at one instant, without any shard of `excluded_ids`.
  virtual Task<ShardSetContents> fetch_contents(PgId set, std::set<ShardId> excluded_ids) = 0;
  Task<ShardSetContents> fetch_contents(PgId set) { return fetch_contents(set, {}); }

  // These two reflect changes that are not yet durable.
  virtual std::map<PgId, ShardSetContents> list_contents() const = 0;
  // Sorted.
  virtual std::vector<PgId> list_sets() const = 0;
};

}  // namespace reckon
