#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>

#include "store/index/hashed_key.h"
#include "store/index/index_row.h"

namespace reckon {

// A hash table of index rows. It is sharded so that no rehash delays the loop.
//
// It evicts a random row that was not used while the last half of the rows were put, or else the
// least recently used of a sample. A prefetched row therefore stays until its commit, whose lookup
// would otherwise read the disk on the loop.
class RowCache {
 public:
  explicit RowCache(size_t capacity_bytes) : shard_capacity_(capacity_bytes / kShardCount) {}

  // A returned value is valid until the cache is next changed.
  std::optional<std::string_view> find_value(const HashedKey& key) const;
  std::string_view put_value(const HashedKey& key, std::string_view value);

 private:
  static constexpr size_t kShardCount = 256;

  struct Slot {
    operator HashedKey() const { return {hash, row.get_key()}; }

    size_t hash;
    IndexRow row;
    // Shard::put_count at the last use.
    mutable uint64_t use_time = 0;
  };

  struct KeyEquality : std::equal_to<HashedKey> {
    using is_transparent = void;
  };

  struct Shard {
    absl::flat_hash_set<Slot, HashedKey::Hash, KeyEquality> slots;
    size_t size_bytes = 0;
    uint64_t put_count = 0;
  };

  // Uses bits of the hash that the tables do not.
  static size_t get_shard_index(const HashedKey& key) { return (key.hash >> 48) % kShardCount; }

  size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace reckon
