#pragma once

#include "pg/peering/pg_table.h"
#include "pg/scrub/replica_reconciler.h"
#include "protocol/scrub_messages.h"

namespace reckon {

// After each scrub of its store, and once in each `purge_interval` for a pg that has changed, a
// primary compares its digest of each pg with those of the other members at the same watermark. It
// has differences repaired, and compares until none is left. Only a comparison that finds all
// members equal lets tombstones be purged, and only those older than `min_tombstone_age`.
class ReplicaComparer {
 public:
  ReplicaComparer(PgContext& context, PgTable& pgs);

  void start_due_comparisons();

  size_t count_due_pgs();
  const std::set<PgId>& get_differing_pgs() const { return differing_pgs_; }
  uint64_t get_reconciled_version_count() const { return reconciler_.get_stored_version_count(); }

 private:
  void update_due_pgs();
  // Returns whether a comparison could raise the compared floor of `id`.
  bool has_uncompared_history(PgId id) const;
  // Returns null unless this node is active in a writable activation of `id`.
  ActivationContext* find_activation(PgId id) const;
  Task<void> compare_due_pgs();
  // Returns whether the comparison is finished and found no difference.
  Task<bool> compare_members(PgId id);
  Result<CompareReplicaRequest::Reply> handle_request(const CompareReplicaRequest& request);

  PgContext& context_;
  PgTable& pgs_;
  // StoreStatistics::completed_scrub_count when `due_pgs_` was last filled.
  uint64_t scrub_count_ = 0;
  MonotonicTime next_periodic_time_;
  std::set<PgId> due_pgs_;
  // A subset of `due_pgs_`.
  std::set<PgId> differing_pgs_;
  ReplicaReconciler reconciler_;
  TaskScope task_;
};

}  // namespace reckon
