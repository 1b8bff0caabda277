#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Asks the primary of each pg of `pool` for an object and, if it is frozen, then each other member.
// Fails with Unsafe if there is one, and with
// Unavailable if no further pg answers for `pool_check_timeout` or the pool leaves `pool.phase`.
// Only in PoolPhase::Frozen does success mean that the pool stays empty.
Task<Result<void>> check_pool_empty(const MonitorContext& context, PoolInfo pool);

}  // namespace reckon
