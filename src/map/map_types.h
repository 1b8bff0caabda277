#pragma once

// The parts of a cluster map. Their field order is part of the map's format.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/erasure_profile.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/units.h"
#include "map/feature_level.h"

namespace reckon {

inline constexpr uint32_t kMaxReplicaCount = 5;
inline constexpr NodeId kMaxNodeId{65534};
inline constexpr Epoch kMaxEpoch{uint64_t{1} << 48};
inline constexpr size_t kMaxMonitorCount = 16;
inline constexpr size_t kMaxPoolCount = 4096;
// Summed over all pools, at their target split depths.
inline constexpr uint32_t kMaxPgCount = 1 << 20;
// Applies to addresses and to the names of pools, zones, racks and hosts.
inline constexpr size_t kMaxLabelSize = 255;
// 1.0 in 16.16 fixed point.
inline constexpr uint32_t kUnitWeight = 1 << 16;
inline constexpr uint32_t kMinCorrection = kUnitWeight / 16;
inline constexpr uint32_t kMaxCorrection = kUnitWeight * 16;

// Computed once by the monitors, over an epoch's committed bytes and its parent's hash.
using MapHash = TaggedInteger<struct MapHashTag, uint64_t>;

// Identifies the map that a participant holds. Every operation carries one.
struct MapStamp {
  static constexpr bool kHasFixedLayout = true;
  Epoch epoch;
  MapHash hash;

  friend bool operator==(const MapStamp&, const MapStamp&) = default;
};

// Zone needs MapSettings::min_client_level 5.
enum class FailureDomain : uint8_t { Rack = 0, Host = 1, Zone = 2 };

// Returns "zone", "rack" or "host".
std::string_view format_failure_domain(FailureDomain domain);

struct MonitorInfo {
  static constexpr size_t kVersion1FieldCount = 2;
  MonitorId id;
  std::string address;

  friend bool operator==(const MonitorInfo&, const MonitorInfo&) = default;
};

// A pool keeps its name in every phase. See journal/pool-deletion.md.
enum class PoolPhase : uint8_t {
  Active = 0,
  // Primaries accept no mutation, while the monitors check that the pool is empty.
  Frozen = 1,
  // No pg has a replica set. The pool leaves the map once no former member can serve it.
  Fencing = 2,
};

// What a lifecycle rule deletes among the keys that start with `prefix`. 0 days means nothing.
struct LifecycleAction {
  std::string prefix;
  uint32_t object_days = 0;
  uint32_t upload_days = 0;

  friend bool operator==(const LifecycleAction&, const LifecycleAction&) = default;
};

// The enabled lifecycle rules of a pool. They are in the map, so a node's lease covers them.
struct PoolLifecycle {
  // Increases with every change, from 1.
  uint64_t version = 0;
  // When the pool first had rules. Each version without ObjectInfo::write_time is older.
  uint32_t first_cluster_time_seconds = 0;
  std::vector<LifecycleAction> actions;

  friend bool operator==(const PoolLifecycle&, const PoolLifecycle&) = default;
};

// Which records of a pool are erasure-coded, and how.
struct PoolCoding {
  static constexpr Duration kMaxEncodeAfter = 100 * 365 * 24h;

  // Never changes.
  ErasureProfile profile;
  // A record is encoded once it has this age and size.
  Duration encode_after = 24h;
  uint64_t min_coded_size_bytes = 256 * kKiB;

  friend bool operator==(const PoolCoding&, const PoolCoding&) = default;
};

// A change of a pool's failure domain that is in progress.
struct DomainConversion {
  static constexpr int kSliceCount = 16;

  FailureDomain former_domain = FailureDomain::Rack;
  // Bit n is set while the pgs that start in slice n of the key hashes still use `former_domain`.
  uint16_t pending_slices = UINT16_MAX;

  friend bool operator==(const DomainConversion&, const DomainConversion&) = default;
};

// A change of a pool's replica count that is in progress.
struct ReplicaCountChange {
  // What the operator has set.
  uint32_t target_count = 0;
  // The step in progress: one more or less than PoolInfo::replica_count.
  uint32_t next_count = 0;
  // Bit n is set once the pgs that start in slice n of the key hashes have `next_count`. There are
  // DomainConversion::kSliceCount slices.
  uint16_t changed_slices = 0;

  friend bool operator==(const ReplicaCountChange&, const ReplicaCountChange&) = default;
};

struct PoolInfo {
  static constexpr size_t kVersion1FieldCount = 5;
  PoolId id;
  std::string name;
  // At the pool's creation; a power of two. See get_pg_count() of pg_layout.h.
  uint32_t pg_count = 0;
  uint32_t replica_count = 3;
  // Placement uses get_failure_domain() of pg_layout.h.
  FailureDomain failure_domain = FailureDomain::Rack;
  // Clients add it to the versions that nodes store, so that no version of a deleted pool recurs in
  // a later one of the same name.
  uint64_t version_floor = 0;

