#pragma once

#include "monitor/admin/change_executor.h"
#include "protocol/quota_messages.h"

namespace reckon {

// Sets and clears PoolInfo::has_reached_quota from the usage that the nodes report, on the leader.
// It sends nothing while no pool has a quota.
class QuotaEnforcer {
 public:
  QuotaEnforcer(const MonitorContext& context, ChangeExecutor& changes);

 private:
  Task<void> enforce_quotas();
  Task<void> update_pool(PoolInfo pool, UsageSample sample);
  Task<SampleUsageRequest::Reply> collect_samples(MapPointer map) const;

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  TaskScope tasks_;
};

}  // namespace reckon
