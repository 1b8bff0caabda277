#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

#include "common/units.h"

namespace reckon {

inline constexpr size_t kHugePageSize = 2 * kMiB;

// A hint that makes filling a large, newly allocated `buffer` take 512 times fewer page faults.
inline void request_huge_pages(std::span<char> buffer) {
  void* start = buffer.data();
  size_t size = buffer.size();
  if (std::align(kHugePageSize, kHugePageSize, start, size) == nullptr) return;
  ::madvise(start, size - size % kHugePageSize, MADV_HUGEPAGE);
}

}  // namespace reckon
