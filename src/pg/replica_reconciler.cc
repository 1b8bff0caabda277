#include "pg/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/copy_page.h"

namespace reckon {

void ReplicaReconciler::start_reconciliation(PgView view, NodeId peer) {
  spdlog::error("pg {}: this replica differs from that of node {} at sequence number {}", view.pg,
                peer, view.committed);
  running_pgs_.insert(view.pg);
  tasks_.spawn(reconcile_history(std::move(view), peer));
}

Task<void> ReplicaReconciler::reconcile_history(PgView view, NodeId peer) {
  for (SequenceRange range{0, view.committed}; !range.is_empty();) {
    range = co_await reconcile_page(view, peer, range);
  }
  running_pgs_.erase(view.pg);
}

Task<SequenceRange> ReplicaReconciler::reconcile_page(const PgView& view, NodeId peer,
                                                      SequenceRange range) {
  Store& store = context_.store;
  const RecoveryThrottle::Permit permit(context_.recovery_throttle, /*copy_count=*/1);
  co_await permit.wait_for_grant();
  const CopyRequest request{view, range, context_.options.idle_copy_page_bytes};
  Result<CopyReply> page = co_await context_.call_peer(
      peer, request, {context_.options.transfer_timeout, Channel::Bulk});
  if (!page || !is_complete_page(*page, range)) co_return SequenceRange();

  for (const StoredObject& corrupt : page->corrupt_objects) {
    co_await context_.prefetch_object(view.pg, corrupt.key);
  }
  const Future<> prefetch;
  store.prefetch_copies(view.pg, page->objects, prefetch.get_callback());
  co_await prefetch;
  if (store.get_usage().is_full || !can_merge_page(store.get_replica(view.pg), *page, range)) {
    co_return SequenceRange();
  }
  for (StoredObject& object : page->objects) {
    if (accept_version(view.pg, object)) store.insert_copy(view.pg, std::move(object));
  }
  for (const StoredObject& corrupt : page->corrupt_objects) {
    if (accept_version(view.pg, corrupt)) {
      store.insert_placeholder(view.pg, corrupt.key, corrupt.info);
    }
  }
  co_await context_.sync_store();
  co_return SequenceRange{range.after, page->after};
}

// Returns whether `object` changes what a read of its key returns, and then counts it.
bool ReplicaReconciler::accept_version(PgId pg, const StoredObject& object) {
  const ObjectInfo local = context_.store.find_object(pg, object.key);
  if (local.sequence >= object.info.sequence || (!local.exists() && !object.info.exists())) {
    return false;
  }
  RECKON_COUNT_EVENT("pg_version_reconciled");
  spdlog::warn("pg {}: key {:?} lacked version {}", pg, object.key, object.info.sequence);
  ++stored_version_count_;
  return true;
}

}  // namespace reckon
