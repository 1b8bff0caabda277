#pragma once

#include "runtime/scheduler.h"
#include "runtime/space_wait.h"
#include "store/space_policy.h"
#include "store/store.h"

namespace reckon {

// Counts the writes of WriteClass::CopiedVersions.
class ReserveBudget {
 public:
  ReserveBudget(Scheduler& scheduler, const Store& store) : store_(store), timer_(scheduler) {}

  bool is_exhausted() {
    const StoreUsage usage = store_.get_usage();
    if (!usage.is_full) spent_bytes_ = 0;
    return !is_write_admitted(usage, WriteClass::CopiedVersions, spent_bytes_);
  }

  // Counts a new version of `key` with `data_bytes` of data and metadata.
  void charge_version(std::string_view key, uint64_t data_bytes) {
    spent_bytes_ += estimate_version_bytes(key, data_bytes);
    if (!timer_.is_running()) poll_for_space();
  }

 private:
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
