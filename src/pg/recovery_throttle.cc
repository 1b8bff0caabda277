#include "pg/recovery_throttle.h"

namespace reckon {
namespace {

constexpr Duration kClientTrafficWindow = 200ms;

}  // namespace

RecoveryThrottle::Permit::Permit(RecoveryThrottle& throttle, size_t copy_count)
    : throttle_(throttle), position_(throttle.queue_.emplace(copy_count, grant_)) {
  throttle_.schedule_grants();
}

RecoveryThrottle::Permit::~Permit() {
  if (grant_.is_ready()) {
    ++throttle_.free_permit_count_;
    throttle_.schedule_grants();
  } else {
    throttle_.queue_.erase(position_);
  }
}

RecoveryThrottle::RecoveryThrottle(Scheduler& scheduler, const PgOptions& options)
    : scheduler_(scheduler),
      free_permit_count_(options.recovery_concurrency),
      grant_timer_(scheduler) {}

bool RecoveryThrottle::has_client_traffic() {
  const MonotonicTime now = scheduler_.get_time();
  if (std::exchange(has_new_client_request_, false)) busy_until_ = now + kClientTrafficWindow;
  return now < busy_until_;
}

// Grants run from a timer, because a permit may be destroyed while its task is being cancelled.
void RecoveryThrottle::schedule_grants() {
  if (queue_.empty() || free_permit_count_ == 0 || grant_timer_.is_running()) return;
  grant_timer_.start(0s, [this] {
    while (!queue_.empty() && free_permit_count_ > 0) {
      --free_permit_count_;
      queue_.extract(queue_.begin()).mapped().get_callback()();
    }
  });
}

}  // namespace reckon
