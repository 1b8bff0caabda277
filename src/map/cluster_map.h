#pragma once

#include <memory>
#include <span>

#include "map/map_types.h"
#include "reckon/bytes.h"

namespace reckon {

// Brings a participant's map forward: deltas or a full map, encoded. Empty means no change.
struct MapUpdate {
  Bytes encoded;
};

// One epoch of the cluster map. Immutable, and safe to share between threads.
class ClusterMap {
 public:
  ClusterId get_cluster_id() const;
  Epoch get_epoch() const;
  MapStamp get_stamp() const;
  uint32_t get_feature_level() const;
  const MapSettings& get_settings() const;

  std::span<const MonitorInfo> get_monitors() const;
  std::span<const PoolInfo> get_pools() const;
  // Sorted by id.
  std::span<const NodeInfo> get_nodes() const;

  // These return null for an unknown pool or node.
  const PoolInfo* find_pool(PoolId id) const;
  const PoolInfo* find_pool(std::string_view name) const;
  const NodeInfo* find_node(NodeId id) const;

  // An unknown node is down and out.
  NodeLiveness get_liveness(NodeId id) const;
};

using MapPointer = std::shared_ptr<const ClusterMap>;

}  // namespace reckon
