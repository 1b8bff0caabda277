#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace reckon {

// A set of strings, each represented by a 64-bit hash. With a random seed, contains() accepts
// another string with a probability of 2^-64 for each element.
struct FingerprintSet {
  uint64_t seed = 0;
  // Ascending.
  std::vector<uint64_t> fingerprints;

  static FingerprintSet from_strings(std::span<const std::string_view> strings, uint64_t seed);

  bool contains(std::string_view text) const;
  bool is_valid() const;
};

}  // namespace reckon
