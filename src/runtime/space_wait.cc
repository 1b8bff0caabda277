#include "runtime/space_wait.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"

namespace reckon {

Task<void> wait_for_space_or_stop(Scheduler& scheduler, Error error) {
  if (error.code == ErrorCode::NoSpace) {
    RECKON_COUNT_EVENT("store_waited_for_space");
    spdlog::warn("{}; retrying until it succeeds", error.message);
  } else {
    scheduler.stop_with_error(std::move(error));
  }
  co_await sleep_for(scheduler, kSpacePollInterval);
}

}  // namespace reckon
