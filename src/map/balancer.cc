#include "map/balancer.h"

#include <algorithm>
#include <cmath>

#include "common/assertion.h"
#include "map/map_editor.h"
#include "map/placement.h"
#include "map/split_rules.h"

namespace reckon {
namespace {

constexpr int kMaxRoundCount = 60;
// A better balance would not be worth the data that it moves.
constexpr double kTargetMaxLoad = 1.01;
// A node with a load between the two targets keeps its correction, because each adjustment also
// disturbs other nodes.
constexpr double kTargetMinLoad = 0.97;
// Each round divides a correction by load^kStepExponent (journal/balancer.md).
constexpr double kStepExponent = 0.4;

// By zone name.
using ZoneValues = std::map<std::string_view, double>;

// Omits the pools that autoscaling has left small, unless there is no other. Their pgs are nearly
// empty, so a node that has many of them would get too little data.
std::vector<PoolInfo> list_balanced_pools(const ClusterMap& map) {
  std::vector<PoolInfo> pools;
  std::ranges::copy_if(map.get_pools(), std::back_inserter(pools), [](const PoolInfo& pool) {
    return !pool.is_autoscaled || get_pg_count(pool) > kMaxInitialPgCount;
  });
  return pools.empty() ? map.get_settings().pools : pools;
}

// Returns the load of each node that is in and has a positive weight; empty without pgs.
std::map<NodeId, double> compute_loads(const ClusterMap& map) {
  if (map.get_nodes().empty()) return {};
  std::vector<uint32_t> replica_counts(map.get_nodes().back().id.value + 1);
  double total_replica_count = 0;
  for (const PoolInfo& pool : list_balanced_pools(map)) {
    for (const PgId pg : list_pg_ids(pool)) {
      for (const NodeId id : compute_target_set(map, pg)) {
        ++replica_counts[id.value];
        ++total_replica_count;
      }
    }
  }
  if (total_replica_count == 0) return {};

  std::map<NodeId, double> loads;
  double total_weight = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight == 0 || !map.is_eligible(node.id, Eligibility::In)) continue;
    total_weight += node.weight;
    loads[node.id] = replica_counts[node.id.value] / total_replica_count / node.weight;
  }
  for (auto& [id, load] : loads) load *= total_weight;
  return loads;
}

// Returns the mean number of replicas of a pg of `pool` in each zone, by name, if the zones took
// them in proportion to `weights` as far as placement allows.
ZoneValues compute_zone_replica_counts(const PoolInfo& pool, const ZoneValues& weights) {
  constexpr int kIterationCount = 128;
  double min_count = 0;
  double max_count = pool.replica_count;
  if (pool.failure_domain == FailureDomain::Zone) {
    (weights.size() >= pool.replica_count ? max_count : min_count) = 1;
  }
  ZoneValues counts;
  double low = 0;
  // Every weight is at least 1.
  double high = pool.replica_count;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const double scale = (low + high) / 2;
    double sum = 0;
    for (const auto& [zone, weight] : weights) {
      sum += counts[zone] = std::clamp(scale * weight, min_count, max_count);
    }
    (sum > pool.replica_count ? high : low) = scale;
  }
  return counts;
}

// Returns the mean load of each zone that no correction can change: a zone pool puts as much into a
// small zone as into a large one. Empty without such a pool.
ZoneValues compute_zone_loads(const ClusterMap& map) {
  if (std::ranges::count(map.get_pools(), FailureDomain::Zone, &PoolInfo::failure_domain) == 0) {
    return {};
  }
  ZoneValues weights;
  double total_weight = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight == 0 || !map.is_eligible(node.id, Eligibility::In)) continue;
    weights[node.zone] += node.weight;
    total_weight += node.weight;
  }
  ZoneValues loads;
  double total_replica_count = 0;
  for (const PoolInfo& pool : list_balanced_pools(map)) {
    total_replica_count += get_pg_count(pool) * pool.replica_count;
    for (const auto& [zone, count] : compute_zone_replica_counts(pool, weights)) {
      loads[zone] += get_pg_count(pool) * count;
    }
  }
  for (auto& [zone, load] : loads) load *= total_weight / weights[zone] / total_replica_count;
  return loads;
}

std::map<NodeId, double> divide_by_zone_loads(const ClusterMap& map, const ZoneValues& zone_loads,
                                              std::map<NodeId, double> loads) {
  if (zone_loads.empty()) return loads;
  for (auto& [id, load] : loads) load /= zone_loads.find(map.find_node(id)->zone)->second;
  return loads;
}

double get_max_load(const std::map<NodeId, double>& loads) {
  double max_load = 1;
  for (const auto& [id, load] : loads) max_load = std::max(max_load, load);
  return max_load;
}

std::map<NodeId, uint32_t> adjust_corrections(const ClusterMap& map,
                                              const std::map<NodeId, double>& loads) {
  std::map<NodeId, uint32_t> corrections;
  for (const auto& [id, load] : loads) {
    double correction = map.find_node(id)->correction;
    if (load < kTargetMinLoad || load > kTargetMaxLoad) {
      // The lower bound limits the step of a node without pgs.
      correction /= std::pow(std::max(load, 0.5), kStepExponent);
    }
    corrections[id] = std::lround(std::clamp<double>(correction, kMinCorrection, kMaxCorrection));
  }
  return corrections;
}

}  // namespace

double compute_max_load(const ClusterMap& map) { return get_max_load(compute_loads(map)); }

MapPointer apply_corrections(const MapPointer& map, const std::map<NodeId, uint32_t>& corrections) {
  MapEditor editor(map);
  for (const auto& [id, correction] : corrections) {
    NodeInfo node = *map->find_node(id);
    node.correction = correction;
    RECKON_ASSERT(editor.set_node(node));
  }
  return editor.build_map();
}

BalancePlan plan_balance(const MapPointer& map) {
  const ZoneValues zone_loads = compute_zone_loads(*map);
  const std::map<NodeId, double> first_loads = compute_loads(*map);
  const double first_max_load = get_max_load(first_loads);
  BalancePlan plan{.max_load_before = first_max_load, .max_load_after = first_max_load};
  std::map<NodeId, double> relative_loads = divide_by_zone_loads(*map, zone_loads, first_loads);
  double best_max_load = get_max_load(relative_loads);
  MapPointer trial_map = map;
  for (int round = 0; round < kMaxRoundCount && best_max_load > kTargetMaxLoad; ++round) {
    std::map<NodeId, uint32_t> corrections = adjust_corrections(*trial_map, relative_loads);
    trial_map = apply_corrections(map, corrections);
    const std::map<NodeId, double> loads = compute_loads(*trial_map);
    relative_loads = divide_by_zone_loads(*map, zone_loads, loads);
    if (get_max_load(relative_loads) < best_max_load && get_max_load(loads) <= first_max_load) {
      best_max_load = get_max_load(relative_loads);
      plan.max_load_after = get_max_load(loads);
      plan.corrections = std::move(corrections);
    }
  }
  std::erase_if(plan.corrections, [&](const auto& entry) {
    return map->find_node(entry.first)->correction == entry.second;
  });
  return plan;
}

}  // namespace reckon
