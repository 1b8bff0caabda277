#include "map/cluster_map.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "map/find_by_id.h"

namespace reckon {

Topology::Topology(std::vector<NodeInfo> sorted_nodes)
    : nodes(std::move(sorted_nodes)), straw_table(nodes) {}

ClusterMap::ClusterMap(ClusterId cluster_id, MapStamp stamp,
                       std::shared_ptr<const MapSettings> settings,
                       std::shared_ptr<const Topology> topology, LivenessTable liveness)
    : cluster_id_(cluster_id),
      stamp_(stamp),
      settings_(std::move(settings)),
      topology_(std::move(topology)),
      liveness_(std::move(liveness)),
      in_rack_count_(count_racks(Eligibility::In)),
      up_rack_count_(count_racks(Eligibility::UpAndIn)) {
  classify_zones();
}

const PoolInfo* ClusterMap::find_pool(PoolId id) const { return find_by_id(get_pools(), id); }

const PoolInfo* ClusterMap::find_pool(std::string_view name) const {
  const auto pool = std::ranges::find(settings_->pools, name, &PoolInfo::name);
  return pool == settings_->pools.end() ? nullptr : &*pool;
}

const NodeInfo* ClusterMap::find_node(NodeId id) const { return find_by_id(get_nodes(), id); }

uint32_t ClusterMap::count_racks(Eligibility eligibility) const {
  absl::InlinedVector<uint64_t, kMaxReplicaCount> rack_keys;
  for (const StrawNode& node : get_straw_table().get_nodes()) {
    if (absl::c_linear_search(rack_keys, node.rack_key) || !is_eligible(node.id, eligibility)) {
      continue;
    }
    rack_keys.push_back(node.rack_key);
    if (rack_keys.size() == kMaxReplicaCount) break;
  }
  return rack_keys.size();
}

void ClusterMap::classify_zones() {
  const std::span<const std::string> names = get_straw_table().get_zone_names();
  if (names.size() == 1 && names.front().empty()) {
    in_zone_count_ = in_rack_count_ > 0;
    up_zone_count_ = up_rack_count_ > 0;
    return;
  }
  struct ZoneWeights {
    uint64_t in_weight = 0;
    uint64_t up_weight = 0;
  };
  std::vector<ZoneWeights> zones(names.size());
  for (const StrawNode& node : get_straw_table().get_nodes()) {
    ZoneWeights& zone = zones[node.zone_index];
    if (is_eligible(node.id, Eligibility::In)) zone.in_weight += node.weight;
    if (is_eligible(node.id, Eligibility::UpAndIn)) zone.up_weight += node.weight;
  }
  for (uint32_t index = 0; index < zones.size(); ++index) {
    const auto [in_weight, up_weight] = zones[index];
    in_zone_count_ += in_weight > 0;
    up_zone_count_ += up_weight > 0;
    if (3 * up_weight >= in_weight) continue;
    down_zones_.push_back(index);
    if (up_weight > 0) depleted_zones_.push_back(index);
  }
  // A write must span two zones whenever two have a node that is up.
  if (up_zone_count_ - depleted_zones_.size() < 2) depleted_zones_.clear();
}

bool ClusterMap::is_zone_down(std::string_view zone) const {
  return !zone.empty() && absl::c_any_of(down_zones_, [&](uint32_t index) {
    return get_straw_table().get_zone_names()[index] == zone;
  });
}

MapPointer make_empty_map(ClusterId cluster_id) {
  return std::make_shared<const ClusterMap>(
      cluster_id, MapStamp{}, std::make_shared<const MapSettings>(),
      std::make_shared<const Topology>(std::vector<NodeInfo>{}), LivenessTable{});
}

bool has_come_up(const ClusterMap& previous_map, const ClusterMap& map, NodeId id) {
  const NodeLiveness previous = previous_map.get_liveness(id);
  const NodeLiveness current = map.get_liveness(id);
  return current.is_up && !current.is_slow &&
         (!previous.is_up || previous.is_slow || previous.boot_id != current.boot_id);
}

}  // namespace reckon
