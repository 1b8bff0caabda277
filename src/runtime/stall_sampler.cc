#include "runtime/stall_sampler.h"

#include <algorithm>
#include <cmath>

namespace reckon {
namespace {

constexpr double kSampleWeight = 1.0 / 64;
// Limits the effect of one pause, however long, to 12% of the mean.
constexpr int64_t kMaxSamplesPerStall = 8;

}  // namespace

StallSampler::StallSampler(Scheduler& scheduler) : scheduler_(scheduler), timer_(scheduler) {
  start_timer();
}

uint32_t StallSampler::get_stalled_percent() const {
  return static_cast<uint32_t>(std::lround(100 * stalled_share_));
}

uint32_t StallSampler::get_busy_percent() const {
  return static_cast<uint32_t>(std::lround(100 * busy_share_));
}

void StallSampler::start_timer() {
  const Duration interval = is_active_ ? kActiveInterval : kIdleInterval;
  timer_.start(interval, [this, interval, start_time = scheduler_.get_time(),
                          start_cpu_time = scheduler_.get_cpu_time()] {
    take_samples(interval, start_time, start_cpu_time);
    start_timer();
  });
}

void StallSampler::take_samples(Duration interval, MonotonicTime start_time,
                                Duration start_cpu_time) {
  const Duration elapsed = std::max(scheduler_.get_time() - start_time, interval);
  const Duration cpu_time = scheduler_.get_cpu_time() - start_cpu_time;
  // One long callback explains a lateness up to its own CPU time.
  const Duration stall =
      cpu_time >= elapsed - interval ? 0s : elapsed - std::max(interval, cpu_time);
  // A stall also covers the later samples that were due during it.
  const int64_t stalled_count =
      stall > kMinStallDuration
          ? std::min((stall - kMinStallDuration) / interval + 1, kMaxSamplesPerStall)
          : 0;
  const double weight =
      1 - std::pow(1 - kSampleWeight, static_cast<double>(std::max<int64_t>(stalled_count, 1)));
  stalled_share_ += weight * ((stalled_count > 0 ? 1 : 0) - stalled_share_);
  busy_share_ += weight * (std::chrono::duration<double>(cpu_time) / elapsed - busy_share_);
}

}  // namespace reckon
