#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace reckon {

// Finds the keys that receive more than about 1/2,048 of recent reads, by a majority vote in each
// of 2,048 slots.
class HotKeyDetector {
 public:
  // Records a read, and returns whether its key is hot.
  bool record_read(uint64_t key_hash) {
    Slot& slot = get_slot(key_hash);
    const auto fingerprint = static_cast<uint16_t>(key_hash);
    if (slot.vote_count == 0) slot = {fingerprint};
    if (slot.fingerprint != fingerprint) {
      --slot.vote_count;
      return false;
    }
    slot.vote_count = std::min(slot.vote_count + 1, 2 * kHotVoteCount);
    return slot.vote_count >= kHotVoteCount;
  }

  // For a key that another detector has found.
  void mark_hot(uint64_t key_hash) {
    get_slot(key_hash) = {static_cast<uint16_t>(key_hash), 2 * kHotVoteCount};
  }

  // Has no effect unless the key is hot.
  void set_cache_node_count(uint64_t key_hash, uint32_t count) {
    if (is_hot(key_hash))
      get_slot(key_hash).cache_node_count = std::min<uint32_t>(count, UINT8_MAX);
  }
  uint32_t get_cache_node_count(uint64_t key_hash) {
    return is_hot(key_hash) ? get_slot(key_hash).cache_node_count : 0;
  }

  bool is_hot(uint64_t key_hash) {
    const Slot& slot = get_slot(key_hash);
    return slot.fingerprint == static_cast<uint16_t>(key_hash) && slot.vote_count >= kHotVoteCount;
  }

 private:
  static constexpr int kHotVoteCount = 8;

  struct Slot {
    uint16_t fingerprint = 0;
    uint8_t vote_count = 0;
    // As in ReadResult.
    uint8_t cache_node_count = 0;
  };

  Slot& get_slot(uint64_t key_hash) { return slots_[(key_hash >> 32) % slots_.size()]; }

  std::array<Slot, 2048> slots_;
};

}  // namespace reckon
