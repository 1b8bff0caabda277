#pragma once

#include "monitor/admin/change_executor.h"
#include "protocol/quota_messages.h"

namespace reckon {

// Sets and clears PoolInfo::has_reached_quota from the usage that the nodes report, on the leader.
// It sends nothing while no pool has a quota.
class QuotaEnforcer {
 public:
  QuotaEnforcer(const MonitorContext& context, ChangeExecutor& changes);

  // For `reckon status`.
  std::vector<std::string> list_warnings() const;

 private:
  Task<void> enforce_quotas();
  Task<void> update_pool(PoolInfo pool, UsageSample sample);
  Task<SampleUsageRequest::Reply> collect_samples(MapPointer map);

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  // For each node that is up, how many of the latest samples it has missed, if any.
  std::map<NodeId, size_t> missed_sample_counts_;
  TaskScope tasks_;
};

}  // namespace reckon
