#pragma once

#include <memory>
#include <span>

#include "map/liveness_table.h"
#include "map/map_types.h"
#include "map/straw_table.h"
#include "reckon/bytes.h"

namespace reckon {

// Brings a participant's map forward: deltas or a full map, encoded. Empty means no change.
struct MapUpdate {
  static constexpr bool kHasFixedLayout = true;
  Bytes encoded;
};

// The nodes of a map. Epochs that change no NodeInfo share one.
struct Topology {
  // `sorted_nodes` is sorted by id.
  explicit Topology(std::vector<NodeInfo> sorted_nodes);

  std::vector<NodeInfo> nodes;
  StrawTable straw_table;
};

// Selects the nodes that placement may use. UpAndIn excludes the nodes that are slow.
enum class Eligibility : uint8_t { In, UpAndIn };

// Values of StrawNode::zone_index.
using ZoneIndexes = absl::InlinedVector<uint32_t, 4>;

// One epoch of the cluster map. Immutable, and safe to share between threads.
class ClusterMap {
 public:
  // Use apply_delta() instead, which validates the parts.
  ClusterMap(ClusterId cluster_id, MapStamp stamp, std::shared_ptr<const MapSettings> settings,
             std::shared_ptr<const Topology> topology, LivenessTable liveness);

  ClusterId get_cluster_id() const { return cluster_id_; }
  Epoch get_epoch() const { return stamp_.epoch; }
  MapStamp get_stamp() const { return stamp_; }
  uint32_t get_feature_level() const { return settings_->feature_level; }
  const MapSettings& get_settings() const { return *settings_; }

  std::span<const MonitorInfo> get_monitors() const { return settings_->monitors; }
  std::span<const PoolInfo> get_pools() const { return settings_->pools; }
  // Sorted by id.
  std::span<const NodeInfo> get_nodes() const { return topology_->nodes; }

  // These return null for an unknown pool or node.
  const PoolInfo* find_pool(PoolId id) const;
  const PoolInfo* find_pool(std::string_view name) const;
  const NodeInfo* find_node(NodeId id) const;

  // An unknown node is down and out.
  NodeLiveness get_liveness(NodeId id) const { return liveness_.get_liveness(id); }

  bool is_eligible(NodeId id, Eligibility eligibility) const {
    const NodeLiveness liveness = get_liveness(id);
    return liveness.is_in &&
           ((liveness.is_up && !liveness.is_slow) || eligibility == Eligibility::In);
  }

  // Returns the number of racks with an eligible node of positive weight, up to kMaxReplicaCount.
  uint32_t get_rack_count(Eligibility eligibility) const {
    return eligibility == Eligibility::In ? in_rack_count_ : up_rack_count_;
  }

  // Returns the number of zones with an eligible node of positive weight.
  uint32_t get_zone_count(Eligibility eligibility) const {
    return eligibility == Eligibility::In ? in_zone_count_ : up_zone_count_;
  }

  // Returns whether the nodes that are up have less than a third of the weight of those of `zone`
  // that are in. False for the empty name.
  bool is_zone_down(std::string_view zone) const;

  // Returns the zones that count as down but have a node that is up; none unless two other zones
  // are up. Such a zone adds a member to a pg only from its target set, or as any other rack does.
  // Otherwise its few nodes would join every pg (journal/zones.md).
  const ZoneIndexes& get_depleted_zones() const { return depleted_zones_; }

  const StrawTable& get_straw_table() const { return topology_->straw_table; }

  // The parts that the next epoch can share.
  const std::shared_ptr<const MapSettings>& get_shared_settings() const { return settings_; }
  const std::shared_ptr<const Topology>& get_shared_topology() const { return topology_; }
  const LivenessTable& get_liveness_table() const { return liveness_; }

 private:
  uint32_t count_racks(Eligibility eligibility) const;
  void classify_zones();

  ClusterId cluster_id_;
  MapStamp stamp_;
  std::shared_ptr<const MapSettings> settings_;
  std::shared_ptr<const Topology> topology_;
  LivenessTable liveness_;
  uint32_t in_rack_count_;
  uint32_t up_rack_count_;
  uint32_t in_zone_count_ = 0;
  uint32_t up_zone_count_ = 0;
  ZoneIndexes down_zones_;
  ZoneIndexes depleted_zones_;
};

using MapPointer = std::shared_ptr<const ClusterMap>;

// Returns the map of epoch 0, which has no monitors, pools or nodes.
MapPointer make_empty_map(ClusterId cluster_id);

// Returns whether node `id` is up and not slow in `map`, and was down, slow or another process in
// `previous_map`.
bool has_come_up(const ClusterMap& previous_map, const ClusterMap& map, NodeId id);

}  // namespace reckon
