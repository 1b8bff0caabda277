#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "map/last_member_table.h"
#include "map/placement.h"
#include "map/rack_peers.h"

namespace reckon {

struct PgAssignment {
  PgId pg;
  // Empty if the pg no longer exists.
  ReplicaSet replica_set;
};

// Follows the pgs of one storage node across epochs without recomputing every pg.
//
// A node outside a replica set can enter it only if one of its members becomes worse (it goes down
// or out, loses weight, moves or is removed) or the node itself becomes better. The tracker
// therefore remembers the members that each pg had when it was last placed, and
// places a pg of other nodes again only when one of them fails (journal/assignment-tracking.md).
// For most pgs it need not even find the members: one better node of its own rack takes their
// place, so the failure of another rack concerns few pgs, and few of thousands of small pools.
// Depleted zones are the exception, so a change to them places every pg of a zone pool again.
class AssignmentTracker {
 public:
  explicit AssignmentTracker(NodeId node_id);

  // Moves to `map`, which may skip epochs. Returns, sorted by pg, each pg whose replica set
  // contained or now contains the node and has changed, in its nodes, their order, a boot id or
  // the replica count. If PoolInfo::pg_count has changed, all pgs of the pool count as changed. A
  // split removes one pg and adds two.
  //
  // Places at most `max_placement_count` pgs. While has_pending_pgs(), the next call must have the
  // same `map`, and returns the next changes.
  std::vector<PgAssignment> advance_map(const MapPointer& map,
                                        size_t max_placement_count = SIZE_MAX);
  bool has_pending_pgs() const { return next_pending_index_ < pending_pgs_.size(); }

  // Returns how many times advance_map() has placed a pg.
  uint64_t get_placement_count() const { return placement_count_; }
  // Returns how many times advance_map() has searched a pool for pgs to place.
  uint64_t get_pool_visit_count() const { return pool_visit_count_; }

 private:
  struct Membership {
    ReplicaSet replica_set;
    absl::InlinedVector<BootId, kMaxReplicaCount> boot_ids;
    // Decides whether the same nodes are writable.
    uint32_t replica_count = 0;

    friend bool operator==(const Membership&, const Membership&) = default;
  };

  struct PoolState {
    explicit PoolState(const PoolInfo& pool) : last_members(pool) {}

    // Forgets every placement, but not which pgs contained the node.
    void reset_placements(const PoolInfo& pool);

    LastMemberTable last_members;
    // The pgs that contain the node.
    absl::btree_map<PgId, Membership> memberships;
  };

  // Sets `pending_pgs_` to the pgs whose membership may differ in `map`.
  void select_pending_pgs(const MapPointer& map);
  // Returns, sorted by id, the pools that may have a pg to place. `needs_every_pool` may be false
  // only if the pools are unchanged, and all last members but `failed_members` are valid.
  std::vector<const PoolInfo*> select_pools(std::span<const NodeId> failed_members,
                                            bool needs_every_pool);
  // Requires that the node is eligible in `map`.
  std::vector<NodeId> find_failed_members(const ClusterMap& map) const;
  void drop_deleted_pools(const ClusterMap& map, std::vector<PgAssignment>& changes);
  void place_pg(const ClusterMap& map, PgId pg, PoolState& state,
                std::vector<PgAssignment>& changes);

  NodeId node_id_;
  MapPointer map_;
  // Sorted. Those from `next_pending_index_` on have not been placed under `map_`.
  std::vector<PgId> pending_pgs_;
  size_t next_pending_index_ = 0;
  bool is_eligible_ = false;
  // Under `map_`; none unless the node is eligible.
  RackPeers rack_peers_;
  // The newest map in which the node was eligible. Every last member is valid in it.
  MapPointer last_eligible_map_;
  std::map<PoolId, PoolState> pools_;
  // A pool outside this set has no membership, and its last members are all in `recorded_peers_`.
  absl::btree_set<PoolId> placed_pools_;
  // Includes each rack peer that stands in for the members of a pg.
  absl::btree_set<NodeId> recorded_peers_;
  uint64_t placement_count_ = 0;
  uint64_t pool_visit_count_ = 0;
};

}  // namespace reckon
