#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "reckon/bytes.h"

namespace reckon {

inline constexpr uint32_t kMaxReplicaCount = 5;

// Computed once by the monitors, over an epoch's committed bytes and its parent's hash.
using MapHash = TaggedInteger<struct MapHashTag, uint64_t>;

// Identifies the map that a participant holds. Every operation carries one.
struct MapStamp {
  Epoch epoch;
  MapHash hash;

  friend bool operator==(const MapStamp&, const MapStamp&) = default;
};

enum class FailureDomain : uint8_t { Rack = 0, Host = 1 };

struct MonitorInfo {
  MonitorId id;
  std::string address;
};

struct PoolInfo {
  PoolId id;
  std::string name;
  // A power of two.
  uint32_t pg_count = 0;
  uint32_t replica_count = 3;
  FailureDomain failure_domain = FailureDomain::Rack;
};

// The part of a node's state that changes rarely.
struct NodeInfo {
  NodeId id;
  std::string address;
  std::string rack;
  std::string host;
  // 16.16 fixed point. A node of weight 0 is in no replica set.
  uint32_t weight = 0;
  StoreId store_id;
};

struct NodeLiveness {
  BootId boot_id;
  bool is_up = false;
  bool is_in = false;
  // Set by `reckon node lost`, and cleared when the node registers again.
  bool is_lost = false;
};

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
