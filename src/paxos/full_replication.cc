#include "paxos/full_replication.h"

#include "common/event_counter.h"

namespace reckon::paxos {

void FullReplication::wait_for_index(uint64_t index, Callback<bool> on_done) {
  if (index <= replicated_index_) return on_done(true);
  if (replicated_index_ < failed_index_) return on_done(false);
  waiters_.push_back({index, scheduler_.get_time() + timeout_, std::move(on_done)});
  if (!timer_.is_running()) check_deadline();
}

void FullReplication::record_index(uint64_t index) {
  replicated_index_ = index;
  while (!waiters_.empty() && waiters_.front().index <= index) {
    Callback<bool> on_done = std::move(waiters_.front().on_done);
    waiters_.pop_front();
    on_done(true);
  }
}

void FullReplication::fail_waiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    failed_index_ = waiter.index;
    waiter.on_done(false);
  }
}

void FullReplication::check_deadline() {
  if (waiters_.empty()) return;
  const Duration remaining = waiters_.front().deadline - scheduler_.get_time();
  if (remaining > 0s) return timer_.start(remaining, [this] { check_deadline(); });
  RECKON_COUNT_EVENT("paxos_full_replication_timed_out");
  fail_waiters();
}

}  // namespace reckon::paxos
