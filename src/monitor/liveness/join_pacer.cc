#include "monitor/liveness/join_pacer.h"

#include <algorithm>
#include <utility>

#include "monitor/liveness/busy_latency.h"

namespace reckon {
namespace {

// The pgs of a batch have peered by then, and the reports show the latency that it has caused.
constexpr Duration kMinJoinPause = 2s;
// An overloaded cluster needs the new nodes most.
constexpr Duration kMaxJoinPause = 10s;
// Of the pgs with three replicas that a batch moves, nine in ten then change only one member. Those
// keep serving reads, and peer in the background.
constexpr size_t kNodesPerJoiningNode = 8;

}  // namespace

size_t JoinPacer::decide_batch_size(size_t node_count, Duration latency, MonotonicTime now) {
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  if (!baseline_ || elapsed > kMaxJoinPause) {
    baseline_ = latency;
  } else {
    const bool is_late = latency > compute_max_latency(*baseline_);
    baseline_ = std::min(raise_baseline(*baseline_, elapsed), latency);
    if (now - last_batch_time_ < (is_late ? kMaxJoinPause : kMinJoinPause)) return 0;
  }
  last_batch_time_ = now;
  return std::max<size_t>(node_count / kNodesPerJoiningNode, 1);
}

}  // namespace reckon
