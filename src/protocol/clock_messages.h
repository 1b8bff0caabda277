#pragma once

#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon {

// From a storage node to each monitor, at feature level 5. See pg/context/reference_clock.h.
struct ReadWallClockRequest {
  static constexpr MessageType kType{470};
  using Reply = WallTime;
};

}  // namespace reckon
