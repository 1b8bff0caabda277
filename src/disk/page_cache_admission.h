#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace reckon {

// Decides which large reads fill the page cache after a miss. The others are direct, which saves
// the allocation and the copy of their pages, and evicts nothing. A range is admitted at its 2nd
// miss, and, if it is evicted again, at its 4th, 8th and so on. See journal/large-object-cache.md.
class PageCacheAdmission {
 public:
  // Records a miss of the range with `range_hash`, and returns whether to admit the range.
  bool record_miss(uint64_t range_hash) {
    const uint8_t miss_count = count_miss(range_hash);
    return miss_count > 1 && std::has_single_bit(miss_count);
  }

  // For a caller that cannot tell a hit from a miss. Returns whether the range was read recently.
  bool record_read(uint64_t range_hash) { return count_miss(range_hash) != 1; }

 private:
  // The ranges of the table total tens of GiB, which is about the size of a page cache.
  static constexpr size_t kSlotCount = 65536;

  struct Slot {
    uint16_t fingerprint = 0;
    // Wraps around, which bounds the misses between two admissions.
    uint8_t miss_count = 0;
  };

  uint8_t count_miss(uint64_t range_hash) {
    slots_.resize(kSlotCount);
    Slot& slot = slots_[range_hash % kSlotCount];
    const auto fingerprint = static_cast<uint16_t>(range_hash >> 48);
    if (slot.fingerprint != fingerprint) slot = {fingerprint, 0};
    return ++slot.miss_count;
  }

  // A direct-mapped table, allocated by the first miss.
  std::vector<Slot> slots_;
};

}  // namespace reckon
