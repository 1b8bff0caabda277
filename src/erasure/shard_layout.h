#pragma once

// Data shard i is the i-th of k equal parts of the content, which is padded with zeros. A range
// that is no longer than a shard therefore overlaps at most two.

#include <algorithm>

#include "protocol/shard.h"

namespace reckon {

// Returns the size of every shard of the record, parity included.
inline size_t get_shard_size(const Locator& locator) {
  return (locator.size_bytes + locator.profile.data_count - 1) / locator.profile.data_count;
}

// Returns the number of bytes that `range` selects from the content.
inline uint64_t get_selected_size(const Locator& locator, const ByteRange& range) {
  const uint64_t size_bytes =
      std::min(range.length, locator.size_bytes - std::min(range.offset, locator.size_bytes));
  return size_bytes > range.length_limit ? 0 : size_bytes;
}

// Returns the data slots that hold the bytes that `range` selects.
inline SlotSet get_overlapping_slots(const Locator& locator, const ByteRange& range) {
  SlotSet slots;
  const uint64_t size_bytes = get_selected_size(locator, range);
  if (size_bytes == 0) return slots;
  const size_t shard_size = get_shard_size(locator);
  const size_t last_slot = (range.offset + size_bytes - 1) / shard_size;
  for (size_t slot = range.offset / shard_size; slot <= last_slot; ++slot) slots.set(slot);
  return slots;
}

}  // namespace reckon
