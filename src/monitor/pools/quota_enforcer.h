#pragma once

#include "monitor/state/change_executor.h"
#include "protocol/quota_messages.h"

namespace reckon {

// Sets and clears PoolInfo::has_reached_quota from the usage that the nodes report, on the leader.
// It sends nothing while no pool has a quota. It commits the samples, because a later leader gets
// none of a pg whose members are down.
class QuotaEnforcer {
 public:
  QuotaEnforcer(const MonitorContext& context, ChangeExecutor& changes);

  // Measures every pg of a pool that is about to get a quota, which could otherwise omit the pgs
  // whose members are down. Fails with Unavailable if one is not measured within a few samples.
  Task<Result<void>> measure_pool(PoolId id);

  // For `reckon status`.
  std::vector<std::string> list_warnings() const;

 private:
  // Floating point, so that no sum overflows.
  struct PoolUsage {
    double size_bytes = 0;
    double overhead_bytes = 0;
    // Chunks whose collection is delayed. They are not in `size_bytes`.
    double uncollected_bytes = 0;
    // The fraction of the pool's pgs that the sums cover.
    double coverage = 1;

    bool has_reached_quota(const PoolInfo& pool) const;
  };

  struct UsageHistory {
    // With the uncollected bytes, in the last sample.
    double stored_bytes = 0;
    // Without them. It rises only with `stored_bytes`, because a new member counts every chunk.
    double live_bytes = 0;
    // The highest `live_bytes`, but at most `stored_bytes`.
    double peak_bytes = 0;
  };

  // A pool that is sampled without a quota. The repetitions of a request share it.
  struct PendingPool {
    MonotonicTime start_time;
    MonotonicTime expiry_time;
  };

  Task<void> enforce_quotas();
  // Returns a pg that has had a writable activation but has no sample.
  std::optional<PgId> find_unmeasured_pg(const PoolInfo& pool) const;
  // Adds the uncollected bytes beyond the pool's limit to `usage.size_bytes`.
  void limit_uncollected_bytes(const PoolInfo& pool, PoolUsage& usage);
  Task<void> update_pool(PoolInfo pool, PoolUsage usage);
  // Returns some of the samples that differ significantly from the committed ones.
  PgUsageTable select_changed_samples() const;
  Task<std::map<PoolId, PoolUsage>> measure_usage(MapPointer map);
  // Returns the replies of the nodes that are up and answer in time.
  Task<std::vector<SamplePgUsageRequest::Reply>> collect_samples(MapPointer map);

  const MonitorContext& context_;
  ChangeExecutor& changes_;
  // For each node that is up, how many of the latest samples it has missed, if any.
  std::map<NodeId, size_t> missed_sample_counts_;
  // The last sample of each pg.
  PgUsageTable pg_usage_;
  std::map<PoolId, UsageHistory> histories_;
  std::map<PoolId, PendingPool> pending_pools_;
  TaskScope tasks_;
};

}  // namespace reckon
