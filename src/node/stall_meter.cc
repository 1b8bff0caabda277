#include "node/stall_meter.h"

#include <utility>

namespace reckon {
namespace {

constexpr Duration kTrafficLifetime = 5s;

}  // namespace

CpuReport StallMeter::build_report(uint64_t traffic_count, bool is_slow) {
  const MonotonicTime now = scheduler_.get_time();
  if (std::exchange(traffic_count_, traffic_count) != traffic_count) {
    traffic_end_time_ = now + kTrafficLifetime;
  }
  const bool has_traffic = now < traffic_end_time_;
  sampler_.set_active(has_traffic || is_slow);
  return {.stalled_percent = sampler_.get_stalled_percent(),
          .busy_percent = sampler_.get_busy_percent(),
          .has_traffic = has_traffic};
}

}  // namespace reckon
