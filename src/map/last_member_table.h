#pragma once

#include "map/placement.h"

namespace reckon {

// For each pg of one pool, the members that it had when it was last placed. Takes two bytes for
// each replica.
class LastMemberTable {
 public:
  explicit LastMemberTable(const PoolInfo& pool);

  // Moves from the pgs of `previous_pool` to those of `pool`. A new pg has no members, and neither
  // has one whose failure domain or replica count differs.
  void change_pgs(const PoolInfo& previous_pool, const PoolInfo& pool);

  // `replica_count` is that of the pg.
  void set_members(uint32_t ordinal, const ReplicaSet& members, uint32_t replica_count);

  // Returns the sorted ordinals of the pgs that have a member in `failed_nodes`, or fewer members
  // than replicas.
  std::vector<uint32_t> find_affected_pgs(std::span<const NodeId> failed_nodes) const;

 private:
  uint32_t slots_per_pg_;
  // 0 if empty, otherwise a node id plus 1. A pg with fewer replicas repeats its last slot.
  std::vector<uint16_t> slots_;
  // The number of slots with each value. It saves the scan if no member has failed.
  std::vector<uint32_t> slot_counts_;
};

}  // namespace reckon
