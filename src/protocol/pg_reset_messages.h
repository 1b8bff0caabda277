#pragma once

#include <set>

#include "protocol/admin_change.h"

namespace reckon {

// Reopens pgs whose every holder is lost, without their objects. Feature level 5. Fails with
// Unsafe, and changes nothing, if a holder of one of them may return.
struct ResetPgsRequest {
  static constexpr MessageType kType{461};
  using Reply = Epoch;

  std::set<PgId> pgs;
  ChangeOrigin origin;
};

}  // namespace reckon