  // Only the following fields and `failure_domain` can change.
  PoolPhase phase = PoolPhase::Active;
  // The pool cannot be deleted.
  bool is_protected = false;
  // The limit on the total size of the objects; 0 means none.
  uint64_t quota_bytes = 0;
  // Primaries refuse puts.
  bool has_reached_quota = false;
  // Feature level 3.
  std::optional<PoolLifecycle> lifecycle;
  // Feature level 5. Once present, it stays.
  std::optional<PoolCoding> coding;
  // Feature level 5.
  std::optional<DomainConversion> conversion;
  // Feature level 5, like all that follow. The monitors raise `target_split_depth` as needed.
  bool is_autoscaled = false;
  // The number of doublings that the monitors work toward; at least `split_depth`.
  uint32_t target_split_depth = 0;
  // The number of doublings that every pg has had. See journal/pg-split.md.
  uint32_t split_depth = 0;
  // The pgs of `split_depth` with a lower hash prefix have been replaced by their children.
  uint32_t split_cursor = 0;
  // The monitors are bound to advance `split_cursor` to this value, and not beyond it.
  uint32_t split_limit = 0;
  std::optional<ReplicaCountChange> replica_change;

  // Returns whether the monitors have begun a doubling that some pg has not had.
  bool is_splitting() const { return split_limit > 0; }

  // Returns whether any pg may use FailureDomain::Zone.
  bool uses_zones() const {
    return failure_domain == FailureDomain::Zone ||
           (conversion && conversion->former_domain == FailureDomain::Zone);
  }

  // Returns the lowest client level that can place the pool's pgs, or 0 if any can.
  uint32_t get_client_level() const {
    const bool is_reshaped = conversion || replica_change || target_split_depth > 0;
    return uses_zones() || is_reshaped ? kRelease05FeatureLevel : 0;
  }

  friend bool operator==(const PoolInfo&, const PoolInfo&) = default;
};

// The part of a node's state that changes rarely.
struct NodeInfo {
  static constexpr size_t kVersion1FieldCount = 7;
  NodeId id;
  std::string address;
  std::string rack;
  // Unique within the rack.
  std::string host;
  // 16.16 fixed point. A node of weight 0 is in no replica set.
  uint32_t weight = 0;
  StoreId store_id;
  // The balancer's factor on `weight`, in 16.16 fixed point.
  uint32_t correction = kUnitWeight;
  // Feature level 5. The same for all nodes of a rack; empty if the rack has none.
  std::string zone;

  friend bool operator==(const NodeInfo&, const NodeInfo&) = default;
};

struct NodeLiveness {
  static constexpr size_t kVersion1FieldCount = 4;
  BootId boot_id;
  bool is_up = false;
  bool is_in = false;
  // Set by `reckon node lost`, and cleared when the node registers again.
  bool is_lost = false;
  // Feature level 5. The node is in no replica set, but remains in the target sets and serves as a
  // holder. Implies `is_up` and `is_in`.
  bool is_slow = false;

  friend bool operator==(const NodeLiveness&, const NodeLiveness&) = default;
};

// Everything in the map that is not per node.
struct MapSettings {
  static constexpr size_t kVersion1FieldCount = 5;
  // See map/feature_level.h.
  uint32_t feature_level = 1;
  // While set, the monitors mark no node out automatically.
  bool is_in_maintenance = false;
  std::vector<MonitorInfo> monitors;
  // Sorted by id.
  std::vector<PoolInfo> pools;
  PoolId next_pool_id{1};
  // The ids that epoch jumps have skipped, as half-open ranges. Lost commits may have assigned
  // them.
  std::map<PoolId, PoolId> skipped_pool_ids;
  // Feature level 5. A client whose kMaxFeatureLevel is lower refuses the map. It never decreases.
  uint32_t min_client_level = 0;
  // Feature level 5. A change that needs this client level or a lower one raises `min_client_level`
  // without a command. It is the feature level at which the cluster was created, or 0.
  uint32_t automatic_client_level = 0;

  // Returns whether the monitors have committed the deletion of pool `id`. A pool that is neither
  // deleted nor in `pools` is unknown.
  bool is_pool_deleted(PoolId id) const;

  friend bool operator==(const MapSettings&, const MapSettings&) = default;
};

// These return InvalidArgument, naming the field, or AlreadyExists for a repeated pool name.
Result<void> validate_zone(std::string_view zone);
Result<void> validate_node(const NodeInfo& node);
Result<void> validate_settings(const MapSettings& settings);

// Fails with InvalidArgument, naming the remedy, unless a pool may have PoolInfo::coding.
Result<void> check_supports_coding(const MapSettings& settings);

}  // namespace reckon
