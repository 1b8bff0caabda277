#pragma once

#include <absl/functional/function_ref.h>

#include "net/thread_pool.h"

namespace reckon::net {

// Calls `run_item` for each index below `item_count`, on the calling thread and on up to
// `worker_count` of `threads`, and returns when all calls have ended. It does not wait for a worker
// that has not started, so without free cores the caller runs every item. `run_item` must not
// throw.
void run_in_parallel(ThreadPool& threads, size_t worker_count, size_t item_count,
                     absl::FunctionRef<void(size_t)> run_item);

}  // namespace reckon::net
