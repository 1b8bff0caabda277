#pragma once

#include "runtime/scheduler.h"
#include "runtime/space_wait.h"
#include "store/store.h"

namespace reckon {

// Returns whether `info` can replace a version and leave a full store the 1/16 of its size that
// compaction needs.
inline bool has_room_for_replacement(const Store& store, const ObjectInfo& info) {
  const StoreUsage usage = store.get_usage();
  const uint64_t required_bytes = usage.used_bytes / 16 + get_max_data_size(info);
  return !usage.is_full || usage.capacity_bytes - usage.used_bytes >= required_bytes;
}

// Limits what copies add to a full store, so that half of its reserve remains for deletes and
// compaction.
class ReserveBudget {
 public:
  ReserveBudget(Scheduler& scheduler, const Store& store) : store_(store), timer_(scheduler) {}

  bool is_exhausted() {
    const StoreUsage usage = store_.get_usage();
    if (!usage.is_full) spent_bytes_ = 0;
    return spent_bytes_ > usage.capacity_bytes - usage.used_bytes;
  }

  // Counts a new version of `key` with `data_bytes` of data and metadata.
  void charge_version(std::string_view key, uint64_t data_bytes) {
    spent_bytes_ += kVersionOverheadBytes + kKeyCopyCount * key.size() + data_bytes;
    if (!timer_.is_running()) poll_for_space();
  }

 private:
  // A record, its summary, and two index rows that each exist three times during a merge.
  static constexpr uint64_t kVersionOverheadBytes = 512;
  static constexpr uint64_t kKeyCopyCount = 8;

  // A node without missing history never calls is_exhausted(), so that alone could miss the space.
  void poll_for_space() {
    timer_.start(kSpacePollInterval, [this] {
      if (store_.get_usage().is_full) return poll_for_space();
      spent_bytes_ = 0;
    });
  }

  const Store& store_;
  // Since the store became full.
  uint64_t spent_bytes_ = 0;
  Timer timer_;
};

}  // namespace reckon
