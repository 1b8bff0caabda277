#include "monitor/state/witness_set.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "map/feature_level.h"
#include "map/pg_layout.h"

namespace reckon {
namespace {

// A pool whose count is changing has the lower one.
auto list_replica_counts(const ClusterMap& map) {
  return map.get_pools() | std::views::transform(get_min_replica_count);
}

std::optional<uint32_t> find_min_replica_count(const ClusterMap& map) {
  if (map.get_pools().empty()) return std::nullopt;
  return std::ranges::min(list_replica_counts(map));
}

bool is_witness(NodeLiveness liveness) {
  return !liveness.is_lost && (liveness.is_up || liveness.is_in);
}

// Assumes that each of `changed_witnesses` is in a recoverable map exactly if it lacks the stamp.
bool covers_half_of_each_map(const ClusterMap& map, const std::set<NodeId>& changed_witnesses,
                             const std::set<NodeId>& witnesses) {
  size_t covered_count = 0;
  size_t uncovered_count = 0;
  for (const NodeId id : changed_witnesses) uncovered_count += !witnesses.contains(id);
  for (const NodeInfo& node : map.get_nodes()) {
    if (changed_witnesses.contains(node.id) || !is_witness(map.get_liveness(node.id))) continue;
    ++(witnesses.contains(node.id) ? covered_count : uncovered_count);
  }
  return covered_count >= uncovered_count;
}

}  // namespace

uint64_t get_witness_host(const ClusterMap& map, const NodeInfo& node) {
  return map.get_feature_level() < kRelease05FeatureLevel ? node.id.value : compute_host_key(node);
}

uint32_t count_required_reporters(const ClusterMap& map) {
  if (map.get_pools().empty()) return kMaxReplicaCount;
  const auto [fewest, most] = std::ranges::minmax(list_replica_counts(map));
  // Under a leader of release 0.3, only its members witness an activation.
  if (map.get_feature_level() < kRelease04FeatureLevel) return fewest;
  // With 3, a pool with two replicas could not write on its last two nodes while a monitor is down.
  return std::clamp(2U, fewest, most);
}

paxos::WitnessSet select_witnesses(const ClusterMap& map) {
  paxos::WitnessSet witnesses{.max_absent_count = count_required_reporters(map) - 1};
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!is_witness(liveness)) continue;
    witnesses.nodes.push_back(
        {node.id, node.store_id, liveness.is_up, get_witness_host(map, node)});
  }
  return witnesses;
}

std::vector<paxos::WitnessSet> select_later_witnesses(MapPointer map,
                                                      std::vector<MapDelta> deltas) {
  std::vector<paxos::WitnessSet> sets;
  for (MapDelta& delta : deltas) {
    // An epoch jump, which changes no witness, may lie between two deltas.
    delta.base = map->get_stamp();
    const Result<MapPointer> next_map = apply_delta(map, delta);
    // No reports satisfy an empty set.
    if (!next_map) return {paxos::WitnessSet{}};
    map = *next_map;
    sets.push_back(select_witnesses(*map));
  }
  return sets;
}

std::set<NodeId> list_changed_witnesses(const ClusterMap& map, const MapDelta& delta) {
  std::set<NodeId> node_ids;
  for (const auto& [id, liveness] : delta.liveness) {
    if (is_witness(liveness) != is_witness(map.get_liveness(id))) node_ids.insert(id);
  }
  if (!delta.retained_nodes) return node_ids;
  for (const NodeInfo& node : map.get_nodes()) {
    if (!delta.retained_nodes->contains(node.id) && is_witness(map.get_liveness(node.id))) {
      node_ids.insert(node.id);
    }
  }
  return node_ids;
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

bool is_commit_witnessed(const ClusterMap& map, const RecoverableMaps& recoverable,
                         const std::set<NodeId>& witnesses) {
  const auto& [min_witness_count, changed_witnesses, required_reporters, former_reporter_count] =
      recoverable;
  size_t witness_count = 0;
  std::set<uint64_t> reporter_hosts;
  for (const NodeId id : witnesses) {
    if (map.find_node(id) == nullptr || map.get_liveness(id).is_lost) continue;
    ++witness_count;
    if (required_reporters.contains(id)) {
      reporter_hosts.insert(get_witness_host(map, *map.find_node(id)));
    }
  }
  const size_t reporter_count = reporter_hosts.size();
  if (reporter_count >= std::max(count_required_reporters(map), former_reporter_count)) return true;
  // The counts alone treat every node that is out as if it could report.
  if (witness_count >= count_required_witnesses(map, min_witness_count)) return true;
  return changed_witnesses && witness_count >= find_min_replica_count(map).value_or(1) &&
         covers_half_of_each_map(map, *changed_witnesses, witnesses);
}

}  // namespace reckon
