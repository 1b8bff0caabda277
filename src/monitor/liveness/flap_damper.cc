#include "monitor/liveness/flap_damper.h"

#include "monitor/liveness/failure_detector.h"

namespace reckon {
namespace {

// A slow disk or a broken link may show no symptom while its node is down, and each trial under
// load delays requests, so such a failure weighs more than a crash.
constexpr uint32_t kPartialFailurePenalty = 3;
constexpr uint32_t kFirstHoldDownPenalty = 2;
constexpr uint32_t kMaxPenalty = 16;

}  // namespace

FlapDamper::FlapDamper(const FailureDetectorOptions& options, const NodeRecord& record)
    : options_(options),
      penalty_(record.flap_penalty),
      was_partial_failure_(record.last_down_event &&
                           is_partial_failure(record.last_down_event->reason)) {}

void FlapDamper::record_failure(DownReason reason) {
  was_partial_failure_ = is_partial_failure(reason);
  penalty_ = std::min(kMaxPenalty, penalty_ + 1);
  unmeasured_penalty_ =
      was_partial_failure_ ? std::min(kMaxPenalty - penalty_, kPartialFailurePenalty - 1) : 0;
  penalty_ += unmeasured_penalty_;
  responsive_duration_ = {};
}

void FlapDamper::record_measured_fault() {
  penalty_ -= std::min(penalty_, std::exchange(unmeasured_penalty_, 0));
}

void FlapDamper::record_isolation() {
  record_measured_fault();
  was_partial_failure_ = false;
}

void FlapDamper::advance_time(Duration elapsed, bool is_responsive) {
  responsive_duration_ = is_responsive ? responsive_duration_ + elapsed : Duration{};
  if (responsive_duration_ > 2 * options_.max_hold_down) penalty_ = 0;
}

bool FlapDamper::is_holding_down(bool is_damping_enabled) const {
  // Without any delay the node would be up again before its pgs had served a request.
  if (was_partial_failure_ && responsive_duration_ < 2 * options_.initial_hold_down) return true;
  if (!is_damping_enabled || penalty_ < kFirstHoldDownPenalty) return false;
  const Duration hold_down = options_.initial_hold_down * (1 << (penalty_ - kFirstHoldDownPenalty));
  return responsive_duration_ < std::min(hold_down, options_.max_hold_down);
}

}  // namespace reckon
