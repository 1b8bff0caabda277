#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon {

// Detects a bulk load, during which filling the page cache costs 40% of a put's CPU time and evicts
// data that is being read. Writes spend the budget and reads restore it. See journal/disk-io.md.
class PageCacheBudget {
 public:
  explicit PageCacheBudget(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  void record_read() { spent_bytes_ -= std::min(spent_bytes_, kBytesPerRead); }

  // Returns false if the write should bypass the page cache.
  bool try_spend_bytes(uint64_t size_bytes) {
    if (spent_bytes_ + size_bytes > max_bytes_) return false;
    spent_bytes_ += size_bytes;
    return true;
  }

 private:
  static constexpr uint64_t kBytesPerRead = 64 * kKiB;

  uint64_t max_bytes_;
  uint64_t spent_bytes_ = 0;
};

}  // namespace reckon
