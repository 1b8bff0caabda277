#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "store/index_row.h"

namespace reckon {

// A hash table of index rows with random eviction. It is sharded so that no rehash delays the loop.
class RowCache {
 public:
  explicit RowCache(size_t capacity_bytes) : shard_capacity_(capacity_bytes / kShardCount) {}

  // A returned row is valid until the cache is next changed.
  const IndexRow* find_row(std::string_view key);
  const IndexRow& put_row(std::string_view key, std::string_view value);

 private:
  static constexpr size_t kShardCount = 256;

  struct ByKey {
    using is_transparent = void;
    size_t operator()(std::string_view key) const;
    bool operator()(std::string_view left, std::string_view right) const { return left == right; }
  };

  struct Shard {
    absl::flat_hash_set<IndexRow, ByKey, ByKey> rows;
    size_t size_bytes = 0;
  };

  Shard& get_shard(size_t hash) { return shards_[(hash >> 48) % kShardCount]; }

  size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace reckon
