#pragma once

#include "common/erasure_profile.h"
#include "map/node_selector.h"

namespace reckon {

// The order has no meaning: which node takes which slot is recorded, not computed.
using SlotTargets = absl::InlinedVector<NodeId, kMaxSlotCount>;

// Selects the nodes that should hold the shards of each pg: the best ones that are in, whether up
// or not, on distinct hosts. They are spread evenly over the zones of a zone pool, and then over
// the racks of a zone or rack pool, and no such domain gets more than m. A node that joins or
// leaves changes at most one target of a pg.
class SlotPlacer {
 public:
  // Visits every node, so use one placer for many pgs. `map` must outlive it. Requires a valid
  // `profile`.
  SlotPlacer(const ClusterMap& map, FailureDomain domain, ErasureProfile profile);

  // Fails with InvalidArgument, naming the domains that are too few, unless every pg gets k+m
  // targets.
  Result<void> check_profile_fits() const;

  // Has fewer than k+m nodes exactly if check_profile_fits() fails.
  SlotTargets compute_targets(PgId pg) const;

 private:
  void add_pass(uint32_t max_per_zone, uint32_t max_per_rack, uint32_t reachable_count);
  uint32_t get_target_count() const { return passes_.empty() ? 0 : passes_.back().node_count; }

  const ClusterMap& map_;
  FailureDomain domain_;
  ErasureProfile profile_;
  uint32_t zone_count_ = 0;
  uint32_t rack_count_ = 0;
  uint32_t host_count_ = 0;
  std::vector<SelectionPass> passes_;
};

}  // namespace reckon
