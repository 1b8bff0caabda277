#include "pg/context/background_pacer.h"

#include <algorithm>

namespace reckon {
namespace {

// By SampleKind. A sample is late if it exceeds the baseline by this, and by the baseline itself.
// Each is about a quarter of the p99 that the SLO allows during a fault; a heartbeat crosses the
// link twice.
constexpr std::array<Duration, 3> kAllowedDelays{25ms, 100ms, 50ms};
// The window halves if more than one sample in this many is late, and otherwise grows.
constexpr uint32_t kSamplesPerLateSample = 10;
constexpr double kWindowGrowthFactor = 1.25;
constexpr Duration kAdjustmentInterval = 100ms;
constexpr int kBaselineStepDivisor = 64;
// How long a client request, or the end of the background work, counts as recent.
constexpr Duration kActivityLifetime = 1s;

}  // namespace

// The steps cancel when one sample in kSamplesPerLateSample is above the estimate.
void BackgroundPacer::Samples::update_baseline(Duration latency) {
  const Duration step = baseline / kBaselineStepDivisor + 1ns;
  if (baseline == 0s) {
    baseline = latency;
  } else {
    baseline += latency > baseline ? (kSamplesPerLateSample - 1) * step : -step;
  }
}

void BackgroundPacer::record_latency(SampleKind kind, Duration latency, MonotonicTime now) {
  if (kind != SampleKind::Heartbeat) traffic_end_time_ = now + kActivityLifetime;
  Samples& samples = samples_[static_cast<size_t>(kind)];
  const bool is_idle = now >= work_end_time_;
  // What the smallest window does not remove has another cause, such as a higher client load.
  if (is_idle || window_ <= kMinWindow) samples.update_baseline(latency);
  if (is_idle) window_ = kInitialWindow;
  if (is_idle || now >= traffic_end_time_ || now - latency < last_decrease_time_) return;

  const Duration allowed_delay =
      std::max(samples.baseline, kAllowedDelays[static_cast<size_t>(kind)]);
  ++samples.count;
  samples.late_count += latency > samples.baseline + allowed_delay;
  if (now >= interval_end_time_) adjust_window(now);
}

void BackgroundPacer::adjust_window(MonotonicTime now) {
  bool is_late = false;
  for (Samples& samples : samples_) {
    is_late |= samples.late_count * kSamplesPerLateSample > samples.count;
    samples.count = samples.late_count = 0;
  }
  if (is_late) last_decrease_time_ = now;
  window_ = std::clamp(window_ * (is_late ? 0.5 : kWindowGrowthFactor), kMinWindow, kMaxWindow);
  interval_end_time_ = now + kAdjustmentInterval;
}

void BackgroundPacer::set_working(bool is_working, MonotonicTime now) {
  work_end_time_ = is_working ? MonotonicTime::max() : now + kActivityLifetime;
}

}  // namespace reckon
