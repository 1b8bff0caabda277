#include "pg/context/recovery_throttle.h"

namespace reckon {
namespace {

constexpr Duration kMaxRepairPause = 500ms;
// With steps of 1 MiB, encoding then still keeps up with a few MB/s of new objects on each node.
constexpr Duration kMaxOptionalPause = 250ms;
// A small window has many small pages, which fill a link with shorter queues than a few large ones.
constexpr double kPagesPerUnit = 4;
constexpr double kStepSizeWeight = 0.25;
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
      is_repair_(copy_count != kLowestPriority),
      remaining_bytes_(remaining_bytes),
      position_(throttle.queue_.emplace(copy_count, grant_)) {
  throttle_.remaining_bytes_ += remaining_bytes_;
  throttle_.repair_permit_count_ += is_repair_;
  throttle_.update_work_kind();
  throttle_.schedule_grants();
}

RecoveryThrottle::Permit::~Permit() {
  throttle_.remaining_bytes_ -= remaining_bytes_;
  throttle_.repair_permit_count_ -= is_repair_;
  if (grant_.is_ready()) {
    --throttle_.granted_count_;
    throttle_.last_release_time_ = throttle_.scheduler_.get_time();
  } else {
    throttle_.queue_.erase(position_);
  }
  throttle_.update_work_kind();
  throttle_.schedule_grants();
}

RecoveryThrottle::RecoveryThrottle(Scheduler& scheduler, const PgOptions& options)
    : scheduler_(scheduler), options_(options), grant_timer_(scheduler) {}

size_t RecoveryThrottle::get_permit_limit() const {
  const double window = pacer_.get_window(scheduler_.get_time());
  const double limit = window >= BackgroundPacer::kMaxWindow
                           ? permit_limit_
                           : kPagesPerUnit * std::min(permit_limit_, window);
  return std::min(options_.recovery_concurrency, static_cast<size_t>(limit));
}

size_t RecoveryThrottle::get_max_page_bytes() const {
  const double window = pacer_.get_window(scheduler_.get_time());
  if (window >= BackgroundPacer::kMaxWindow) return SIZE_MAX;
  const size_t page_count = std::min(granted_count_ + queue_.size(), get_permit_limit());
  return options_.busy_copy_page_bytes *
         std::max(1.0, kPagesPerUnit * window / static_cast<double>(page_count));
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

  pacer_.record_step(page_bytes, duration, now);
  double& step_bytes = repair_permit_count_ > 0 ? repair_step_bytes_ : optional_step_bytes_;
  step_bytes += kStepSizeWeight * (static_cast<double>(page_bytes) - step_bytes);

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

void RecoveryThrottle::update_work_kind() {
  using enum BackgroundPacer::WorkKind;
  const bool has_work = granted_count_ > 0 || !queue_.empty();
  pacer_.set_work(repair_permit_count_ > 0 ? Repair : (has_work ? Optional : None),
                  scheduler_.get_time());
}

double RecoveryThrottle::count_steps_in_window() const {
  const double window = pacer_.get_window(scheduler_.get_time());
  if (window >= BackgroundPacer::kMaxWindow) return window;
  const bool is_repair = queue_.begin()->first != kLowestPriority;
  const double step_bytes = is_repair ? repair_step_bytes_ : optional_step_bytes_;
  return window / std::max(1 / kPagesPerUnit, step_bytes / BackgroundPacer::kUnitBytes);
}

Duration RecoveryThrottle::get_pause() const {
  const size_t copy_count = queue_.begin()->first;
  const double step_count = count_steps_in_window();
  if (copy_count <= 1 || step_count >= 1) return 0s;
  const Duration pause =
      std::min(std::chrono::duration_cast<Duration>((last_release_time_ - last_grant_time_) *
                                                    (1 / step_count - 1)),
               copy_count == kLowestPriority ? kMaxOptionalPause : kMaxRepairPause);
  return std::max<Duration>(last_release_time_ + pause - scheduler_.get_time(), 0s);
}

bool RecoveryThrottle::can_grant_permit() const {
  return !queue_.empty() && granted_count_ < get_permit_limit() &&
         (granted_count_ == 0 ||
          static_cast<double>(granted_count_) + 0.5 <= count_steps_in_window());
}

// Grants run from a timer, because a permit may be destroyed while its task is being cancelled.
void RecoveryThrottle::schedule_grants() {
  if (!can_grant_permit()) return;
  grant_timer_.start(get_pause(), [this] {
    while (can_grant_permit() && get_pause() == 0s) {
      ++granted_count_;
      last_grant_time_ = scheduler_.get_time();
      queue_.extract(queue_.begin()).mapped().get_callback()();
    }
    schedule_grants();
  });
}

}  // namespace reckon
