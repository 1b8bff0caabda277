#pragma once

#include <map>
#include <set>

#include "paxos/commit_history.h"
#include "protocol/rebuild.h"

namespace reckon {

// What one storage node's process has reported.
struct SurveyedStore {
  // The last report, without its page.
  StoreReport report;
  // The access key with which it was sent.
  std::string key_name;
  std::vector<ReplicaSummary> replicas;
  // See InventoryPage.
  std::map<PgId, uint64_t> shard_counts;
  std::map<PoolId, ErasureProfile> profiles;
  bool is_complete = false;
  bool has_saved_map = false;
  // See StoreSurvey::is_survivor_forked().
  bool contradicts_survivor = false;
};

// Collects the reports of a rebuild, and decides whether they suffice. Performs no I/O.
class StoreSurvey {
 public:
  StoreSurvey(MapPointer survivor_map, paxos::CommitHistory history, std::set<NodeId> lost_node_ids)
      : history_(std::move(history)),
        survivor_map_(std::move(survivor_map)),
        lost_node_ids_(std::move(lost_node_ids)) {}

  Result<StoreReport::Reply> handle_report(StoreReport report, std::string key_name);

  // Fails with Unavailable, naming the nodes, unless every node that any known map lists is lost or
  // has reported its whole store. Fails with another code if waiting would not help.
  Result<void> check_complete() const;

  // Returns the highest rebuild number that any report mentions.
  uint64_t get_highest_rebuild_number() const;
  // Has each node persist `fence` once it has reported.
  void start_fencing(const CommitStamp& fence) { fence_ = fence; }
  // Fails as check_complete() does, or unless every node that has reported has persisted the fence.
  Result<void> check_fenced() const;

  // Returns whether the survivor has continued from an outdated copy, without commits that a node
  // has seen. Its map and its pg records then say nothing about the stores, whatever their epoch.
  bool is_survivor_forked() const { return fork_.has_value(); }
  // Returns whether the nodes' maps replace the survivor's, whatever their epoch: after a fork, or
  // if its log ends before all the lineages that a node remembers, which would hide a fork.
  bool is_survivor_map_superseded() const { return fork_ || precedes_ancestors_; }
  const MapPointer& get_newest_map() const { return newest_map_; }
  const std::set<NodeId>& get_lost_node_ids() const { return lost_node_ids_; }
  // Includes the lost nodes that run.
  const std::set<NodeId>& get_quarantine_node_ids() const { return quarantine_node_ids_; }
  // Returns whether a reporting node was removed, or has never stored a pg. Its key proves nothing.
  bool is_outside_cluster(const SurveyedStore& store) const;
  // Excludes the lost nodes.
  const std::map<NodeId, SurveyedStore>& get_stores() const { return stores_; }

 private:
  Result<void> add_page(SurveyedStore& store, InventoryPage page);
  Result<void> check_store(const SurveyedStore& store) const;
  // Fails if stores with contents are on both sides of the fork.
  Result<void> check_single_history() const;
  // Fails if the stores whose maps count have a fork among them, which the survivor need not know.
  Result<void> check_stores_agree() const;

  paxos::CommitHistory history_;
  MapPointer survivor_map_;
  MapPointer newest_map_ = survivor_map_;
  // The survivor's first lineage after the fork.
  std::optional<Ballot> fork_;
  bool precedes_ancestors_ = false;
  std::set<NodeId> lost_node_ids_;
  // The lost nodes that nevertheless report a store with contents.
  std::set<NodeId> running_lost_node_ids_;
  std::set<NodeId> quarantine_node_ids_;
  std::map<NodeId, SurveyedStore> stores_;
  std::optional<CommitStamp> fence_;
};

}  // namespace reckon
