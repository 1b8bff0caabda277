#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace reckon {

// Decides which large reads fill the page cache after a miss. The others are direct, which saves
// the allocation and the copy of their pages, and evicts nothing. A range is admitted at its 2nd
// miss, and, if it is evicted again, at its 4th, 8th and so on.
//
// Each admission spends credit that hits earn, so a page cache that evicts most ranges before their
// next read gets few of them. See journal/large-object-cache.md.
class PageCacheAdmission {
 public:
  // Records a miss of the range with `range_hash`, and returns whether to admit the range.
  bool record_miss(uint64_t range_hash) {
    add_credit(kMissCredit);
    const uint8_t miss_count = count_miss(range_hash);
    if (miss_count == 1 || !std::has_single_bit(miss_count)) return false;
    if (credit_ < kAdmissionCost) {
      // The next miss of the range may be admitted instead.
      --get_slot(range_hash).miss_count;
      return false;
    }
    credit_ -= kAdmissionCost;
    return true;
  }

  void record_hit() { add_credit(kHitCredit); }

  // For a caller that cannot tell a hit from a miss. Returns whether the range was read recently.
  bool record_read(uint64_t range_hash) { return count_miss(range_hash) != 1; }

 private:
  // The ranges of the table total tens of GiB, which is about the size of a page cache.
  static constexpr size_t kSlotCount = 65536;

  static constexpr int kAdmissionCost = 64;
  // Admissions continue while a third of them gets a hit, which saves a disk read.
  static constexpr int kHitCredit = 3 * kAdmissionCost;
  // Detects that hits have become possible.
  static constexpr int kMissCredit = 1;
  static constexpr int kMaxCredit = 256 * kAdmissionCost;

  struct Slot {
    uint16_t fingerprint = 0;
    // Wraps around, which bounds the misses between two admissions.
    uint8_t miss_count = 0;
  };

  void add_credit(int amount) { credit_ = std::min(credit_ + amount, kMaxCredit); }

  Slot& get_slot(uint64_t range_hash) {
    slots_.resize(kSlotCount);
    return slots_[range_hash % kSlotCount];
  }

  uint8_t count_miss(uint64_t range_hash) {
    Slot& slot = get_slot(range_hash);
    const auto fingerprint = static_cast<uint16_t>(range_hash >> 48);
    if (slot.fingerprint != fingerprint) slot = {fingerprint, 0};
    return ++slot.miss_count;
  }

  int credit_ = kMaxCredit;
  // A direct-mapped table, allocated by the first miss.
  std::vector<Slot> slots_;
};

}  // namespace reckon
