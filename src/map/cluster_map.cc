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
      up_rack_count_(count_racks(Eligibility::UpAndIn)) {}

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
