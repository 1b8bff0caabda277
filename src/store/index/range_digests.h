#pragma once

#include "protocol/version_digest.h"

namespace reckon {

// The digests of one pg's current versions, tombstones included, by ranges of sequence numbers.
// Changes update them and scans never do, so they show whether a scan returned every row.
struct RangeDigests {
  // The length of a new range, and the most versions in a merged one.
  static constexpr Sequence kRangeLength = 512;

  // Ascending, disjoint, and each with at least one version.
  std::vector<RangeDigest> ranges;

  // `change` is the digest of the version at `sequence`, or its negation.
  void apply_change(Sequence sequence, VersionDigest change);
  // Joins neighbouring ranges that end at or below `through` and have few versions.
  void merge_ranges(Sequence through);
  // Returns the shortest range that contains `range` and whose digest is known.
  RangeDigest find_enclosing_range(SequenceRange range) const;
  VersionDigest sum_digests() const { return find_enclosing_range({0, UINT64_MAX}).digest; }
};

}  // namespace reckon
