#pragma once

#include <optional>
#include <set>

#include "map/cluster_map.h"

namespace reckon {

// A user's object of which a stored key is corrupt.
struct DamagedObject {
  PgId pg;
  // The user's key. Empty if no readable record of a large object has it.
  std::string name;
  // The placement hash of the user's key.
  uint64_t key_hash = 0;

  friend auto operator<=>(const DamagedObject&, const DamagedObject&) = default;
};

// The damage that nodes could not repair at once. A heartbeat has the first few of each kind.
struct DamageReport {
  static constexpr size_t kMaxExampleCount = 3;

  // No holder has an intact copy of these.
  std::set<DamagedObject> irreparable_objects;
  // Their members had different contents at the last comparison.
  std::set<PgId> differing_pgs;
  // See ObjectInfo::is_disputed.
  std::set<DamagedObject> disputed_objects;
  // The store has data of these pools, which the map neither has nor shows as deleted, or whose
  // splits it lacks.
  std::set<PoolId> unknown_pools;

  void merge_report(const DamageReport& other);
};

// Each returns nothing if `report` has no such damage.
std::optional<std::string> describe_irreparable_objects(const ClusterMap& map,
                                                        const DamageReport& report);
std::optional<std::string> describe_disputed_objects(const ClusterMap& map,
                                                     const DamageReport& report);
std::optional<std::string> describe_differing_pgs(const DamageReport& report);
std::optional<std::string> describe_unknown_pools(const ClusterMap& map,
                                                  const DamageReport& report);

}  // namespace reckon
