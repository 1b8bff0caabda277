#pragma once

#include <map>
#include <span>

#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon {

// Decides whether the monitors' AccessDenied errors prove that the caller's key is invalid.
//
// A monitor with an empty or old disk denies a valid key until it has recovered, but a majority is
// never in that state at once. Denials at different times therefore prove nothing: each monitor of
// a majority must have denied the key both before and after one instant. Not thread-safe.
class KeyDenialTracker {
 public:
  explicit KeyDenialTracker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Takes the result of every call to a monitor, when the call completes.
  template <typename Reply>
  void record_result(const Address& monitor, MonotonicTime send_time, const Result<Reply>& result) {
    if (result) {
      denial_periods_.clear();
    } else if (result.error().code == ErrorCode::AccessDenied) {
      record_denial(monitor, send_time);
    } else {
      denial_periods_.erase(monitor);
    }
  }

  bool is_denied_by_majority(std::span<const Address> monitors) const;

 private:
  // From the arrival of a monitor's first denial to the send time of the last request that it
  // denied. Empty until the denial has been repeated.
  struct DenialPeriod {
    MonotonicTime start_time;
    MonotonicTime end_time = MonotonicTime::min();
  };

  void record_denial(const Address& monitor, MonotonicTime send_time);

  const Scheduler& scheduler_;
  std::map<Address, DenialPeriod> denial_periods_;
};

}  // namespace reckon
