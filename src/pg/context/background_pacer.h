#pragma once

#include <array>

#include "runtime/scheduler.h"

namespace reckon {

// Decides how much background work a node may have in flight, from the latency that this work adds
// to client requests. Pure. See journal/repair-pacing.md.
//
// The window counts the smallest steps of such work. A value below 1 is the share of the time in
// which one step may run.
class BackgroundPacer {
 public:
  // A heartbeat shows the queue on the node's link, which follows the reply to a read.
  enum class SampleKind : uint8_t { Read, Write, Heartbeat };

  static constexpr double kMinWindow = 0.25;
  static constexpr double kInitialWindow = 4;
  static constexpr double kMaxWindow = 256;

  // Records an exchange that has succeeded at `now`.
  void record_latency(SampleKind kind, Duration latency, MonotonicTime now);
  // Call it whenever background work starts, or none remains.
  void set_working(bool is_working, MonotonicTime now);

  // Returns kMaxWindow if the node has had no recent client request.
  double get_window(MonotonicTime now) const {
    return now < traffic_end_time_ ? window_ : kMaxWindow;
  }

 private:
  struct Samples {
    // A running estimate of the 90th percentile without background work. 0 before the first sample.
    Duration baseline{};
    // Of the current interval.
    uint32_t count = 0;
    uint32_t late_count = 0;

    void update_baseline(Duration latency);
  };

  void adjust_window(MonotonicTime now);

  std::array<Samples, 3> samples_;
  double window_ = kInitialWindow;
  MonotonicTime traffic_end_time_ = MonotonicTime::min();
  // Until then, background work may delay a request.
  MonotonicTime work_end_time_ = MonotonicTime::min();
  MonotonicTime interval_end_time_ = MonotonicTime::min();
  MonotonicTime last_decrease_time_ = MonotonicTime::min();
};

}  // namespace reckon
