#pragma once

#include "common/ids.h"
#include "common/units.h"

namespace reckon {

// A member that answers much later than the others, because its link is congested.
struct SlowNode {
  static constexpr uint32_t kWholeShare = 128;

  NodeId id;
  // Clients prefer another member for this share of the node's reads, from 1 to kWholeShare.
  uint32_t diverted_share = 0;
  // NodeLatencies::link_delay, which extends the clients' timeouts as it does the servers'.
  std::chrono::milliseconds link_delay{};
};

}  // namespace reckon
