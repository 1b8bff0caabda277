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
  const auto first = std::ranges::upper_bound(ranges, range.after, {}, &SequenceRange::through);
  const auto last = std::ranges::lower_bound(ranges, range.through, {}, &SequenceRange::after);
  if (first == last) return;
  const SequenceRange lower{first->after, range.after};
  const SequenceRange upper{range.through, std::prev(last)->through};
  auto position = ranges.erase(first, last);
  if (!upper.is_empty()) position = ranges.insert(position, upper);
  if (!lower.is_empty()) ranges.insert(position, lower);
}

void RangeSet::remove(const RangeSet& other) {
  RangeSet remainder;
  for (SequenceRange held : ranges) {
    auto removed = std::ranges::upper_bound(other.ranges, held.after, {}, &SequenceRange::through);
    for (; removed != other.ranges.end() && removed->after < held.through; ++removed) {
      remainder.add(SequenceRange{held.after, removed->after});
      held.after = removed->through;
    }
    remainder.add(held);
  }
  *this = std::move(remainder);
}

bool RangeSet::contains(SequenceRange range) const {
  const auto held = std::ranges::lower_bound(ranges, range.through, {}, &SequenceRange::through);
  return range.is_empty() || (held != ranges.end() && held->after <= range.after);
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
