#include "pg/context/recovery_throttle.h"

namespace reckon {
namespace {

constexpr Duration kMaxPause = 500ms;
// The reported rate covers between half of this and all of it.
constexpr Duration kRatePeriod = 20s;
// A page after a longer gap starts a new measurement of the rate.
constexpr Duration kMaxPageGap = 2s;
// How long a page may wait for the others.
constexpr Duration kPageQueueDelay = 500ms;

}  // namespace

RecoveryThrottle::Permit::Permit(RecoveryThrottle& throttle, size_t copy_count,
                                 uint64_t remaining_bytes)
    : throttle_(throttle),
      remaining_bytes_(remaining_bytes),
      position_(throttle.queue_.emplace(copy_count, grant_)) {
  throttle_.remaining_bytes_ += remaining_bytes_;
  throttle_.pacer_.set_working(true, throttle_.scheduler_.get_time());
  throttle_.schedule_grants();
}

RecoveryThrottle::Permit::~Permit() {
  throttle_.remaining_bytes_ -= remaining_bytes_;
  if (grant_.is_ready()) {
    throttle_.release_permit();
  } else {
    throttle_.queue_.erase(position_);
  }
  if (throttle_.granted_count_ == 0 && throttle_.queue_.empty()) {
    throttle_.pacer_.set_working(false, throttle_.scheduler_.get_time());
  }
}

RecoveryThrottle::RecoveryThrottle(Scheduler& scheduler, const PgOptions& options)
    : scheduler_(scheduler), options_(options), grant_timer_(scheduler) {}

size_t RecoveryThrottle::get_permit_limit() const {
  const double window = std::max(1.0, pacer_.get_window(scheduler_.get_time()));
  return std::min(options_.recovery_concurrency,
                  static_cast<size_t>(std::min(permit_limit_, window)));
}

size_t RecoveryThrottle::get_max_page_bytes() const {
  const double window = pacer_.get_window(scheduler_.get_time());
  if (window >= BackgroundPacer::kMaxWindow) return SIZE_MAX;
  const size_t page_count = std::min(granted_count_ + queue_.size(), get_permit_limit());
  return options_.busy_copy_page_bytes * std::max(1.0, window / static_cast<double>(page_count));
}

void RecoveryThrottle::record_page(uint64_t page_bytes, size_t page_count, Duration duration) {
  const MonotonicTime now = scheduler_.get_time();
  if (std::exchange(last_page_time_, now) < now - duration - kMaxPageGap) {
    rate_start_time_ = now - duration;
    recent_bytes_ = 0;
  } else if (now - rate_start_time_ > kRatePeriod) {
    rate_start_time_ += (now - rate_start_time_) / 2;
    recent_bytes_ /= 2;
  }
  recent_bytes_ += page_bytes;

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

RecoveryProgress RecoveryThrottle::get_progress() const {
  if (remaining_bytes_ == 0) return {};
  const Duration duration = std::max<Duration>(scheduler_.get_time() - rate_start_time_, 1ms);
  return {remaining_bytes_, static_cast<uint64_t>(recent_bytes_ * (1.0s / duration))};
}

void RecoveryThrottle::release_permit() {
  const MonotonicTime now = scheduler_.get_time();
  if (const double window = pacer_.get_window(now); --granted_count_ == 0 && window < 1) {
    const auto pause = (now - last_grant_time_) * (1 / window - 1);
    pause_end_time_ = now + std::min(std::chrono::duration_cast<Duration>(pause), kMaxPause);
  }
  schedule_grants();
}

bool RecoveryThrottle::can_grant_permit() const {
  return !queue_.empty() && granted_count_ < get_permit_limit();
}

// Grants run from a timer, because a permit may be destroyed while its task is being cancelled.
void RecoveryThrottle::schedule_grants() {
  if (!can_grant_permit()) return;
  const auto get_pause = [this]() -> Duration {
    const MonotonicTime now = scheduler_.get_time();
    return queue_.begin()->first <= 1 ? 0s : std::max(pause_end_time_, now) - now;
  };
  grant_timer_.start(get_pause(), [this, get_pause] {
    while (can_grant_permit() && get_pause() == 0s) {
      ++granted_count_;
      last_grant_time_ = scheduler_.get_time();
      queue_.extract(queue_.begin()).mapped().get_callback()();
    }
    schedule_grants();
  });
}

}  // namespace reckon
