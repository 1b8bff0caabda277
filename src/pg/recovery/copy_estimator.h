#pragma once

#include <algorithm>

#include "protocol/range_set.h"

namespace reckon {

// Estimates the bytes that one pg has yet to copy, from the pages that it has copied. Pure.
class CopyEstimator {
 public:
  void record_page(SequenceRange range, uint64_t page_bytes, uint64_t holder_bytes) {
    sequence_count_ += range.through - range.after;
    copied_bytes_ += page_bytes;
    holder_bytes_ = holder_bytes;
  }

  // Old ranges may be far sparser than the copied ones, so the sizes of the two replicas bound the
  // extrapolation. Returns 0 before the first page.
  uint64_t estimate_remaining_bytes(const RangeSet& missing, uint64_t local_bytes) const {
    if (sequence_count_ == 0 || missing.is_empty()) return 0;
    double missing_count = 0;
    for (const SequenceRange range : missing.ranges) {
      missing_count += static_cast<double>(range.through - range.after);
    }
    const auto bytes = static_cast<uint64_t>(missing_count * copied_bytes_ / sequence_count_);
    if (holder_bytes_ == 0) return bytes;
    const auto subtract_from_holder = [this](uint64_t amount) {
      return holder_bytes_ - std::min(holder_bytes_, amount);
    };
    return std::max(std::min(bytes, subtract_from_holder(copied_bytes_)),
                    subtract_from_holder(local_bytes));
  }

 private:
  uint64_t sequence_count_ = 0;
  uint64_t copied_bytes_ = 0;
  uint64_t holder_bytes_ = 0;
};

}  // namespace reckon
