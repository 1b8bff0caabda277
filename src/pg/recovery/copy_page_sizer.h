#pragma once

#include <algorithm>
#include <cstddef>

#include "common/units.h"

namespace reckon {

// Enlarges the copy pages of one pg while round trips, and not their bytes, determine how long they
// take. A pg copies one page at a time, so its rate would otherwise fall with the latency. Pure.
class CopyPageSizer {
 public:
  size_t get_page_bytes(size_t min_page_bytes) const {
    return std::max(min_page_bytes, page_bytes_);
  }

  void record_page(size_t page_bytes, Duration duration) {
    min_duration_ = std::min(min_duration_, duration);
    const bool is_latency_bound = min_duration_ >= kHighLatency && duration < min_duration_ * 3 / 2;
    page_bytes_ = is_latency_bound ? std::min(2 * page_bytes, kMaxPageBytes) : page_bytes / 2;
  }

 private:
  static constexpr Duration kHighLatency = 100ms;
  static constexpr size_t kMaxPageBytes = 2 * kMiB;

  size_t page_bytes_ = 0;
  Duration min_duration_ = Duration::max();
};

}  // namespace reckon
