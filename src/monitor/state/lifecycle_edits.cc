#include "monitor/state/lifecycle_edits.h"

#include "monitor/state/expiry_clock.h"

namespace reckon {
namespace {

void replace_actions(PoolLifecycle& lifecycle, const std::vector<LifecycleRule>& rules) {
  ++lifecycle.version;
  lifecycle.actions.clear();
  for (const LifecycleRule& rule : rules) {
    if (rule.is_enabled) lifecycle.actions.push_back(rule.action);
  }
}

}  // namespace

Result<void> set_lifecycle_rules(StateDraft& draft, const UpdateBucketRequest& request) {
  const std::vector<LifecycleRule>& rules = *request.lifecycle_rules;
  Result<PoolInfo> pool = draft.get_map().get_pool(request.pool);
  RECKON_RETURN_IF_ERROR(pool);
  if (pool->lifecycle || !rules.empty()) {
    PoolLifecycle lifecycle =
        pool->lifecycle.value_or(PoolLifecycle{.first_cluster_time_seconds = UINT32_MAX});
    if (request.cluster_time && lifecycle.first_cluster_time_seconds == UINT32_MAX) {
      const Duration run_time = draft.get_cluster_record().clocks.expiry_run_time;
      const ExpiryTime time =
          run_time == 0s ? *request.cluster_time
                         : ExpiryClock::convert_run_time(run_time + ExpiryClock::kCommitInterval);
      lifecycle.first_cluster_time_seconds = time.time_since_epoch().count();
    }
    replace_actions(lifecycle, rules);
    pool->lifecycle = std::move(lifecycle);
    RECKON_RETURN_IF_ERROR(draft.edit_map().update_pool(*pool));
  }
  draft.edit_bucket(request.pool).lifecycle_rules = rules;
  return {};
}

void disable_lifecycle_rules(BucketTable& buckets, MapSettings& map_settings) {
  for (auto& [pool, settings] : buckets.settings) {
    for (LifecycleRule& rule : settings.lifecycle_rules) rule.is_enabled = false;
  }
  for (PoolInfo& pool : map_settings.pools) {
    if (pool.lifecycle) replace_actions(*pool.lifecycle, {});
  }
}

}  // namespace reckon
