#include "pg/context/recovery_throttle.h"

namespace reckon {
namespace {

constexpr Duration kClientTrafficWindow = 200ms;
// How long a page may wait for the others.
constexpr Duration kPageQueueDelay = 500ms;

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

void RecoveryThrottle::record_page(uint64_t page_bytes, size_t page_count, Duration duration) {
  min_page_duration_ = std::min(min_page_duration_, duration);
  // The count at which a page takes the target time, if the link's rate limits them.
  const double target_count = static_cast<double>(std::max(page_count, granted_count_)) *
                              (kPageQueueDelay + 2 * min_page_duration_) /
                              std::max<Duration>(duration, 1ns);
  // A small page says little about that rate.
  const double increase =
      std::min(1.0, static_cast<double>(page_bytes) / options_.idle_copy_page_bytes);
  permit_limit_ =
      std::max(kMinPermitCount, std::min({permit_limit_ + increase, target_count,
                                          static_cast<double>(options_.recovery_concurrency)}));
  schedule_grants();
}

bool RecoveryThrottle::can_grant_permit() {
  const size_t weight = has_client_traffic() ? options_.busy_copy_page_weight : 1;
  return !queue_.empty() && granted_count_ < get_permit_limit() &&
         granted_count_ * weight < options_.recovery_concurrency;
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
