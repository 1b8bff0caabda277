#include "monitor/pools/pool_deleter.h"

#include "monitor/pools/emptiness_check.h"
#include "monitor/pools/pool_fence.h"
#include "monitor/state/names.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

// Returns the pool if it may be deleted.
Result<PoolInfo> get_deletable_pool(const MapEditor& map, PoolId id) {
  Result<PoolInfo> pool = map.get_pool(id);
  if (!pool || !pool->is_protected) return pool;
  return make_error(ErrorCode::ConditionFailed,
                    "pool {0:?} is protected; run `reckon pool set {0} --protected off` first",
                    pool->name);
}

Result<void> set_phase(StateDraft& draft, PoolInfo pool, PoolPhase phase) {
  pool.phase = phase;
  return draft.edit_map().update_pool(pool);
}

}  // namespace

PoolDeleter::PoolDeleter(const MonitorContext& context, EditQueue& edits,
                         CommitConfirmer& confirmer, ChangeExecutor& changes,
                         const LeaseTable& leases, const LivenessService& liveness)
    : context_(context),
      edits_(edits),
      confirmer_(confirmer),
      changes_(changes),
      leases_(leases),
      liveness_(liveness) {
  resume_deletions();
  tasks_.spawn(delete_hidden_buckets());
}

Task<Result<Epoch>> PoolDeleter::handle_request(DeletePoolRequest request) {
  const ChangeId id = request.origin.id;
  const Result<const AdminChange*> original = context_.state.get_change_log().find_change(id);
  // A deposed leader lacks the ids that its successor has issued.
  if (!original) RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  RECKON_CO_RETURN_IF_ERROR(original);
  // The sender repeats the request while it waits, which must not multiply the listings.
  if (*original == nullptr && starting_changes_.insert(id).second) {
    std::ignore = co_await begin_deletion(request);
    starting_changes_.erase(id);
    resume_deletions();
  }
  co_return co_await wait_for_result(id);
}

Task<Result<Epoch>> PoolDeleter::handle_request(DeleteBucketRequest request) {
  // Its user could create the bucket again, without the quota.
  const PoolInfo* const pool = context_.state.get_map()->find_pool(request.pool);
  if (pool != nullptr && pool->quota_bytes > 0 && pool->phase == PoolPhase::Active) {
    co_return make_error(ErrorCode::ConditionFailed,
                         "pool {0:?} has a quota; run `reckon pool delete {0}`", pool->name);
  }
  co_return co_await handle_request(
      DeletePoolRequest{.pool = request.pool, .origin = std::move(request.origin)});
}

Task<Result<AdminChange>> PoolDeleter::begin_deletion(const DeletePoolRequest& request) {
  const PoolInfo* const listed_pool = context_.state.get_map()->find_pool(request.pool);
  std::string description =
      fmt::format("delete pool {}{}", describe_pool(*context_.state.get_map(), request.pool),
                  request.deletes_objects ? " with its objects" : "");
  // This check decides nothing. It keeps a request that will fail from stalling the pool's writes.
  Result<void> emptiness;
  if (!request.deletes_objects && listed_pool != nullptr && !listed_pool->is_protected &&
      listed_pool->phase == PoolPhase::Active) {
    emptiness = co_await check_pool_empty(context_, *listed_pool);
  }
  const auto edit = [&](StateDraft& draft, AdminChange& change) -> Result<void> {
    const Result<PoolInfo> pool = get_deletable_pool(draft.get_map(), request.pool);
    RECKON_RETURN_IF_ERROR(pool);
    change.pool = *pool;
    const PoolPhase phase = request.deletes_objects ? PoolPhase::Fencing : PoolPhase::Frozen;
    if (pool->phase >= phase) return {};
    RECKON_RETURN_IF_ERROR(emptiness);
    change.advances_deletion = true;
    return set_phase(draft, *pool, phase);
  };
  co_return co_await changes_.commit_change(request.origin, std::move(description), edit);
}

Task<Result<Epoch>> PoolDeleter::wait_for_result(ChangeId id) {
  // No sender waits longer for one attempt. A repeated request continues the wait.
  const MonotonicTime deadline =
      context_.scheduler.get_time() + context_.options.pool_check_timeout;
  for (Backoff backoff(5ms, 20ms); context_.scheduler.get_time() < deadline;) {
    const ChangeLog& log = context_.state.get_change_log();
    const Result<const AdminChange*> start = log.find_change(id);
    RECKON_CO_RETURN_IF_ERROR(start);
    if (const AdminChange* const entry = *start) {
      if (entry->error) co_return tl::unexpected(*entry->error);
      if (const auto result = entry->pool ? log.find_deletion_result(*entry) : std::nullopt) {
        RECKON_CO_RETURN_IF_ERROR(co_await confirmer_.confirm_commits());
        co_return *result;
      }
    }
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
  }
  co_return make_error(ErrorCode::Timeout, "the deletion is pending; see `reckon status`");
}

void PoolDeleter::resume_deletions() {
  const MapPointer map = context_.state.get_map();
  for (const PoolInfo& pool : map->get_pools()) {
    if (pool.phase != PoolPhase::Active && awaited_nodes_.try_emplace(pool.id).second) {
      tasks_.spawn(run_deletion(pool.id));
    }
  }
}

