#pragma once

#include <optional>

#include "common/units.h"

namespace reckon {

// Decides how many upper children of split pgs may move data at a time, from the latency of the
// nodes that serve clients. Each node paces its own copies, but cannot see that all of them
// together saturate a shared disk, link or CPU. Pure. See journal/autoscaling.md.
class SplitWindow {
 public:
  struct Sample {
    size_t node_count = 0;
    // The median over the nodes that have client traffic. Absent if none has.
    std::optional<Duration> latency;
    size_t moving_child_count = 0;
  };

  void record_sample(const Sample& sample, Duration elapsed);
  void record_batch(size_t parent_count);

  // Returns whether clients are delayed, so that no batch may begin.
  bool is_late() const { return is_late_; }
  bool can_begin_batch() const { return !is_late_ && remaining_pause_ == 0s; }
  // Returns nothing while no node has client traffic.
  std::optional<uint32_t> get_limit() const;

 private:
  // The latency without splits. Absent without client traffic.
  std::optional<Duration> baseline_;
  double limit_ = 0;
  size_t last_batch_size_ = 0;
  Duration remaining_pause_{};
  bool is_late_ = false;
};

}  // namespace reckon
