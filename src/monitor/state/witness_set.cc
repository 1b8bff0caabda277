#include "monitor/state/witness_set.h"

#include <algorithm>
#include <optional>

namespace reckon {
namespace {

std::optional<uint32_t> find_min_replica_count(const ClusterMap& map) {
  if (map.get_pools().empty()) return std::nullopt;
  return std::ranges::min_element(map.get_pools(), {}, &PoolInfo::replica_count)->replica_count;
}

}  // namespace

paxos::WitnessSet select_witnesses(const ClusterMap& map) {
  const uint32_t replica_count = find_min_replica_count(map).value_or(kMaxReplicaCount);
  paxos::WitnessSet witnesses{.max_absent_count = replica_count - 1};
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (liveness.is_lost || !(liveness.is_up || liveness.is_in)) continue;
    witnesses.nodes.push_back({node.id, node.store_id, liveness.is_up});
  }
  return witnesses;
}

size_t count_required_witnesses(const ClusterMap& map, size_t min_witness_count) {
  const size_t node_count = std::ranges::count_if(
      map.get_nodes(), [&](const NodeInfo& node) { return !map.get_liveness(node.id).is_lost; });
  // A cold start needs reports from more than half of the nodes that it consults.
  const size_t intersecting_count = node_count - min_witness_count / 2;
  // Like an object, the stamp also survives R - 1 damaged disks.
  const size_t replica_count = find_min_replica_count(map).value_or(0);
  return std::clamp(replica_count, intersecting_count, node_count);
}

bool is_commit_witnessed(const ClusterMap& map, size_t min_witness_count,
                         const std::set<NodeId>& required_reporters,
                         const std::set<NodeId>& witnesses) {
  size_t witness_count = 0;
  size_t reporter_count = 0;
  for (const NodeId id : witnesses) {
    if (map.find_node(id) == nullptr || map.get_liveness(id).is_lost) continue;
    ++witness_count;
    reporter_count += required_reporters.count(id);
  }
  return reporter_count > select_witnesses(map).max_absent_count ||
         witness_count >= count_required_witnesses(map, min_witness_count);
}

}  // namespace reckon
