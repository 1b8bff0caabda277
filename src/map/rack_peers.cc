#include "map/rack_peers.h"

namespace reckon {

RackPeers::RackPeers(const ClusterMap& map, const StrawNode& node) : node_(node) {
  for (const StrawNode& other : map.get_straw_table().get_nodes()) {
    if (other.rack_key == node.rack_key && other.zone_index == node.zone_index &&
        other.id != node.id && map.is_eligible(other.id, Eligibility::UpAndIn)) {
      peers_.emplace_back(other);
    }
  }
}

std::optional<NodeId> RackPeers::find_better_peer(PgId pg) const {
  if (peers_.empty()) return std::nullopt;
  const auto compute_rank = [pg_seed = make_pg_seed(pg)](const Candidate& node) {
    return std::pair(compute_straw_score(draw_straw_hash(pg_seed, node.seed), node.weight),
                     node.id);
  };
  const auto own_rank = compute_rank(node_);
  for (const Candidate& peer : peers_) {
    if (compute_rank(peer) < own_rank) return peer.id;
  }
  return std::nullopt;
}

}  // namespace reckon
