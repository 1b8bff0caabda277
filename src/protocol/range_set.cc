#include "protocol/range_set.h"

#include <algorithm>

namespace reckon {

void RangeSet::add(SequenceRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges, range.after, {}, &SequenceRange::through);
  const auto last = std::ranges::upper_bound(ranges, range.through, {}, &SequenceRange::after);
  if (first != last) {
    range = {std::min(range.after, first->after),
             std::max(range.through, std::prev(last)->through)};
  }
  ranges.insert(ranges.erase(first, last), range);
}

void RangeSet::add(const RangeSet& other) {
  for (const SequenceRange range : other.ranges) add(range);
}

void RangeSet::remove(SequenceRange range) {
  if (range.is_empty()) return;
  RangeSet remainder;
  for (const SequenceRange held : ranges) {
    remainder.add(SequenceRange{held.after, std::min(held.through, range.after)});
    remainder.add(SequenceRange{std::max(held.after, range.through), held.through});
  }
  *this = std::move(remainder);
}

void RangeSet::remove(const RangeSet& other) {
  for (const SequenceRange range : other.ranges) remove(range);
}

bool RangeSet::contains(SequenceRange range) const {
  return range.is_empty() || std::ranges::any_of(ranges, [&](SequenceRange held) {
           return held.after <= range.after && range.through <= held.through;
         });
}

bool RangeSet::contains(const RangeSet& other) const {
  return std::ranges::all_of(other.ranges, [&](SequenceRange range) { return contains(range); });
}

RangeSet RangeSet::get_intersection(const RangeSet& other) const {
  RangeSet difference = *this;
  difference.remove(other);
  RangeSet intersection = *this;
  intersection.remove(difference);
  return intersection;
}

RangeSet RangeSet::get_missing(SequenceRange range) const {
  RangeSet missing;
  missing.add(range);
  missing.remove(*this);
  return missing;
}

Sequence RangeSet::get_prefix_end() const {
  return !ranges.empty() && ranges.front().after == 0 ? ranges.front().through : 0;
}

uint64_t RangeSet::count_sequences() const {
  uint64_t count = 0;
  for (const SequenceRange range : ranges) count += range.through - range.after;
  return count;
}

bool RangeSet::is_valid() const {
  const auto is_misordered = [](SequenceRange low, SequenceRange high) {
    return low.through >= high.after;
  };
  return std::ranges::none_of(ranges, &SequenceRange::is_empty) &&
         std::ranges::adjacent_find(ranges, is_misordered) == ranges.end();
}

}  // namespace reckon
