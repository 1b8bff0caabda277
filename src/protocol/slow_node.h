#pragma once

#include "common/ids.h"
#include "common/units.h"

namespace reckon {

// A node that answers much later than the others, usually because its machine is overloaded.
struct SlowNode {
  static constexpr uint32_t kWholeShare = 128;

  NodeId id;
  // Clients prefer another member for this share of the node's reads, from 1 to kWholeShare.
  uint32_t diverted_share = 0;
  // NodeLatencies::link_delay, which extends the clients' timeouts as it does the servers'.
  std::chrono::milliseconds link_delay{};
};

}  // namespace reckon
