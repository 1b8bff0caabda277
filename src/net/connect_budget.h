#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon::net {

// Bounds the rate of a client's unanswered connection attempts. Thousands of clients that abandon
// and repeat theirs would keep the network so congested that none is answered in time. See
// journal/resumed-connections.md.
class ConnectBudget {
 public:
  // Without any answer, one attempt is allowed in each such interval.
  static constexpr Duration kAttemptInterval = 1s;
  static constexpr int kMaxBurstSize = 6;

  bool has_credit(MonotonicTime time) const {
    return full_time_ <= time + (kMaxBurstSize - 1) * kAttemptInterval;
  }
  void record_attempt(MonotonicTime time) {
    full_time_ = std::max(full_time_, time) + kAttemptInterval;
  }
  // An attempt was accepted or refused. It pays for two, so a large client accelerates.
  void record_answer() { full_time_ -= 2 * kAttemptInterval; }
  // Lets a client that is being served connect regardless of its attempts on dead nodes.
  void record_reply() { full_time_ = std::max(full_time_ - kAttemptInterval / 4, MonotonicTime()); }

 private:
  // When the budget holds kMaxBurstSize attempts again.
  MonotonicTime full_time_;
};

}  // namespace reckon::net
