#pragma once

#include "store/store.h"

namespace reckon {

// Returns whether `info` can replace a version and leave a full store the 1/16 of its size that
// compaction needs.
inline bool has_room_for_replacement(const Store& store, const ObjectInfo& info) {
  const StoreUsage usage = store.get_usage();
  const uint64_t required_bytes = usage.used_bytes / 16 + std::min(info.size_bytes, kMaxInlineSize);
  return !usage.is_full || usage.capacity_bytes - usage.used_bytes >= required_bytes;
}

// Limits what copies add to a full store, so that half of its reserve remains for deletes and
// compaction.
class ReserveBudget {
 public:
  explicit ReserveBudget(const Store& store) : store_(store) {}

  bool is_exhausted() {
    const StoreUsage usage = store_.get_usage();
    if (!usage.is_full) spent_bytes_ = 0;
    return spent_bytes_ > usage.capacity_bytes - usage.used_bytes;
  }

  // Counts a new version of `key` with `data_bytes` of data and metadata.
  void charge_version(std::string_view key, uint64_t data_bytes) {
    spent_bytes_ += kVersionOverheadBytes + kKeyCopyCount * key.size() + data_bytes;
  }

 private:
  // A record, its summary, and two index rows that each exist three times during a merge.
  static constexpr uint64_t kVersionOverheadBytes = 512;
  static constexpr uint64_t kKeyCopyCount = 8;

  const Store& store_;
  // Since the store became full.
  uint64_t spent_bytes_ = 0;
};

}  // namespace reckon
