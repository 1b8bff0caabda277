#pragma once

#include "protocol/admin_change.h"

namespace reckon {

// From an admin key to the leader: adds monitor `id`, which already runs at `address`, or removes
// it if `address` is absent. Each call advances the change, so the sender repeats it after:
//   Unavailable      the change is not in effect
//   OutcomeUnknown   it may be, but is not yet complete
struct ChangeMonitorsRequest {
  static constexpr MessageType kType{443};
  using Reply = Epoch;

  MonitorId id;
  std::optional<Address> address;
  ChangeOrigin origin;
  // Makes Unavailable the final result of `origin`, so that no delayed copy executes the change.
  bool is_last_attempt = false;

  bool is_valid() const {
    return !address || (!address->empty() && address->size() <= kMaxLabelSize);
  }
};

}  // namespace reckon
