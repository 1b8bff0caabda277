#include "map/balancer.h"

#include <algorithm>
#include <cmath>

#include "common/assertion.h"
#include "map/map_editor.h"
#include "map/placement.h"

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

// Returns the load of each node that is in and has a positive weight; empty without pgs.
std::map<NodeId, double> compute_loads(const ClusterMap& map) {
  if (map.get_nodes().empty()) return {};
  std::vector<uint32_t> replica_counts(map.get_nodes().back().id.value + 1);
  double total_replica_count = 0;
  for (const PoolInfo& pool : map.get_pools()) {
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
  std::map<NodeId, double> loads = compute_loads(*map);
  BalancePlan plan{.max_load_before = get_max_load(loads), .max_load_after = get_max_load(loads)};
  MapPointer trial_map = map;
  for (int round = 0; round < kMaxRoundCount && plan.max_load_after > kTargetMaxLoad; ++round) {
    std::map<NodeId, uint32_t> corrections = adjust_corrections(*trial_map, loads);
    trial_map = apply_corrections(map, corrections);
    loads = compute_loads(*trial_map);
    if (const double max_load = get_max_load(loads); max_load < plan.max_load_after) {
      plan.max_load_after = max_load;
      plan.corrections = std::move(corrections);
    }
  }
  std::erase_if(plan.corrections, [&](const auto& entry) {
    return map->find_node(entry.first)->correction == entry.second;
  });
  return plan;
}

}  // namespace reckon
