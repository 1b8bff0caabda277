#pragma once

#include <fmt/format.h>

#include <bitset>
#include <cstddef>
#include <cstdint>

namespace reckon {

// The most shards of one record, and so the most slots of one pg.
inline constexpr size_t kMaxSlotCount = 24;

// The position of a shard in its record, from 0. The data shards come first.
using SlotIndex = uint8_t;
using SlotSet = std::bitset<kMaxSlotCount>;

// A k+m code: any k of the k+m shards of a record determine its content.
struct ErasureProfile {
  static constexpr bool kHasFixedLayout = true;
  // k
  uint8_t data_count = 0;
  // m
  uint8_t parity_count = 0;

  size_t get_slot_count() const { return size_t{data_count} + parity_count; }
  bool is_valid() const {
    return data_count >= 2 && parity_count >= 1 && get_slot_count() <= kMaxSlotCount;
  }

  friend bool operator==(ErasureProfile, ErasureProfile) = default;
};

}  // namespace reckon

template <>
struct fmt::formatter<reckon::ErasureProfile> : fmt::formatter<fmt::string_view> {
  auto format(reckon::ErasureProfile profile, format_context& context) const {
    return fmt::format_to(context.out(), "{}+{}", profile.data_count, profile.parity_count);
  }
};
