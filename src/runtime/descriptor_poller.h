#pragma once

#include <ctime>

#include "runtime/scheduler.h"

namespace reckon {

// A scheduler that also waits on file descriptors. Only production I/O code uses it.
class PollingScheduler : public Scheduler {
 public:
  Duration get_cpu_time() const final {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  // Calls `on_readable` whenever `descriptor` becomes readable. The callback must consume all
  // available input. The caller keeps ownership of `descriptor`.
  virtual void watch_descriptor(int descriptor, Callback<> on_readable) = 0;
  virtual void unwatch_descriptor(int descriptor) = 0;

  // Thread-safe. Runs `callback` on the loop's thread. Callbacks from one thread run in order.
  virtual void post(Callback<> callback) = 0;
};

}  // namespace reckon
