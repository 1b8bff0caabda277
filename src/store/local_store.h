#pragma once

#include "store/log/segment_log.h"
#include "store/store_state.h"

namespace reckon {

// Returns the Store over the recovered `state`, whose log continues at `log_end`.
std::unique_ptr<Store> create_local_store(Scheduler& scheduler, std::unique_ptr<StoreState> state,
                                          const LogEnd& log_end);

}  // namespace reckon
