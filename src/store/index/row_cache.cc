#include "store/index/row_cache.h"

namespace reckon {
namespace {

// Bounds the search for a victim while most rows are in use.
constexpr size_t kMaxCandidateCount = 64;

size_t estimate_memory(const IndexRow& row) {
  constexpr size_t kSlotAndAllocatorOverhead = 68;
  return row.get_key().size() + row.get_value().size() + kSlotAndAllocatorOverhead;
}

}  // namespace

std::optional<std::string_view> RowCache::find_value(const HashedKey& key) const {
  const auto& [slots, size_bytes, put_count] = shards_[get_shard_index(key)];
  const auto slot = slots.find(key);
  if (slot == slots.end()) return std::nullopt;
  slot->use_time = put_count;
  return slot->row.get_value();
}

std::string_view RowCache::put_value(const HashedKey& key, std::string_view value) {
  auto& [slots, size_bytes, put_count] = shards_[get_shard_index(key)];
  const auto erase_slot = [&](auto slot) {
    size_bytes -= estimate_memory(slot->row);
    slots.erase(slot);
  };
  if (const auto old_slot = slots.find(key); old_slot != slots.end()) erase_slot(old_slot);
  const auto slot = slots.insert(Slot{key.hash, IndexRow(key.text, value), ++put_count}).first;
  size_bytes += estimate_memory(slot->row);
  // The successors in a hash table are random rows.
  while (size_bytes > shard_capacity_ && slots.size() > 1) {
    auto victim = slot;
    auto candidate = slot;
    for (size_t count = 0; count < std::min(kMaxCandidateCount, slots.size() - 1); ++count) {
      if (++candidate == slots.end()) candidate = slots.begin();
      if (victim == slot || candidate->use_time < victim->use_time) victim = candidate;
      if (put_count - victim->use_time > slots.size() / 2) break;
    }
    erase_slot(victim);
  }
  return slot->row.get_value();
}

}  // namespace reckon
