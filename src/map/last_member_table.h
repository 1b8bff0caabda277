#pragma once

#include "map/placement.h"

namespace reckon {

// A set of nodes that the tables of all pools test their members against.
class FailedNodes {
 public:
  explicit FailedNodes(std::vector<NodeId> ids);

 private:
  friend class LastMemberTable;

  std::vector<NodeId> ids_;
  // By slot value. An empty slot counts as failed.
  std::vector<uint8_t> is_failed_;
};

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
  std::vector<uint32_t> find_affected_pgs(const FailedNodes& failed_nodes) const;

 private:
  bool may_have_failed_slot(const FailedNodes& failed_nodes) const;

  uint32_t slots_per_pg_;
  // 0 if empty, otherwise a node id plus 1. A pg with fewer replicas repeats its last slot.
  std::vector<uint16_t> slots_;
  // The number of slots with each value. It saves the scan if no member has failed. Empty for a
  // small table, whose scan costs less.
  std::vector<uint32_t> slot_counts_;
};

}  // namespace reckon
