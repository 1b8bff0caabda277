#pragma once

#include <absl/functional/function_ref.h>

#include "monitor/liveness/peer_reports.h"

namespace reckon {

// The links that no relay can bridge, by their LinkFault.
struct UnbridgedLinks {
  std::vector<PeerReport> with_isolated_peer;
  std::vector<PeerReport> with_isolated_reporter;
};

// Returns the nodes to mark down so that no link in `links` joins two nodes that are up. Pure.
//
// Two nodes that each have links with a majority of the monitors can relay through a common one. So
// at least one end of each link lacks such a majority, and this selects that end. If that would
// leave too few hosts that satisfy `is_responsive`, the fault is at the monitors, and it selects as
// few nodes as possible instead, or none.
std::set<NodeId> select_isolated_nodes(const ClusterMap& map, const UnbridgedLinks& links,
                                       absl::FunctionRef<bool(NodeId)> is_responsive);

}  // namespace reckon
