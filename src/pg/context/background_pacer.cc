#include "pg/context/background_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace reckon {
namespace {

struct PacingPolicy {
  // By SampleKind. A sample is late if it exceeds the baseline by this, and by the baseline times
  // `allowed_baseline_share`.
  std::array<Duration, 4> allowed_delays;
  double allowed_baseline_share = 0;
  // The logarithm of the window's growth in an interval without a late sample.
  double gain = 0;
  // The window is steady if the shares of late samples of all kinds add up to this. It falls in
  // proportion to the excess, so that the result does not depend on the rate of requests.
  double steady_late_share = 0;
  // After an interval with requests and without a late sample, the window is at least what its
  // steps transferred in this time. A queue of that size lasts no longer, whatever limits their
  // rate.
  Duration safe_queue_delay{};
};

// The delays of reads and writes are about a quarter of the p99 that the SLO allows during a fault.
constexpr PacingPolicy kRepairPolicy{.allowed_delays = {25ms, 100ms, 50ms, 100ms},
                                     .allowed_baseline_share = 1,
                                     .gain = 0.1,
                                     .steady_late_share = 0.25,
                                     .safe_queue_delay = 25ms};
// The window doubles in about 5 s.
constexpr PacingPolicy kOptionalPolicy{.allowed_delays = {10ms, 25ms, 25ms, 25ms},
                                       .allowed_baseline_share = 0.5,
                                       .gain = 0.015,
                                       .steady_late_share = 0.15};
constexpr double kMaxDecreaseFactor = 0.7;
constexpr Duration kAdjustmentInterval = 100ms;

// The baseline rises by this many steps after a sample above it, and otherwise falls by one.
constexpr int kBaselineRiseStepCount = 9;
constexpr int kBaselineStepDivisor = 64;
// Longer than the gaps between the requests of a node that has only a few a second.
constexpr Duration kTrafficLifetime = 3s;
// How long the queues of background work may outlast it.
constexpr Duration kWorkLifetime = 1s;

}  // namespace

void BackgroundPacer::Samples::update_baseline(Duration latency) {
  const Duration step = baseline / kBaselineStepDivisor + 1ns;
  if (baseline == 0s) {
    baseline = latency;
  } else {
    baseline += latency > baseline ? kBaselineRiseStepCount * step : -step;
  }
}

void BackgroundPacer::record_latency(SampleKind kind, Duration latency, MonotonicTime now) {
  if (kind == SampleKind::Read || kind == SampleKind::Write) {
    traffic_end_time_ = now + kTrafficLifetime;
  }
  Samples& samples = get_samples(kind);
  const bool is_idle = now >= work_end_time_;
  if (is_idle) window_ = kInitialWindow;
  // What the smallest window does not remove has another cause, such as a higher client load. Steps
  // have no latency without work.
  const double max_baseline_window = kind == SampleKind::Step ? 2 * kInitialWindow : kMinWindow;
  if (is_idle || get_window(now) <= max_baseline_window) samples.update_baseline(latency);
  if (is_idle || now >= traffic_end_time_) return;

  const PacingPolicy& policy = is_repair_ ? kRepairPolicy : kOptionalPolicy;
  const Duration delay = latency - samples.baseline;
  ++samples.count;
  samples.late_count += delay > policy.allowed_delays[static_cast<size_t>(kind)] &&
                        delay > samples.baseline * policy.allowed_baseline_share;
  if (now >= interval_start_time_ + kAdjustmentInterval) adjust_window(now);
}

void BackgroundPacer::record_step(uint64_t size_bytes, Duration duration, MonotonicTime now) {
  interval_bytes_ += size_bytes;
  // Up to 1 MiB, round trips and writes determine the duration of a step more than its size does.
  const auto mebibyte_count = static_cast<int64_t>((size_bytes + kMiB / 2) / kMiB);
  record_latency(SampleKind::Step, duration / std::max<int64_t>(mebibyte_count, 1), now);
}

void BackgroundPacer::adjust_window(MonotonicTime now) {
  const bool has_requests =
      get_samples(SampleKind::Read).count > 0 || get_samples(SampleKind::Write).count > 0;
  double late_share = 0;
  for (Samples& samples : samples_) {
    if (samples.count > 0) late_share += static_cast<double>(samples.late_count) / samples.count;
    samples.count = samples.late_count = 0;
  }
  const PacingPolicy& policy = is_repair_ ? kRepairPolicy : kOptionalPolicy;
  const double factor = std::exp(policy.gain * (1 - late_share / policy.steady_late_share));
  window_ *= std::max(factor, kMaxDecreaseFactor);
  const double unit_count = static_cast<double>(std::exchange(interval_bytes_, 0)) / kUnitBytes;
  const Duration interval = now - std::exchange(interval_start_time_, now);
  if (has_requests && late_share == 0) {
    window_ = std::max(window_, unit_count * (1.0 * policy.safe_queue_delay / interval));
  }
  window_ = std::clamp(window_, kMinWindow, kMaxWindow);
}

void BackgroundPacer::set_work(WorkKind kind, MonotonicTime now) {
  work_end_time_ = kind == WorkKind::None ? now + kWorkLifetime : MonotonicTime::max();
  if (kind != WorkKind::None) is_repair_ = kind == WorkKind::Repair;
}

}  // namespace reckon
