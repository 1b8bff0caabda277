#pragma once

#include <algorithm>

#include "common/units.h"

namespace reckon {

// Limits the hedges, retries and polls of one sender together.
class RetryBudget {
 public:
  // A prompt reply shows spare capacity, and pays for one extra send. Others pay for 5% of one.
  // A burst is bounded by `in_flight_count`, since each request in flight may need an extra send.
  void record_reply(bool is_prompt, uint64_t in_flight_count) {
    credit_ = std::min(credit_ + (is_prompt ? 1 : kCreditPerSlowReply),
                       kMaxIdleCredit + static_cast<double>(in_flight_count));
  }

  bool has_credit() const { return credit_ >= 1; }

  // Without credit, permits one send in each `probe_interval`, so that a sender whose peers have
  // all failed can find others.
  bool try_spend_credit(MonotonicTime time, Duration probe_interval) {
    if (!has_credit() && time < last_spend_time_ + probe_interval) return false;
    credit_ = std::max(credit_ - 1, 0.0);
    last_spend_time_ = time;
    return true;
  }

 private:
  static constexpr double kCreditPerSlowReply = 0.05;
  static constexpr double kMaxIdleCredit = 8;

  double credit_ = kMaxIdleCredit / 2;
  MonotonicTime last_spend_time_ = MonotonicTime::min();
};

}  // namespace reckon
