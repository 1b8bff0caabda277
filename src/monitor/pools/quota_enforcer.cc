#include "monitor/pools/quota_enforcer.h"

#include "monitor/admin/names.h"

namespace reckon {
namespace {

// Scaling the mean replica to the pg count is exact if every pg has equally many in `sample`.
bool has_reached_quota(const PoolInfo& pool, UsageSample sample) {
  return pool.quota_bytes > 0 &&
         static_cast<double>(sample.size_bytes) * pool.pg_count >=
             static_cast<double>(pool.quota_bytes) * static_cast<double>(sample.replica_count);
}

}  // namespace

QuotaEnforcer::QuotaEnforcer(const MonitorContext& context, ChangeExecutor& changes)
    : context_(context), changes_(changes) {
  tasks_.spawn(enforce_quotas());
}

Task<void> QuotaEnforcer::enforce_quotas() {
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.quota_interval);
    const MapPointer map = context_.state.get_map();
    if (std::ranges::none_of(map->get_pools(), &PoolInfo::quota_bytes)) continue;
    const SampleUsageRequest::Reply samples = co_await collect_samples(map);
    for (const auto& [id, sample] : samples) {
      const PoolInfo* const pool = context_.state.get_map()->find_pool(id);
      if (pool != nullptr && pool->has_reached_quota != has_reached_quota(*pool, sample)) {
        co_await update_pool(*pool, sample);
      }
    }
  }
}

Task<void> QuotaEnforcer::update_pool(PoolInfo pool, UsageSample sample) {
  std::string description =
      fmt::format("pool {} {} its quota", describe_pool(*context_.state.get_map(), pool.id),
                  pool.has_reached_quota ? "is below" : "has reached");
  const auto edit = [&](StateDraft& draft) -> Result<void> {
    Result<PoolInfo> current_pool = draft.get_map().get_pool(pool.id);
    RECKON_RETURN_IF_ERROR(current_pool);
    current_pool->has_reached_quota = has_reached_quota(*current_pool, sample);
    return draft.edit_map().update_pool(*current_pool);
  };
  std::ignore =
      co_await changes_.commit_edit({changes_.generate_change_id()}, std::move(description), edit);
}

Task<SampleUsageRequest::Reply> QuotaEnforcer::collect_samples(MapPointer map) const {
  std::vector<Future<Result<SampleUsageRequest::Reply>>> calls;
  for (const NodeInfo& node : map->get_nodes()) {
    if (!map->get_liveness(node.id).is_up) continue;
    calls.push_back(context_.messenger.call({node.id, node.address}, SampleUsageRequest{},
                                            {context_.options.quota_interval}));
  }
  SampleUsageRequest::Reply totals;
  for (const auto& call : calls) {
    const Result<SampleUsageRequest::Reply> samples = co_await call;
    if (!samples) continue;
    for (const auto& [id, sample] : *samples) totals[id] += sample;
  }
  co_return totals;
}

}  // namespace reckon
