#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace reckon {

// Finds the keys that receive more than about 1/256 of recent reads, by a majority vote in each of
// 256 slots.
class HotKeyDetector {
 public:
  // Records a read, and returns whether its key is hot.
  bool record_read(uint64_t key_hash) {
    Slot& slot = slots_[(key_hash >> 32) % slots_.size()];
    const auto fingerprint = static_cast<uint32_t>(key_hash);
    if (slot.vote_count == 0) slot.fingerprint = fingerprint;
    if (slot.fingerprint != fingerprint) {
      --slot.vote_count;
      return false;
    }
    slot.vote_count = std::min(slot.vote_count + 1, 2 * kHotVoteCount);
    return slot.vote_count >= kHotVoteCount;
  }

 private:
  static constexpr uint32_t kHotVoteCount = 8;

  struct Slot {
    uint32_t fingerprint = 0;
    uint32_t vote_count = 0;
  };

  std::array<Slot, 256> slots_;
};

}  // namespace reckon
