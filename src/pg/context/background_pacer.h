#pragma once

#include <array>

#include "runtime/scheduler.h"

namespace reckon {

// Decides how much background work a node may have in flight, from the latency that this work adds
// to client requests and to its own steps. Pure. See journal/repair-pacing.md.
class BackgroundPacer {
 public:
  // A heartbeat shows the queue on the node's link, which follows the reply to a read. A step shows
  // the queues of the other nodes that take part in it.
  enum class SampleKind : uint8_t { Read, Write, Heartbeat, Step };
  // Optional work, such as encoding, restores no redundancy.
  enum class WorkKind : uint8_t { None, Optional, Repair };

  // The window counts these.
  static constexpr size_t kUnitBytes = 64 * kKiB;
  static constexpr double kMinWindow = 1;
  static constexpr double kInitialWindow = 2;
  static constexpr double kMaxWindow = 256;

  // Records an exchange that has succeeded at `now`.
  void record_latency(SampleKind kind, Duration latency, MonotonicTime now);
  void record_step(uint64_t size_bytes, Duration duration, MonotonicTime now);
  // Call it whenever the most urgent work that is running or waiting changes.
  void set_work(WorkKind kind, MonotonicTime now);

  // Returns kMaxWindow if the node has had no recent client request.
  double get_window(MonotonicTime now) const {
    return now < traffic_end_time_ ? window_ : kMaxWindow;
  }

 private:
  struct Samples {
    // A running estimate of the 90th percentile without background work. 0 before the first such
    // sample, as in a node that starts with a repair.
    Duration baseline{};
    // Of the current interval.
    uint32_t count = 0;
    uint32_t late_count = 0;

    void update_baseline(Duration latency);
  };

  Samples& get_samples(SampleKind kind) { return samples_[static_cast<size_t>(kind)]; }
  void adjust_window(MonotonicTime now);

  std::array<Samples, 4> samples_;
  double window_ = kInitialWindow;
  // Of the current or the last work.
  bool is_repair_ = false;
  MonotonicTime traffic_end_time_ = MonotonicTime::min();
  // Until then, background work may delay a request.
  MonotonicTime work_end_time_ = MonotonicTime::min();
  MonotonicTime interval_start_time_;
  // Of the steps that have ended since then.
  uint64_t interval_bytes_ = 0;
};

}  // namespace reckon
