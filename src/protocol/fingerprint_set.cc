#include "protocol/fingerprint_set.h"

#include <xxhash.h>

#include <algorithm>

namespace reckon {
namespace {

uint64_t compute_fingerprint(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

}  // namespace

FingerprintSet FingerprintSet::from_strings(std::span<const std::string_view> strings,
                                            uint64_t seed) {
  FingerprintSet set{seed};
  set.fingerprints.reserve(strings.size());
  for (const std::string_view text : strings) {
    set.fingerprints.push_back(compute_fingerprint(text, seed));
  }
  std::ranges::sort(set.fingerprints);
  return set;
}

bool FingerprintSet::contains(std::string_view text) const {
  return std::ranges::binary_search(fingerprints, compute_fingerprint(text, seed));
}

bool FingerprintSet::is_valid() const { return std::ranges::is_sorted(fingerprints); }

}  // namespace reckon
