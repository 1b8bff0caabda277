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
    --throttle_.granted_count_;
    throttle_.schedule_grants();
  } else {
    throttle_.queue_.erase(position_);
  }
}

RecoveryThrottle::RecoveryThrottle(Scheduler& scheduler, const PgOptions& options)
    : scheduler_(scheduler), options_(options), grant_timer_(scheduler) {}

bool RecoveryThrottle::has_client_traffic() {
  const MonotonicTime now = scheduler_.get_time();
  if (std::exchange(has_new_client_request_, false)) busy_until_ = now + kClientTrafficWindow;
  return now < busy_until_;
}

bool RecoveryThrottle::can_grant_permit() {
  const size_t weight = has_client_traffic() ? options_.busy_copy_page_weight : 1;
  return !queue_.empty() && granted_count_ * weight < options_.recovery_concurrency;
}

// Grants run from a timer, because a permit may be destroyed while its task is being cancelled.
void RecoveryThrottle::schedule_grants() {
  if (!can_grant_permit() || grant_timer_.is_running()) return;
  grant_timer_.start(0s, [this] {
    while (can_grant_permit()) {
      ++granted_count_;
      queue_.extract(queue_.begin()).mapped().get_callback()();
    }
  });
}

}  // namespace reckon
