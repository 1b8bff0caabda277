#pragma once

#include "map/cluster_map.h"

namespace reckon {

// The other nodes of one node's rack that are up and in. While the replicas of a pg are in distinct
// racks, any of them that ranks better keeps the node out of the replica set.
class RackPeers {
 public:
  // Has no peers.
  RackPeers() = default;
  RackPeers(const ClusterMap& map, const StrawNode& node);

  // Returns a peer that precedes the node in the ranking of `pg`. It tries few on average.
  std::optional<NodeId> find_better_peer(PgId pg) const;

 private:
  struct Candidate {
    Candidate() = default;
    explicit Candidate(const StrawNode& node)
        : id(node.id), seed(make_node_seed(node.id)), weight(node.weight) {}

    NodeId id;
    uint32_t seed = 0;
    uint64_t weight = 0;
  };

  Candidate node_;
  std::vector<Candidate> peers_;
};

}  // namespace reckon
