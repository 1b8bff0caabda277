#pragma once

#include <atomic>

#include "protocol/shard.h"
#include "runtime/repeated_read_cache.h"

namespace reckon {

// The content of the coded records that a member reads repeatedly. A key names its content, so no
// write has to update this cache.
class DecodedCache {
 public:
  using Key = std::pair<PgId, ShardId>;

  DecodedCache(Scheduler& scheduler, size_t capacity_bytes) : entries_(scheduler, capacity_bytes) {}

  size_t get_size_bytes() const { return entries_.get_size_bytes(); }

  // Returns `length` bytes from `offset`, which are verified or have a DeferredCheck. Returns
  // nothing if the record is absent, or was damaged in memory.
  std::optional<Bytes> find_range(const Key& key, size_t offset, size_t length);
  // Returns whether the record is worth inserting.
  bool record_miss(const Key& key, size_t size_bytes) {
    return entries_.record_miss(key, size_bytes);
  }
  void insert_content(const Key& key, Bytes content);

 private:
  struct Entry {
    Bytes content;
    // See store/log/block_checksums.h.
    Bytes checksums;

    bool is_intact(std::string_view piece) const;
  };

  RepeatedReadCache<Key, Entry> entries_;
  // Set by the thread whose deferred check fails.
  std::shared_ptr<std::atomic<bool>> is_damaged_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace reckon
