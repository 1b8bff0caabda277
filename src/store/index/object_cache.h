#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "protocol/object.h"

namespace reckon {

// The current versions of small objects that are read repeatedly. A hit needs no index lookup and
// no system call. Eviction is by the CLOCK algorithm. See journal/object-cache.md.
class ObjectCache {
 public:
  // A hit verifies the whole object, even for a range, so larger objects are not cached.
  static constexpr size_t kMaxDataSize = 16 * kKiB;

  explicit ObjectCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns whether `object` is small and has all of its data.
  static bool is_cacheable(const StoredObject& object) {
    return object.info.kind == ObjectKind::Inline && !object.info.is_coded() &&
           object.data.size() == object.info.size_bytes && object.data.size() <= kMaxDataSize;
  }

  // Starts loading the memory that find_object() reads first.
  void prefetch_object(PgId pg, std::string_view key) const;
  // May return true for an object that find_object() then rejects.
  bool has_object(PgId pg, std::string_view key) const;
  // Verifies the checksum of the cached copy, and returns nothing if it is absent or damaged.
  std::optional<StoredObject> find_object(PgId pg, std::string_view key);

  // Records a read that missed, and returns whether `key` also missed recently. Only such an
  // object is worth inserting, so that a scan does not displace the others.
  bool record_miss(PgId pg, std::string_view key);
  // `object` is the current version of its key, with all of its data.
  void insert_object(PgId pg, const StoredObject& object);

  // One of these must be called whenever the current version of a key changes.
  void erase_object(PgId pg, std::string_view key);
  void erase_pg(PgId pg);

 private:
  // Of a pg and a key. Keys with equal hashes share an entry.
  using KeyHash = uint64_t;

  struct Entry {
    // Of a StoredObject. Empty after an erasure, until the entry is evicted or reused.
    Bytes encoding;
    uint64_t checksum = 0;
    PgId pg;
    bool is_referenced = false;
  };

  void set_encoding(Entry& entry, Bytes encoding);
  void evict_entries();

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  absl::flat_hash_map<KeyHash, Entry, std::identity> entries_;
  // Has each key of `entries_` once.
  std::deque<KeyHash> eviction_queue_;
  // A direct-mapped table of fingerprints, allocated by the first miss.
  std::vector<uint16_t> recent_misses_;
};

}  // namespace reckon
