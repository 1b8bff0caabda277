#include "node/pool_activity_reporter.h"

namespace reckon {

PoolActivityReporter::PoolActivityReporter(NodeId node_id, Scheduler& scheduler, Store& store,
                                           const MapFollower& maps, ClientService& clients,
                                           MonitorClient& monitors)
    : node_id_(node_id),
      scheduler_(scheduler),
      store_(store),
      maps_(maps),
      clients_(clients),
      monitors_(monitors) {
  tasks_.spawn(send_reports());
}

Task<void> PoolActivityReporter::send_reports() {
  using Request = ReportPoolActivityRequest;
  Request last_report;
  MonotonicTime report_time = scheduler_.get_time();
  MonotonicTime sample_time = report_time;
  while (true) {
    co_await sleep_for(scheduler_, Request::kMinInterval);
    const MonotonicTime now = scheduler_.get_time();
    const Duration duration = now - std::exchange(sample_time, now);
    const PoolLoads loads = clients_.take_pool_loads();
    if (!maps_.get_map() ||
        std::ranges::none_of(maps_.get_map()->get_pools(), &PoolInfo::is_autoscaled))
      continue;
    Request report{node_id_, measure_pools(loads, duration)};
    const bool is_due = !report.pools.empty() && now - report_time >= Request::kMaxInterval;
    if (report.pools == last_report.pools && !is_due) continue;
    if (!co_await monitors_.call_leader(report)) continue;
    last_report = std::move(report);
    report_time = now;
  }
}

std::map<PoolId, PoolActivity> PoolActivityReporter::measure_pools(const PoolLoads& loads,
                                                                   Duration duration) const {
  std::map<PoolId, PoolActivity> pools;
  for (const PgId pg : store_.list_pgs()) {
    const PgContents contents = store_.get_contents(pg);
    if (contents.digest.version_count == 0) continue;
    pools[pg.pool] += {contents.usage.size_bytes + contents.upload_bytes + contents.overhead_bytes,
                       contents.digest.version_count};
  }
  const auto compute_rate = [&](uint64_t count) {
    return static_cast<uint64_t>(static_cast<double>(count) / (duration / 1.0s));
  };
  for (const auto& [id, load] : loads) {
    if (maps_.get_map()->find_pool(id) == nullptr) continue;
    pools[id] += {.requests_per_second = compute_rate(load.get_request_count()),
                  .bytes_per_second = compute_rate(load.get_total_bytes())};
  }
  return pools;
}

}  // namespace reckon
