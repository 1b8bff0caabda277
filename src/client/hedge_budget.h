#pragma once

#include <cmath>

#include "common/units.h"

namespace reckon {

// Limits duplicate reads to 5% of all reads, plus one a second. Unused credit halves every second,
// so a burst is proportional to the recent request rate.
class HedgeBudget {
 public:
  explicit HedgeBudget(MonotonicTime time) : decay_time_(time) {}

  void record_read(MonotonicTime time) {
    decay_credit(time);
    credit_ += kCreditPerRead;
  }

  bool try_spend_credit(MonotonicTime time) {
    decay_credit(time);
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  static constexpr double kCreditPerRead = 0.05;
  static constexpr double kIdleCredit = 2;

  void decay_credit(MonotonicTime time) {
    if (time - decay_time_ < 1s) return;
    const auto second_count = (time - decay_time_) / 1s;
    credit_ = kIdleCredit + (credit_ - kIdleCredit) * std::exp2(-second_count);
    decay_time_ += second_count * 1s;
  }

  double credit_ = kIdleCredit;
  MonotonicTime decay_time_;
};

}  // namespace reckon
