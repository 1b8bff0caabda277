#pragma once

#include "common/units.h"

namespace reckon {

// Limits the map polls on one pool of connections while no node answers them promptly. Requests are
// then late because of overload, not a failover, and polls would only add to the load. See
// journal/overload.md.
class PollThrottle {
 public:
  // A reply within this time is prompt. It is also the interval between throttled polls.
  static constexpr Duration kInterval = 100ms;
  // So many consecutive polls are unlikely to have all gone to failed nodes.
  static constexpr uint64_t kMaxSlowPollCount = 16;
  // After an overload, no poll may follow whose prompt reply would reset the count.
  static constexpr Duration kEvidenceLifetime = 1s;

  bool are_all_nodes_slow(MonotonicTime time) const {
    return slow_poll_count_ >= kMaxSlowPollCount && time - first_slow_poll_time_ > kInterval &&
           time - last_poll_time_ < kEvidenceLifetime;
  }

  // Counts a poll, unless it must not be sent.
  bool try_start_poll(MonotonicTime time) {
    if (are_all_nodes_slow(time) && time - last_poll_time_ < kInterval) return false;
    if (slow_poll_count_++ == 0) first_slow_poll_time_ = time;
    last_poll_time_ = time;
    return true;
  }

  // Takes the latency of a reply or of a failure, because a refused connection is not overload.
  void record_result(Duration latency) {
    if (latency <= kInterval) slow_poll_count_ = 0;
  }

 private:
  // Polls since the last prompt result.
  uint64_t slow_poll_count_ = 0;
  MonotonicTime first_slow_poll_time_;
  MonotonicTime last_poll_time_;
};

}  // namespace reckon
