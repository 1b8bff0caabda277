#include "monitor/state/expiry_clock.h"

namespace reckon {

void ExpiryClock::follow_state() {
  const auto [run_time, cluster_time] = context_.state.get_cluster_record().clocks;
  cluster_clock_.advance_time(cluster_time);
  if (std::exchange(applied_run_time_, run_time) != run_time && !is_origin_committed_) {
    origin_ = context_.scheduler.get_time() - run_time;
  }
}

void ExpiryClock::stop_leading() {
  tasks_.cancel_all();
  is_origin_committed_ = false;
}

std::optional<ExpiryTime> ExpiryClock::get_time() const {
  if (applied_run_time_ == 0s) return kExpiryClockStart;
  if (!is_origin_committed_) return std::nullopt;
  return convert_run_time(context_.scheduler.get_time() - origin_);
}

Task<void> ExpiryClock::commit_periodically() {
  Scheduler& scheduler = context_.scheduler;
  co_await wait_for_iteration_end(scheduler);
  if (applied_run_time_ == 0s) origin_ = scheduler.get_time();
  while (true) {
    // The other monitors recognize a commit by its new value.
    const Duration run_time = std::max(scheduler.get_time() - origin_, applied_run_time_ + 1ns);
    const ClockValues values{run_time, cluster_clock_.get_time()};
    if (co_await context_.commit_command(values)) is_origin_committed_ = true;
    do {
      co_await sleep_for(scheduler, kCommitInterval);
    } while (is_origin_committed_ && !context_.has_space_for_periodic_commits());
  }
}

}  // namespace reckon
