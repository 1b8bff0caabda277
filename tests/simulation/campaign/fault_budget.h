#pragma once

#include <set>

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Keeps data loss within what P1 allows: R - 1 stores and a minority of the monitors. A store that
// was wiped, rolled back, corrupted or declared lost counts until every pg has since had R complete
// replicas and its own disk is intact. A monitor counts until it votes again.
class FaultBudget {
 public:
  explicit FaultBudget(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Each returns whether the budget allows the damage, which the caller then causes at once.
  [[nodiscard]] bool reserve_damage(SimulatedNode& node);
  [[nodiscard]] bool reserve_damage(const SimulatedMonitor& monitor);
  // Returns whether R hosts remain if `node` is never again in a replica set. Succeeds at most once
  // for a node.
  [[nodiscard]] bool reserve_removal(const SimulatedNode& node);

  // Returns whether the damaged monitors are a minority of `count`, which then applies.
  bool set_monitor_count(size_t count);

  // Limits the damaged stores by `count`, the replica count of the temporary pool.
  void set_replica_count(uint32_t count) { replica_count_ = count; }
  // Returns whether the damage and the removals so far allow the first pool to have `count`
  // replicas. Both are then limited by it too, until end_replica_change().
  [[nodiscard]] bool begin_replica_change(uint32_t count);
  void end_replica_change() { changed_replica_count_.reset(); }

  void release_repaired_damage();

  // Covers the whole run, including damage that has been repaired.
  bool has_damaged_or_removed_store() const {
    return has_damaged_store_ || !removed_nodes_.empty();
  }

 private:
  struct StoreDamage {
    // A corrupt log record can hide later ones from a replay, even those not yet written. That
    // ends when `process` stops or has completed `safe_checkpoint_count` checkpoints.
    const SimulatedProcess* process = nullptr;
    uint64_t safe_checkpoint_count = 0;
    // The pgs that have had R complete replicas since the damage.
    std::set<PgId> verified_pgs;
  };

  size_t count_damaged_monitors() const;
  // Returns one node of each host, omitting `excluded_node` and the removed ones.
  std::vector<SimulatedNode*> list_remaining_hosts(const SimulatedNode* excluded_node) const;
  // Updates `damage.verified_pgs` too.
  bool is_repaired(SimulatedNode& node, StoreDamage& damage);

  SimulatedCluster& cluster_;
  size_t monitor_count_ = cluster_.get_options().monitor_count;
  uint32_t replica_count_ = cluster_.get_options().pool.replica_count;
  std::optional<uint32_t> changed_replica_count_;
  std::map<NodeId, StoreDamage> damaged_stores_;
  bool has_damaged_store_ = false;
  std::set<NodeId> removed_nodes_;
};

}  // namespace reckon::simulation
