#include "pg/scrub/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/copy_page.h"
#include "pg/recovery/one_sided_versions.h"

namespace reckon {

void ReplicaReconciler::start_reconciliation(PgView view, NodeId peer) {
  spdlog::error("pg {}: this replica differs from that of node {} at sequence number {}", view.pg,
                peer, view.committed);
  running_pgs_.insert(view.pg);
  tasks_.spawn(reconcile_history(std::move(view), peer));
}

Task<void> ReplicaReconciler::reconcile_history(PgView view, NodeId peer) {
  Result<void> resolution;
  for (SequenceRange range{0, view.committed}; !range.is_empty();) {
    range = co_await reconcile_page(view, peer, range, resolution);
  }
  if (!resolution) spdlog::error("{}", resolution.error().message);
  // After these errors the replicas still differ, and the next attempt reads the whole pg again.
  if (has_error_code(resolution, ErrorCode::InvalidArgument) ||
      has_error_code(resolution, ErrorCode::NoSpace)) {
    co_await sleep_for(context_.scheduler, context_.options.purge_interval);
  }
  running_pgs_.erase(view.pg);
}

Task<SequenceRange> ReplicaReconciler::reconcile_page(const PgView& view, NodeId peer,
                                                      SequenceRange range,
                                                      Result<void>& resolution) {
  Store& store = context_.store;
  const RecoveryThrottle::Permit permit(context_.recovery_throttle, /*copy_count=*/1);
  co_await permit.wait_for_grant();
  const CopyRequest request{view, range, context_.options.idle_copy_page_bytes};
  Result<CopyReply> page = co_await context_.call_peer(
      peer, request, make_transfer_options(context_.options.transfer_timeout, Channel::Bulk));
  if (!page || !is_complete_page(*page, range)) co_return SequenceRange();

  for (const StoredObject& corrupt : page->corrupt_objects) {
    co_await context_.prefetch_object(view.pg, corrupt.key);
  }
  const Future<> prefetch;
  store.prefetch_copies(view.pg, page->objects, prefetch.get_callback());
  co_await prefetch;
  if (!can_store_page(view.pg, *page, range)) co_return SequenceRange();
  std::vector<StoredObject> one_sided_objects;
  for (StoredObject& object : page->objects) {
    if (may_be_deleted(object, store.find_object(view.pg, object.key),
                       store.get_replica(view.pg).purge_floor)) {
      one_sided_objects.push_back(std::move(object));
    } else if (accept_version(view.pg, object)) {
      store.insert_copy(view.pg, std::move(object));
    }
  }
  for (const StoredObject& corrupt : page->corrupt_objects) {
    if (accept_version(view.pg, corrupt)) {
      store.insert_placeholder(view.pg, corrupt.key, corrupt.info, PlaceholderCause::Corruption);
    }
  }
  Result<std::vector<StoredObject>> lost_objects = co_await resolve_one_sided_versions(
      context_, view, std::move(one_sided_objects), page->claimed_prefix_end);
  if (!lost_objects) {
    resolution = forward_error(lost_objects);
  } else if (can_store_page(view.pg, *page, range)) {
    for (StoredObject& object : *lost_objects) {
      if (accept_version(view.pg, object)) store.insert_copy(view.pg, std::move(object));
    }
  }
  co_await context_.sync_store();
  co_return SequenceRange{range.after, page->after};
}

bool ReplicaReconciler::can_store_page(PgId pg, const CopyReply& page, SequenceRange range) const {
  return !context_.reserve_budget.is_exhausted() &&
         can_merge_page(context_.store.get_replica(pg), page, range);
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
  context_.reserve_budget.charge_version(object.key, object.data.size() + object.metadata.size());
  return true;
}

}  // namespace reckon
