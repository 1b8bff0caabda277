#pragma once

#include <optional>

#include "common/units.h"

namespace reckon {

// Decides how many new nodes join a busy cluster in the next epoch. Each such epoch makes every
// node save its map, and the pgs that it moves cannot peer until then. Pure. See
// journal/node-joins.md.
class JoinPacer {
 public:
  // Call this at short intervals while new nodes wait. `latency` is the result of
  // measure_busy_node_latency(). If the result is not 0, a batch is taken to begin at `now`.
  size_t decide_batch_size(size_t node_count, Duration latency, MonotonicTime now);

 private:
  // The latency without joins. Absent before the first call.
  std::optional<Duration> baseline_;
  MonotonicTime last_sample_time_;
  MonotonicTime last_batch_time_;
};

}  // namespace reckon
