#pragma once

#include <xxhash.h>

#include <string_view>

#include "protocol/range_set.h"

namespace reckon {

// Summarizes a set of versions, whatever the order in which they were added and removed. The hash
// function is part of the disk format.
struct VersionDigest {
  static constexpr bool kHasFixedLayout = true;
  uint64_t version_count = 0;
  uint64_t hash_sum = 0;

  static VersionDigest from_version(std::string_view key, Sequence sequence) {
    return {1, XXH3_64bits_withSeed(key.data(), key.size(), sequence)};
  }

  VersionDigest operator-() const { return {-version_count, -hash_sum}; }
  VersionDigest& operator+=(const VersionDigest& other) {
    version_count += other.version_count;
    hash_sum += other.hash_sum;
    return *this;
  }

  friend bool operator==(const VersionDigest&, const VersionDigest&) = default;
};

// The objects that users can list: no chunks, upload markers or tombstones.
struct ObjectUsage {
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;

  ObjectUsage& operator+=(const ObjectUsage& other) {
    object_count += other.object_count;
    size_bytes += other.size_bytes;
    return *this;
  }

  friend bool operator==(const ObjectUsage&, const ObjectUsage&) = default;
};

struct RangeDigest {
  static constexpr bool kHasFixedLayout = true;
  SequenceRange range;
  VersionDigest digest;
};

}  // namespace reckon
