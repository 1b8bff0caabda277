#pragma once

#include <set>

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

struct PgUsage {
  // Of the objects and all other chunks.
  uint64_t size_bytes = 0;
  // See PgContents.
  uint64_t overhead_bytes = 0;
  // Chunks whose collection is delayed. This part of `size_bytes` counts only beyond a limit.
  uint64_t uncollected_bytes = 0;
  // The sample covers only a part of the history, because no holder of the rest has answered.
  bool is_lower_bound = false;
  // With `is_lower_bound`: each of those holders was asked and has failed.
  bool lacks_holder = false;
};

// From the monitor leader to a storage node. A pg is in the reply of its primary or, while
// that lacks a part of the history, in those of the members that have all of it, if there are any.
struct SamplePgUsageRequest {
  static constexpr MessageType kType{730};
  using Reply = std::vector<std::pair<PgId, PgUsage>>;

  // Feature level 5. These are sampled as well as the pools with a quota, because they will get
  // one.
  std::set<PoolId> pending_pools;
};

}  // namespace reckon
