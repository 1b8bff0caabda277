#include "node/stall_meter.h"

#include <utility>

namespace reckon {
namespace {

constexpr Duration kTrafficLifetime = 5s;
// Below this, the wake-ups for frequent samples would be a large part of the loop's CPU time.
constexpr uint32_t kMinActiveBusyPercent = 3;

}  // namespace

CpuReport StallMeter::build_report(uint64_t traffic_count, bool is_slow) {
  const MonotonicTime now = scheduler_.get_time();
  if (std::exchange(traffic_count_, traffic_count) != traffic_count) {
    traffic_end_time_ = now + kTrafficLifetime;
  }
  const bool has_traffic = now < traffic_end_time_;
  const CpuReport report{.stalled_percent = sampler_.get_stalled_percent(),
                         .busy_percent = sampler_.get_busy_percent(),
                         .has_traffic = has_traffic};
  const bool is_stalled_or_busy =
      report.stalled_percent > 0 || report.busy_percent >= kMinActiveBusyPercent;
  sampler_.set_active(is_slow || (has_traffic && is_stalled_or_busy));
  return report;
}

}  // namespace reckon
