#include "store/row_cache.h"

#include <xxhash.h>

namespace reckon {
namespace {

size_t estimate_memory(const IndexRow& row) {
  constexpr size_t kSlotAndAllocatorOverhead = 48;
  return row.get_key().size() + row.get_value().size() + kSlotAndAllocatorOverhead;
}

}  // namespace

size_t RowCache::ByKey::operator()(std::string_view key) const {
  return XXH3_64bits(key.data(), key.size());
}

const IndexRow* RowCache::find_row(std::string_view key) {
  const size_t hash = ByKey()(key);
  const auto& rows = get_shard(hash).rows;
  const auto position = rows.find(key, hash);
  return position == rows.end() ? nullptr : &*position;
}

const IndexRow& RowCache::put_row(std::string_view key, std::string_view value) {
  const size_t hash = ByKey()(key);
  auto& [rows, size_bytes] = get_shard(hash);
  const auto erase_row = [&](auto position) {
    size_bytes -= estimate_memory(*position);
    rows.erase(position);
  };
  if (const auto old_row = rows.find(key, hash); old_row != rows.end()) erase_row(old_row);
  const auto row = rows.insert(IndexRow(key, value)).first;
  size_bytes += estimate_memory(*row);
  // The successor in a hash table is a random row.
  while (size_bytes > shard_capacity_ && rows.size() > 1) {
    const auto next = std::next(row);
    erase_row(next == rows.end() ? rows.begin() : next);
  }
  return *row;
}

}  // namespace reckon
