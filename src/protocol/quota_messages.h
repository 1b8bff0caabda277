#pragma once

#include <map>

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

// A sum over pg replicas that have their pg's whole history.
struct UsageSample {
  uint64_t replica_count = 0;
  uint64_t size_bytes = 0;
  // Chunks whose collection is delayed. They are not in `size_bytes`.
  uint64_t uncollected_bytes = 0;

  UsageSample& operator+=(const UsageSample& other) {
    replica_count += other.replica_count;
    size_bytes += other.size_bytes;
    uncollected_bytes += other.uncollected_bytes;
    return *this;
  }
};

// From the monitor leader to a storage node, below feature level 4. The reply has only the pools
// with a quota.
struct SampleUsageRequest {
  static constexpr MessageType kType{316};
  using Reply = std::map<PoolId, UsageSample>;
};

struct PgUsage {
  // Of the objects and all other chunks.
  uint64_t size_bytes = 0;
  // See PgContents.
  uint64_t overhead_bytes = 0;
  // Chunks whose collection is delayed. This part of `size_bytes` counts only beyond a limit.
  uint64_t uncollected_bytes = 0;
  // The sample covers only a part of the history, because no holder of the rest has answered.
  bool is_lower_bound = false;
};

// Replaces SampleUsageRequest at feature level 4. A pg is in the reply of its primary or, while
// that lacks a part of the history, in those of the members that have all of it, if there are any.
struct SamplePgUsageRequest {
  static constexpr MessageType kType{730};
  using Reply = std::vector<std::pair<PgId, PgUsage>>;
};

}  // namespace reckon