Task<void> PoolDeleter::run_deletion(PoolId id) {
  while (const PoolInfo* const pool = context_.state.get_map()->find_pool(id)) {
    if (pool->phase == PoolPhase::Active) break;
    co_await (pool->phase == PoolPhase::Frozen ? finish_frozen_phase(*pool)
                                               : finish_fencing_phase(*pool));
  }
  awaited_nodes_.erase(id);
}

// Only this function resumes the writes, so the pool is frozen from the check until the edit.
Task<void> PoolDeleter::finish_frozen_phase(PoolInfo pool) {
  const Result<void> emptiness = co_await check_pool_empty(context_, pool);
  std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    const Result<PoolInfo> current_pool = draft.get_map().get_pool(pool.id);
    if (!current_pool || current_pool->phase != PoolPhase::Frozen) return {};
    if (emptiness) return set_phase(draft, *current_pool, PoolPhase::Fencing);
    RECKON_COUNT_EVENT("monitor_frozen_pool_resumed");
    end_deletion(draft, pool, emptiness);
    return set_phase(draft, *current_pool, PoolPhase::Active);
  });
}

Task<void> PoolDeleter::finish_fencing_phase(PoolInfo pool) {
  Scheduler& scheduler = context_.scheduler;
  // Every connected gateway then sees the phase, and so checks whether the name has a new pool.
  const MonotonicTime propagation_end = scheduler.get_time() + context_.options.propagation_delay;
  const MonotonicTime lease_expiry = co_await wait_for_seals(pool);
  // Nodes delete the data of a pool that leaves the map, so no cold start may activate it again.
  while (!co_await confirmer_.confirm_commits()) RECKON_COUNT_EVENT("monitor_fence_unconfirmed");
  const MonotonicTime now = scheduler.get_time();
  co_await sleep_for(scheduler, std::max({now, propagation_end, lease_expiry}) - now);
  std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) {
    RECKON_COUNT_EVENT("monitor_pool_released");
    end_deletion(draft, pool, {});
    return draft.edit_map().delete_pool(pool.id);
  });
}

Task<MonotonicTime> PoolDeleter::wait_for_seals(const PoolInfo& pool) {
  const Epoch epoch = context_.state.get_map()->get_epoch();
  const PhasePredicate has_applied_phase = [&](NodeId id) {
    const auto* const heartbeat = liveness_.get_detector().find_heartbeat(id);
    return heartbeat != nullptr && heartbeat->applied_epoch >= epoch;
  };
  for (Backoff backoff(context_.options.failure_detector.tick_interval, 1s);;) {
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
    bool is_sealed = true;
    std::set<NodeId> awaited_nodes;
    MonotonicTime lease_expiry = MonotonicTime::min();
    co_await context_.scan_pg_records(std::span(&pool, 1), [&](PgId, const PgRecord& record) {
      const PgFence fence = assess_pg_fence(*context_.state.get_map(), record, has_applied_phase);
      is_sealed &= fence.is_sealed;
      // A member that is up applies the phase without an operator.
      const bool is_blocked =
          !fence.is_sealed &&
          std::ranges::none_of(fence.unsealed_members, [&](const Member& member) {
            return is_store_up(*context_.state.get_map(), member.node_id, member.store_id);
          });
      for (const Member& member : fence.unsealed_members) {
        if (is_blocked) awaited_nodes.insert(member.node_id);
        lease_expiry =
            std::max(lease_expiry, leases_.get_expiry(member.node_id, member.boot_id, epoch));
      }
    });
    awaited_nodes_[pool.id] = awaited_nodes;
    if (is_sealed) co_return lease_expiry;
  }
}

void PoolDeleter::end_deletion(StateDraft& draft, const PoolInfo& pool,
                               const Result<void>& result) const {
  AdminChange change{
      .time = context_.scheduler.get_wall_time(),
      .description = "finish deleting pool " + describe_pool(*context_.state.get_map(), pool.id),
      .pool = pool,
      .ends_deletion = true};
  if (!result) change.error = result.error();
  draft.add_change(std::move(change));
}

Task<void> PoolDeleter::delete_hidden_buckets() {
  const std::map<PoolId, BucketSettings> buckets =
      context_.state.get_cluster_record().buckets.settings;
  for (const auto& [id, settings] : buckets) {
    while (settings.is_deleted && context_.state.get_map()->find_pool(id) != nullptr) {
      const Result<Epoch> result = co_await handle_request(
          DeletePoolRequest{.pool = id, .origin = {changes_.generate_change_id()}});
      if (has_error_code(result, ErrorCode::Unsafe) ||
          has_error_code(result, ErrorCode::ConditionFailed)) {
        std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
          draft.edit_bucket(id).is_deleted = false;
          return {};
        });
        break;
      }
      if (!result) co_await sleep_for(context_.scheduler, context_.options.statistics_interval);
    }
  }
}

std::vector<std::string> PoolDeleter::list_warnings() const {
  std::vector<std::string> warnings;
  for (const auto& [id, node_ids] : awaited_nodes_) {
    const PoolInfo* const pool = context_.state.get_map()->find_pool(id);
    if (pool == nullptr) continue;
    std::string state = "waiting for leases to expire and for monitors or nodes to confirm it";
    if (pool->phase == PoolPhase::Frozen) {
      state = "its writes wait while it is checked for objects";
    } else if (!node_ids.empty()) {
      state = fmt::format("waiting for {} to return, or to be stopped and declared lost",
                          format_node_ids(node_ids));
    }
    warnings.push_back(fmt::format("pool {:?} is being deleted: {}", pool->name, state));
  }
  return warnings;
}

}  // namespace reckon
