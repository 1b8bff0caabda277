#pragma once

#include <deque>

#include "runtime/scheduler.h"

namespace reckon::paxos {

// Lets a leader wait briefly until every monitor, not only a majority, has an entry on disk.
class FullReplication {
 public:
  FullReplication(Scheduler& scheduler, Duration timeout)
      : scheduler_(scheduler), timeout_(timeout), timer_(scheduler) {}

  // Passes true once every monitor has entry `index`, or false within `timeout`. After a timeout,
  // it passes false at once until the slowest monitor has caught up. `index` never decreases.
  void wait_for_index(uint64_t index, Callback<bool> on_done);
  // Records that every monitor has the entries up to `index` on disk.
  void record_index(uint64_t index);
  void fail_waiters();

 private:
  struct Waiter {
    uint64_t index = 0;
    MonotonicTime deadline;
    Callback<bool> on_done;
  };

  void check_deadline();

  Scheduler& scheduler_;
  const Duration timeout_;
  uint64_t replicated_index_ = 0;
  // The highest index whose wait has failed.
  uint64_t failed_index_ = 0;
  std::deque<Waiter> waiters_;
  Timer timer_;
};

}  // namespace reckon::paxos
