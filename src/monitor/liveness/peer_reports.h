#pragma once

#include <set>

#include "map/cluster_map.h"

namespace reckon {

// A failing link. The fault may be at either end.
struct PeerReport {
  NodeId reporter;
  NodeId peer;
};

struct FaultyNode {
  NodeId id;
  // The other ends of the links that are attributed to this node.
  std::set<NodeId> neighbors;
  // `neighbors` are in at least two racks.
  bool is_corroborated = false;
};

// Returns few nodes that together are an end of every reported link, all of which are between nodes
// of `map`. It repeatedly takes the node with the most links, so one that reports many healthy
// peers is itself selected. A tie goes to a node in `distrusted_nodes`, then to the reported end.
std::vector<FaultyNode> select_faulty_nodes(const ClusterMap& map,
                                            std::span<const PeerReport> reports,
                                            const std::set<NodeId>& distrusted_nodes);

}  // namespace reckon
