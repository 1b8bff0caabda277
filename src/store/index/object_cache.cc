#include "store/index/object_cache.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include "common/codec.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

// Covers the hash table and the allocator's rounding. It also bounds the entry count, and with it
// the duration of a rehash and of erase_pg().
constexpr size_t kEntryOverhead = kKiB;
constexpr size_t kRecentMissCount = 16384;
// More would stall on the CPU's limit of outstanding misses. See journal/object-cache.md.
constexpr size_t kMaxPrefetchedBytes = 1536;
constexpr size_t kCacheLineSize = 64;

uint64_t hash_key(PgId pg, std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), uint64_t{pg.pool.value} << 32 | pg.index);
}

uint64_t compute_checksum(const Bytes& encoding) {
  return XXH3_64bits(encoding.data(), encoding.size());
}

}  // namespace

void ObjectCache::prefetch_object(PgId pg, std::string_view key) const {
  const auto position = entries_.find(hash_key(pg, key));
  if (position == entries_.end()) return;
  const std::string_view start = position->second.encoding.view().substr(0, kMaxPrefetchedBytes);
  for (size_t offset = 0; offset < start.size(); offset += kCacheLineSize) {
    __builtin_prefetch(start.data() + offset, /*rw=*/0, /*locality=*/2);
  }
}

bool ObjectCache::has_object(PgId pg, std::string_view key) const {
  const auto position = entries_.find(hash_key(pg, key));
  return position != entries_.end() && !position->second.encoding.empty();
}

std::optional<StoredObject> ObjectCache::find_object(PgId pg, std::string_view key) {
  const auto position = entries_.find(hash_key(pg, key));
  if (position == entries_.end() || position->second.encoding.empty()) return std::nullopt;
  Entry& entry = position->second;
  if (compute_checksum(entry.encoding) != entry.checksum) {
    RECKON_COUNT_EVENT("store_cached_object_damaged");
    set_encoding(entry, {});
    return std::nullopt;
  }
  Result<StoredObject> object = decode<StoredObject>(entry.encoding);
  if (!object || entry.pg != pg || object->key != key) return std::nullopt;
  entry.is_referenced = true;
  return std::move(*object);
}

bool ObjectCache::record_miss(PgId pg, std::string_view key) {
  if (capacity_bytes_ == 0) return false;
  recent_misses_.resize(kRecentMissCount);
  const KeyHash hash = hash_key(pg, key);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48);
  return std::exchange(recent_misses_[hash % kRecentMissCount], fingerprint) == fingerprint;
}

void ObjectCache::insert_object(PgId pg, const StoredObject& object) {
  const auto [position, is_new] = entries_.try_emplace(hash_key(pg, object.key));
  if (is_new) {
    eviction_queue_.push_back(position->first);
    size_bytes_ += kEntryOverhead;
  }
  Entry& entry = position->second;
  set_encoding(entry, encode(object));
  entry.checksum = compute_checksum(entry.encoding);
  entry.pg = pg;
  evict_entries();
}

void ObjectCache::erase_object(PgId pg, std::string_view key) {
  const auto position = entries_.find(hash_key(pg, key));
  if (position != entries_.end()) set_encoding(position->second, {});
}

void ObjectCache::erase_pg(PgId pg) {
  for (auto& [hash, entry] : entries_) {
    if (entry.pg == pg) set_encoding(entry, {});
  }
}

void ObjectCache::set_encoding(Entry& entry, Bytes encoding) {
  size_bytes_ = size_bytes_ - entry.encoding.size() + encoding.size();
  entry.encoding = std::move(encoding);
}

void ObjectCache::evict_entries() {
  while (size_bytes_ > capacity_bytes_) {
    const auto position = entries_.find(eviction_queue_.front());
    eviction_queue_.pop_front();
    if (std::exchange(position->second.is_referenced, false)) {
      eviction_queue_.push_back(position->first);
    } else {
      size_bytes_ -= position->second.encoding.size() + kEntryOverhead;
      entries_.erase(position);
    }
  }
}

}  // namespace reckon
