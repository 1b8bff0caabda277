#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/monitor_messages.h"

namespace reckon {

// A rack that is down is marked out after this multiple of `out_timeout`.
inline constexpr int kRackOutTimeoutFactor = 3;

// Returns whether the nodes that are up have the hosts and the spare space for the replicas of
// `absent_node`'s rack. `find_usage` returns a node's latest usage, or null. Pure.
bool can_replace_rack(const ClusterMap& map, const NodeInfo& absent_node,
                      absl::FunctionRef<const NodeUsage*(NodeId)> find_usage);

}  // namespace reckon
