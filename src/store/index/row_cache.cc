#include "store/index/row_cache.h"

namespace reckon {
namespace {

size_t estimate_memory(const IndexRow& row) {
  constexpr size_t kSlotAndAllocatorOverhead = 56;
  return row.get_key().size() + row.get_value().size() + kSlotAndAllocatorOverhead;
}

}  // namespace

std::optional<std::string_view> RowCache::find_value(const HashedKey& key) const {
  const auto& slots = shards_[get_shard_index(key)].slots;
  const auto slot = slots.find(key);
  if (slot == slots.end()) return std::nullopt;
  return slot->row.get_value();
}

std::string_view RowCache::put_value(const HashedKey& key, std::string_view value) {
  auto& [slots, size_bytes] = shards_[get_shard_index(key)];
  const auto erase_slot = [&](auto slot) {
    size_bytes -= estimate_memory(slot->row);
    slots.erase(slot);
  };
  if (const auto old_slot = slots.find(key); old_slot != slots.end()) erase_slot(old_slot);
  const auto slot = slots.insert(Slot{key.hash, IndexRow(key.text, value)}).first;
  size_bytes += estimate_memory(slot->row);
  // The successor in a hash table is a random row.
  while (size_bytes > shard_capacity_ && slots.size() > 1) {
    const auto next = std::next(slot);
    erase_slot(next == slots.end() ? slots.begin() : next);
  }
  return slot->row.get_value();
}

}  // namespace reckon
