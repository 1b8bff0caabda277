#include "monitor/state/slow_node_limits.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "map/pg_layout.h"

namespace reckon {
namespace {

constexpr double kMinCapacityShare = 0.5;

// Returns the weights of the domains with a node that is up, in and not `excluded`, highest first.
std::vector<uint64_t> sum_domain_weights(const ClusterMap& map, uint64_t StrawNode::* domain_key,
                                         const SlowReasons& excluded) {
  absl::flat_hash_map<uint64_t, uint64_t> weights_by_domain;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (liveness.is_up && liveness.is_in && !excluded.contains(node.id)) {
      weights_by_domain[node.*domain_key] += node.weight;
    }
  }
  std::vector<uint64_t> weights;
  weights.reserve(weights_by_domain.size());
  for (const auto& [key, weight] : weights_by_domain) weights.push_back(weight);
  std::ranges::sort(weights, std::greater());
  return weights;
}

// Returns the rate of writes, in units of weight, with one copy in each of `copy_count` domains.
// The n heaviest domains take at most n copies of each write, and the others must take the rest.
double compute_write_capacity(const std::vector<uint64_t>& weights, size_t copy_count) {
  if (weights.size() < copy_count) return 0;
  uint64_t remaining_weight = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  auto capacity = static_cast<double>(remaining_weight);
  for (size_t index = 0; index < copy_count; ++index) {
    capacity = std::min(capacity, static_cast<double>(remaining_weight) / (copy_count - index));
    remaining_weight -= weights[index];
  }
  return capacity;
}

// Returns the lowest share of its write capacity that a pool keeps without `nodes`, if its replicas
// are in different domains of `level`. The result is 0 if a pg would span fewer domains.
double compute_capacity_share(const ClusterMap& map, FailureDomain level,
                              const SlowReasons& nodes) {
  const auto domain_key =
      level == FailureDomain::Host ? &StrawNode::host_key : &StrawNode::rack_key;
  const std::vector<uint64_t> all_weights = sum_domain_weights(map, domain_key, {});
  const std::vector<uint64_t> remaining_weights = sum_domain_weights(map, domain_key, nodes);
  std::set<size_t> copy_counts;
  for (const PoolInfo& pool : map.get_pools()) {
    if (level == FailureDomain::Host || pool.failure_domain != FailureDomain::Host) {
      copy_counts.insert(std::min<size_t>(get_max_replica_count(pool), all_weights.size()));
    }
  }
  copy_counts.erase(0);
  double share = 1;
  for (const size_t count : copy_counts) {
    share = std::min(share, compute_write_capacity(remaining_weights, count) /
                                compute_write_capacity(all_weights, count));
  }
  return share;
}

// With less than a third, placement would take the zone for down, and skip it.
bool keeps_half_of_each_zone(const ClusterMap& map, const SlowReasons& nodes) {
  std::map<uint32_t, int64_t> surplus_by_zone;
  std::set<uint32_t> affected_zones;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    if (!liveness.is_in) continue;
    const bool is_avoided = nodes.contains(node.id);
    if (is_avoided) affected_zones.insert(node.zone_index);
    const auto weight = static_cast<int64_t>(node.weight);
    surplus_by_zone[node.zone_index] += liveness.is_up && !is_avoided ? weight : -weight;
  }
  return surplus_by_zone.size() < 2 ||
         std::ranges::all_of(
             affected_zones, [&](uint32_t zone) { return surplus_by_zone[zone] >= 0; });
}

}  // namespace

bool can_avoid_nodes(const ClusterMap& map, const SlowReasons& nodes) {
  if (!keeps_half_of_each_zone(map, nodes)) return false;
  const double host_share = compute_capacity_share(map, FailureDomain::Host, nodes);
  if (std::ranges::count(std::views::values(nodes), SlowReason::CpuStalls) == 0) {
    return host_share > 0;
  }
  return host_share >= kMinCapacityShare &&
         compute_capacity_share(map, FailureDomain::Rack, nodes) >= kMinCapacityShare;
}

std::vector<NodeId> select_required_nodes(const ClusterMap& map, const SlowReasons& nodes) {
  if (can_avoid_nodes(map, nodes)) return {};
  std::vector<NodeId> required_ids;
  SlowReasons avoided_nodes;
  for (const SlowReason next_reason : {SlowReason::PeerReports, SlowReason::CpuStalls}) {
    for (const auto& [id, reason] : nodes) {
      if (reason != next_reason) continue;
      avoided_nodes.emplace(id, reason);
      if (can_avoid_nodes(map, avoided_nodes)) continue;
      avoided_nodes.erase(id);
      required_ids.push_back(id);
    }
  }
  return required_ids;
}

}  // namespace reckon
