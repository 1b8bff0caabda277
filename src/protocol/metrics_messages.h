#pragma once

#include "runtime/transport.h"

namespace reckon {

// From a monitor to a monitor or storage node. The reply is the numeric address on which its
// metrics endpoint listens.
struct GetMetricsAddressRequest {
  static constexpr MessageType kType{14};
  using Reply = Address;
};

}  // namespace reckon
