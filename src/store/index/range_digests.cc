#include "store/index/range_digests.h"

#include <algorithm>
#include <utility>

namespace reckon {
namespace {

Sequence get_range_end(const RangeDigest& digest) { return digest.range.through; }

}  // namespace

void RangeDigests::apply_change(Sequence sequence, VersionDigest change) {
  auto position = std::ranges::lower_bound(ranges, sequence, {}, get_range_end);
  if (position == ranges.end() || position->range.after >= sequence) {
    const Sequence after = (sequence - 1) / kRangeLength * kRangeLength;
    position = ranges.insert(position, RangeDigest{{after, after + kRangeLength}});
  }
  position->digest += change;
  if (position->digest == VersionDigest()) ranges.erase(position);
}

void RangeDigests::merge_ranges(Sequence through) {
  for (const RangeDigest& next : std::exchange(ranges, {})) {
    if (ranges.empty() || next.range.through > through ||
        ranges.back().digest.version_count + next.digest.version_count > kRangeLength) {
      ranges.push_back(next);
    } else {
      ranges.back().range.through = next.range.through;
      ranges.back().digest += next.digest;
    }
  }
}

RangeDigest RangeDigests::find_enclosing_range(SequenceRange range) const {
  RangeDigest enclosing{range};
  for (auto position = std::ranges::upper_bound(ranges, range.after, {}, get_range_end);
       position != ranges.end() && position->range.after < range.through; ++position) {
    enclosing.range = {std::min(enclosing.range.after, position->range.after),
                       std::max(enclosing.range.through, position->range.through)};
    enclosing.digest += position->digest;
  }
  return enclosing;
}

}  // namespace reckon
