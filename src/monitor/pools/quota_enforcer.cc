#include "monitor/pools/quota_enforcer.h"

#include "monitor/admin/names.h"
#include "monitor/node_caller.h"

namespace reckon {
namespace {

// A node that has failed is marked down before it misses this many samples.
constexpr size_t kStaleSampleCount = 2;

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

std::vector<std::string> QuotaEnforcer::list_warnings() const {
  std::set<NodeId> node_ids;
  for (const auto& [id, count] : missed_sample_counts_) {
    if (count >= kStaleSampleCount) node_ids.insert(id);
  }
  if (node_ids.empty()) return {};
  return {fmt::format("quotas may be stale: the monitor leader gets no usage report from {}",
                      format_node_ids(node_ids))};
}

Task<void> QuotaEnforcer::enforce_quotas() {
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.quota_interval);
    const MapPointer map = context_.state.get_map();
    if (std::ranges::none_of(map->get_pools(), &PoolInfo::quota_bytes)) {
      missed_sample_counts_.clear();
      continue;
    }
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

Task<SampleUsageRequest::Reply> QuotaEnforcer::collect_samples(MapPointer map) {
  TaskScope scope;
  std::map<NodeId, Future<Result<SampleUsageRequest::Reply>>> calls;
  for (const NodeInfo& node : map->get_nodes()) {
    if (!map->get_liveness(node.id).is_up) continue;
    calls[node.id] =
        start_task(scope, call_node(context_, {node.id, node.address}, SampleUsageRequest{},
                                    {context_.options.quota_interval}));
  }
  SampleUsageRequest::Reply totals;
  std::map<NodeId, size_t> missed_counts;
  for (const auto& [node_id, call] : calls) {
    const Result<SampleUsageRequest::Reply> samples = co_await call;
    if (!samples) {
      missed_counts[node_id] = missed_sample_counts_[node_id] + 1;
      continue;
    }
    for (const auto& [id, sample] : *samples) totals[id] += sample;
  }
  missed_sample_counts_ = std::move(missed_counts);
  co_return totals;
}

}  // namespace reckon
