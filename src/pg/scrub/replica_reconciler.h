#pragma once

#include "pg/context/pg_context.h"

namespace reckon {

// Repairs a replica that differs from another although both claim the whole history: it reads that
// history from the other, and stores each version that this one lacks. It never removes a version
// for being absent elsewhere, because that could be the last copy of an acknowledged write. Nor
// does it store one that may have been deleted; see pg/recovery/one_sided_versions.h.
class ReplicaReconciler {
 public:
  explicit ReplicaReconciler(PgContext& context) : context_(context) {}

  // Starts to read `view.pg` from `peer`. A failure ends that, and the next comparison starts it
  // again. Requires that is_running() is false.
  void start_reconciliation(PgView view, NodeId peer);
  bool is_running(PgId pg) const { return running_pgs_.contains(pg); }
  uint64_t get_stored_version_count() const { return stored_version_count_; }

 private:
  Task<void> reconcile_history(PgView view, NodeId peer);
  // Returns the part of `range` that remains, which is empty after a failure. Sets `resolution` to
  // the error if a one-sided version could not be resolved.
  Task<SequenceRange> reconcile_page(const PgView& view, NodeId peer, SequenceRange range,
                                     Result<void>& resolution);
  // Returns whether this store can take the versions of `page` now.
  bool can_store_page(PgId pg, const CopyReply& page, SequenceRange range) const;
  bool accept_version(PgId pg, const StoredObject& object);

  PgContext& context_;
  std::set<PgId> running_pgs_;
  uint64_t stored_version_count_ = 0;
  TaskScope tasks_;
};

}  // namespace reckon
