#pragma once

#include "reckon/error.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace reckon {

inline constexpr Duration kSpacePollInterval = 1s;

// Handles the `error` of a write. After NoSpace, completes when the write should be repeated. Any
// other error stops the process.
Task<void> wait_for_space_or_stop(Scheduler& scheduler, Error error);

}  // namespace reckon
