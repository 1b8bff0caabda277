#pragma once

#include <cstdint>
#include <vector>

namespace reckon {

// The position of a write in its pg's order, from 1. A committed sequence number is never reused,
// so it is also the version of the object that the write produced.
using Sequence = uint64_t;

// The sequence numbers in (after, through].
struct SequenceRange {
  static constexpr bool kHasFixedLayout = true;
  Sequence after = 0;
  Sequence through = 0;

  bool is_empty() const { return through <= after; }

  friend bool operator==(const SequenceRange&, const SequenceRange&) = default;
};

// A set of sequence numbers.
struct RangeSet {
  static constexpr bool kHasFixedLayout = true;
  // Ascending, non-empty, and neither overlapping nor adjacent.
  std::vector<SequenceRange> ranges;

  void add(SequenceRange range);
  void add(const RangeSet& other);
  void remove(SequenceRange range);
  void remove(const RangeSet& other);

  bool is_empty() const { return ranges.empty(); }
  bool contains(SequenceRange range) const;
  bool contains(const RangeSet& other) const;

  RangeSet get_intersection(const RangeSet& other) const;
  // Returns the part of `range` that is not in this set.
  RangeSet get_missing(SequenceRange range) const;
  // Returns the highest n such that the set contains 1 to n.
  Sequence get_prefix_end() const;
  uint64_t count_sequences() const;

  bool is_valid() const;

  friend bool operator==(const RangeSet&, const RangeSet&) = default;
};

}  // namespace reckon
