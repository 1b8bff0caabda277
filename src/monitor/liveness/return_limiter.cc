#include "monitor/liveness/return_limiter.h"

namespace reckon {
namespace {

// A zone stops waiting for its absent nodes once none has arrived for this long.
constexpr Duration kZoneArrivalTimeout = 2s;

}  // namespace

std::set<NodeId> ReturnLimiter::select_nodes(const ClusterMap& map,
                                             const std::set<NodeId>& ready_nodes,
                                             MonotonicTime now) {
  std::erase_if(zone_returns_, [&](const auto& entry) { return !map.is_zone_down(entry.first); });
  std::map<std::string, std::vector<NodeId>> nodes_by_zone;
  for (const NodeId id : ready_nodes) nodes_by_zone[map.find_node(id)->zone].push_back(id);
  std::set<NodeId> selected;
  for (auto& [zone, ids] : nodes_by_zone) {
    if (returns_as_zone(map, zone)) {
      ids = select_zone_nodes(map, zone, ids, now);
    } else {
      std::erase_if(ids, [&](NodeId id) { return !count_return(map.find_node(id)->rack, now); });
    }
    selected.insert(ids.begin(), ids.end());
  }
  return selected;
}

bool ReturnLimiter::admit_node(const ClusterMap& map, const NodeInfo& node, MonotonicTime now) {
  return !returns_as_zone(map, node.zone) && count_return(node.rack, now);
}

// Only the depleted zone of a zone pool moves every pg at once.
bool ReturnLimiter::returns_as_zone(const ClusterMap& map, const std::string& zone) const {
  if (!map.is_zone_down(zone) ||
      std::ranges::count(map.get_pools(), FailureDomain::Zone, &PoolInfo::failure_domain) == 0) {
    return false;
  }
  size_t node_count = 0;
  std::set<std::string_view> up_zones;
  for (const NodeInfo& node : map.get_nodes()) {
    node_count += node.zone == zone;
    if (!map.is_zone_down(node.zone)) up_zones.insert(node.zone);
  }
  return node_count >= options_.mass_failure_node_count && up_zones.size() >= 2;
}

std::vector<NodeId> ReturnLimiter::select_zone_nodes(const ClusterMap& map, const std::string& zone,
                                                     const std::vector<NodeId>& ready_nodes,
                                                     MonotonicTime now) {
  uint64_t in_weight = 0;
  uint64_t up_weight = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.zone != zone || !map.get_liveness(node.id).is_in) continue;
    in_weight += node.weight;
    if (map.get_liveness(node.id).is_up) up_weight += node.weight;
  }
  uint64_t present_weight = up_weight;
  for (const NodeId id : ready_nodes) present_weight += map.find_node(id)->weight;
  ZoneReturn& state = zone_returns_[zone];
  if (present_weight > state.present_weight) {
    state.present_weight = present_weight;
    state.last_arrival_time = now;
  }

  // Each step sees the previous one in `map`.
  if (now < state.next_step_time) return {};
  state.next_step_time = now + options_.return_interval;
  std::vector<NodeId> step;
  std::map<std::string_view, size_t> rack_counts;
  for (const NodeId id : ready_nodes) {
    const NodeInfo& node = *map.find_node(id);
    if (3 * (up_weight + node.weight) >= in_weight ||
        ++rack_counts[node.rack] > options_.max_returning_node_count) {
      continue;
    }
    up_weight += node.weight;
    step.push_back(id);
  }
  const bool has_arrived =
      present_weight >= in_weight || now >= state.last_arrival_time + kZoneArrivalTimeout;
  return step.empty() && has_arrived ? ready_nodes : step;
}

bool ReturnLimiter::count_return(const std::string& rack, MonotonicTime now) {
  if (now >= interval_end_time_) {
    interval_end_time_ = now + options_.return_interval;
    node_counts_.clear();
  }
  return ++node_counts_[rack] <= options_.max_returning_node_count;
}

}  // namespace reckon
