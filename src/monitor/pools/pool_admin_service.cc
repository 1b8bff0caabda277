#include "monitor/pools/pool_admin_service.h"

#include "erasure/profile.h"
#include "map/replica_count_change.h"
#include "map/split_rules.h"
#include "map/zone_rules.h"
#include "monitor/pools/autoscale_policy.h"
#include "monitor/pools/pg_limit.h"
#include "monitor/slots/coding_rules.h"
#include "monitor/state/names.h"

namespace reckon {
namespace {

Result<void> check_active(const StateDraft& draft, const PoolInfo& pool) {
  const auto& buckets = draft.get_cluster_record().buckets.settings;
  const bool is_hidden = buckets.contains(pool.id) && buckets.at(pool.id).is_deleted;
  if (pool.phase == PoolPhase::Active && !is_hidden) return {};
  return make_error(ErrorCode::Unavailable,
                    "pool {:?} is being deleted, and its name is reserved until that ends; see "
                    "`reckon status`",
                    pool.name);
}

Result<void> set_coding(const StateDraft& draft, PoolInfo& pool,
                        const std::optional<CodingChange>& change) {
  if (!change) return {};
  return apply_coding_change(*draft.get_map().build_map(), pool, *change)
      .map([&](const PoolCoding& coding) { pool.coding = coding; });
}

std::string describe_coding(const std::optional<CodingChange>& change) {
  if (!change) return "";
  return describe_setting("erasure_code", change->profile) +
         (change->encode_after ? fmt::format(" encode_after_ms={}", *change->encode_after / 1ms)
                               : "") +
         describe_setting("min_coded_size_bytes", change->min_coded_size_bytes);
}

Result<PoolInfo> create_pool(StateDraft& draft, const MonitorContext& context,
                             const CreatePoolRequest& request) {
  const ClusterMap& map = *context.state.get_map();
  RECKON_RETURN_IF_ERROR(validate_name("pool", request.name));
  const std::vector<PoolInfo>& pools = draft.get_map().get_settings().pools;
  const bool selects_domain = request.failure_domain == FailureDomain::Rack &&
                              (request.uses_default_failure_domain || request.bucket);
  if (const auto pool = std::ranges::find(pools, request.name, &PoolInfo::name);
      pool != pools.end()) {
    RECKON_RETURN_IF_ERROR(check_active(draft, *pool));
    PoolInfo requested = *pool;
    const bool has_same_coding = (pool->coding || !request.coding) &&
                                 set_coding(draft, requested, request.coding) && requested == *pool;
    if (!request.bucket && has_same_coding &&
        (request.pg_count == 0 || get_target_pg_count(*pool) == request.pg_count) &&
        request.is_autoscaled.value_or(pool->is_autoscaled) == pool->is_autoscaled &&
        get_target_replica_count(*pool) == request.replica_count &&
        (pool->failure_domain == request.failure_domain ||
         (selects_domain && pool->failure_domain == FailureDomain::Zone))) {
      return *pool;
    }
  }
  if (request.failure_domain == FailureDomain::Zone) {
    RECKON_RETURN_IF_ERROR(check_accepts_zone_pool(draft.get_map()));
  }
  const Result<void> can_split = check_can_split_pgs(draft.get_map());
  const bool is_autoscaled = request.is_autoscaled.value_or(request.pg_count == 0 && can_split);
  if (is_autoscaled) RECKON_RETURN_IF_ERROR(can_split);
  const uint32_t default_pg_count = is_autoscaled && !request.starts_at_full_size
                                        ? compute_initial_pg_count(pools.size())
                                        : compute_full_pg_count(map.get_nodes().size());
  PoolInfo pool{.name = request.name,
                .pg_count = request.pg_count == 0 ? default_pg_count : request.pg_count,
                .replica_count = request.replica_count,
                .failure_domain = selects_domain ? select_default_failure_domain(
                                                       draft.get_map(), request.replica_count)
                                                 : request.failure_domain,
                .is_autoscaled = is_autoscaled};
  RECKON_RETURN_IF_ERROR(set_coding(draft, pool, request.coding));
  MapEditor editor = draft.get_map();
  const Result<PoolId> id = editor.create_pool(pool);
  RECKON_RETURN_IF_ERROR(id);
  RECKON_RETURN_IF_ERROR(check_pg_limit(map, pools, pool));
  draft.edit_map() = std::move(editor);
  if (request.bucket) {
    draft.edit_bucket(*id) = {request.bucket->creation_time, request.bucket->is_public};
  }
  return draft.get_map().get_pool(*id);
}

Result<void> change_pg_count(MapEditor& map, PoolInfo& pool, const UpdatePoolRequest& request) {
  if (request.is_autoscaled.value_or(false)) RECKON_RETURN_IF_ERROR(check_can_split_pgs(map));
  pool.is_autoscaled = request.is_autoscaled.value_or(pool.is_autoscaled && !request.pg_count);
  if (!request.pg_count) return {};
  const uint32_t former_count = get_target_pg_count(pool);
  RECKON_RETURN_IF_ERROR(set_target_pg_count(map, pool, *request.pg_count));
  if (*request.pg_count <= former_count) return {};
  return check_pg_limit(*map.build_map(), map.get_settings().pools, pool);
}

Result<void> change_replica_count(MapEditor& map, PoolInfo& pool, std::optional<uint32_t> count) {
  if (!count) return {};
  const bool adds_replicas = *count > get_max_replica_count(pool);
  RECKON_RETURN_IF_ERROR(set_target_replica_count(map, pool, *count));
  if (pool.coding) RECKON_RETURN_IF_ERROR(check_erasure_profile(pool.coding->profile, *count));
  if (!adds_replicas) return {};
  return check_pg_limit(*map.build_map(), map.get_settings().pools, pool);
}

Result<PoolInfo> update_pool(StateDraft& draft, const UpdatePoolRequest& request) {
  MapEditor map = draft.get_map();
  Result<PoolInfo> pool = map.get_pool(request.pool);
  RECKON_RETURN_IF_ERROR(pool);
  RECKON_RETURN_IF_ERROR(check_active(draft, *pool));
  pool->is_protected = request.is_protected.value_or(pool->is_protected);
  if (const std::optional<uint64_t> quota_bytes = request.quota_bytes) {
    // Puts resume at once under a higher quota. QuotaEnforcer stops them if it is still too low.
    if (*quota_bytes == 0 || *quota_bytes > pool->quota_bytes) pool->has_reached_quota = false;
    pool->quota_bytes = *quota_bytes;
  }
  if (request.failure_domain) {
    RECKON_RETURN_IF_ERROR(change_failure_domain(map, *pool, *request.failure_domain));
  }
  RECKON_RETURN_IF_ERROR(change_replica_count(map, *pool, request.replica_count));
  RECKON_RETURN_IF_ERROR(set_coding(draft, *pool, request.coding));
  RECKON_RETURN_IF_ERROR(change_pg_count(map, *pool, request));
  RECKON_RETURN_IF_ERROR(map.update_pool(*pool));
  draft.edit_map() = std::move(map);
  return pool;
}

// `edit` returns the resulting pool, which the log keeps for a repeated request.
template <typename Function>
Task<Result<PoolInfo>> commit_pool_edit(ChangeExecutor& changes, ChangeOrigin origin,
                                        std::string description, Function edit) {
  const Result<AdminChange> change = co_await changes.commit_change(
      std::move(origin), std::move(description), [&](StateDraft& draft, AdminChange& entry) {
        return edit(draft).map([&](const PoolInfo& pool) { entry.pool = pool; });
      });
  RECKON_CO_RETURN_IF_ERROR(change);
  if (change->pool) co_return *change->pool;
  co_return make_error(ErrorCode::InvalidArgument, "the request has the id of another change");
}

}  // namespace

Task<Result<PoolInfo>> PoolAdminService::handle_request(CreatePoolRequest request) {
  const bool is_public = request.bucket && request.bucket->is_public;
  const Result<PoolInfo> pool = co_await commit_pool_edit(
      changes_, request.origin,
      fmt::format("create {}pool {:?}{}", is_public ? "public " : "", request.name,
                  describe_coding(request.coding)),
      [&](StateDraft& draft) { return create_pool(draft, context_, request); });
  // A gateway refuses an anonymous request from its cached directory, with no wait for a newer one.
  if (pool && is_public) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return pool;
}

Task<Result<PoolInfo>> PoolAdminService::handle_request(UpdatePoolRequest request) {
  if (request.quota_bytes > 0U) {
    RECKON_CO_RETURN_IF_ERROR(co_await quotas_.measure_pool(request.pool));
  }
  co_return co_await commit_pool_edit(
      changes_, request.origin,
      fmt::format(
          "set pool {}{}{}{}{}{}{}{}", describe_pool(*context_.state.get_map(), request.pool),
          describe_setting("protected", request.is_protected),
          describe_setting("quota_bytes", request.quota_bytes),
          describe_setting("pg_count", request.pg_count),
          describe_setting("replica_count", request.replica_count),
          describe_setting("autoscale", request.is_autoscaled),
          request.failure_domain
              ? fmt::format(" failure_domain={}", format_failure_domain(*request.failure_domain))
              : "",
          describe_coding(request.coding)),
      [&](StateDraft& draft) { return update_pool(draft, request); });
}

}  // namespace reckon
