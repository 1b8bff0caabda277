#pragma once

#include <cstdint>

namespace reckon {

struct IndexSize {
  uint64_t disk_bytes = 0;
  // The part of `disk_bytes` that replaces or erases rows until Index::begin_merge() removes those.
  uint64_t unmerged_bytes = 0;
  // What checkpoints will add to `disk_bytes` for the changes so far.
  uint64_t buffered_bytes = 0;
};

// The disk space of the index, which shares the store's capacity with the log.
class IndexSpace {
 public:
  virtual ~IndexSpace() = default;

  virtual IndexSize get_size() const = 0;
  uint64_t get_disk_bytes() const { return get_size().disk_bytes; }
};

}  // namespace reckon
