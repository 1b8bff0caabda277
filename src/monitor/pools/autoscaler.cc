#include "monitor/pools/autoscaler.h"

#include "map/split_rules.h"
#include "monitor/pools/pg_limit.h"
#include "monitor/state/names.h"

namespace reckon {

Autoscaler::Autoscaler(const MonitorContext& context, ChangeExecutor& changes,
                       const LivenessService& liveness, PoolSplitter& splitter)
    : context_(context), changes_(changes), liveness_(liveness), splitter_(splitter) {
  tasks_.spawn(scale_pools());
}

Task<Result<ReportPoolActivityRequest::Reply>> Autoscaler::handle_request(
    ReportPoolActivityRequest request) {
  if (context_.state.get_map()->find_node(request.node_id) != nullptr) {
    NodeActivity& node = nodes_[request.node_id];
    node.report_time = context_.scheduler.get_time();
    replace_report(node, std::move(request.pools));
  }
  co_return ReportPoolActivityRequest::Reply{};
}

void Autoscaler::replace_report(NodeActivity& node, std::map<PoolId, PoolActivity> pools) {
  for (const auto& [id, activity] : node.pools) pools_[id] += -activity;
  node.pools = std::move(pools);
  for (const auto& [id, activity] : node.pools) pools_[id] += activity;
}

void Autoscaler::expire_reports() {
  const MonotonicTime now = context_.scheduler.get_time();
  for (auto& [id, node] : nodes_) {
    if (now - node.report_time > 3 * ReportPoolActivityRequest::kMaxInterval) {
      replace_report(node, {});
    }
  }
  absl::erase_if(nodes_, [](const auto& entry) { return entry.second.pools.empty(); });
  std::erase_if(pools_, [](const auto& entry) { return entry.second == PoolActivity{}; });
}

ClusterActivity Autoscaler::measure_cluster(const ClusterMap& map) const {
  ClusterActivity cluster;
  uint64_t record_count = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.weight == 0 || !map.is_eligible(node.id, Eligibility::In)) continue;
    ++cluster.node_count;
    if (const auto* const heartbeat = liveness_.get_detector().find_heartbeat(node.id)) {
      cluster.capacity_bytes += heartbeat->report.usage.capacity_bytes;
      record_count += heartbeat->report.usage.object_count;
    }
  }
  for (const PoolInfo& pool : map.get_pools()) cluster.pg_count += get_target_pg_count(pool);
  for (const auto& [id, activity] : pools_) cluster.total += activity;
  // Early in a leadership, the reports of idle nodes are missing.
  cluster.total.record_count = std::max(cluster.total.record_count, record_count);
  return cluster;
}

Task<void> Autoscaler::scale_pools() {
  std::map<PoolId, PoolActivity> previous_pools;
  PoolActivity previous_total;
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.split.autoscale_interval);
    expire_reports();
    const MapPointer map = context_.state.get_map();
    ClusterActivity cluster = pools_.empty() ? ClusterActivity() : measure_cluster(*map);
    std::map<PoolId, PoolActivity> expected_pools;
    for (const auto& [id, activity] : pools_) {
      expected_pools[id] = extrapolate_activity(activity, previous_pools[id]);
    }
    previous_pools = pools_;
    const PoolActivity expected_total =
        extrapolate_activity(cluster.total, std::exchange(previous_total, cluster.total));
    std::vector<std::string> limited_pools;
    for (const PoolInfo& pool : map->get_pools()) {
      const auto activity = pools_.find(pool.id);
      if (!pool.is_autoscaled || pool.phase != PoolPhase::Active || activity == pools_.end() ||
          cluster.node_count == 0) {
        continue;
      }
      const uint32_t pg_count = get_target_pg_count(pool);
      PgCountDecision decision =
          decide_pg_count(pg_count, pool.replica_count, activity->second, cluster);
      // The earlier a bulk load spreads, the less of it is copied.
      const uint32_t spread_count = compute_spread_pg_count(pg_count, pool.replica_count,
                                                            activity->second, cluster.node_count);
      if (spread_count > decision.pg_count) {
        ClusterActivity expected_cluster = cluster;
        expected_cluster.total = expected_total;
        const PgCountDecision expected = decide_pg_count(pg_count, pool.replica_count,
                                                         expected_pools[pool.id], expected_cluster);
        decision.pg_count = std::clamp(expected.pg_count, decision.pg_count, spread_count);
      }
      if (decision.pg_count > pg_count) {
        const Result<Epoch> result = co_await raise_pg_count(pool.id, decision.pg_count);
        if (result && spread_count > pg_count) splitter_.spread_pool(pool.id, spread_count);
        if (result) cluster.pg_count += decision.pg_count - pg_count;
        decision.is_limited |= has_error_code(result, ErrorCode::InvalidArgument) ||
                               has_error_code(result, ErrorCode::NoSpace);
      }
      if (decision.is_limited) limited_pools.push_back(pool.name);
    }
    limited_pools_ = std::move(limited_pools);
  }
}

Task<Result<Epoch>> Autoscaler::raise_pg_count(PoolId id, uint32_t pg_count) {
  const auto edit_map = [id, pg_count](MapEditor& map) -> Result<void> {
    Result<PoolInfo> pool = map.get_pool(id);
    RECKON_RETURN_IF_ERROR(pool);
    if (!pool->is_autoscaled || get_target_pg_count(*pool) >= pg_count) return {};
    RECKON_RETURN_IF_ERROR(set_target_pg_count(map, *pool, pg_count));
    RECKON_RETURN_IF_ERROR(check_pg_limit(*map.build_map(), map.get_settings().pools, *pool));
    return map.update_pool(*pool);
  };
  // A refused change would also get an entry in the log, in every round.
  MapEditor preview(context_.state.get_map());
  RECKON_CO_RETURN_IF_ERROR(edit_map(preview));
  RECKON_COUNT_EVENT("monitor_pool_autoscaled");
  co_return co_await changes_.commit_edit(
      {changes_.generate_change_id()},
      fmt::format("autoscale pool {} to {} pgs", describe_pool(*context_.state.get_map(), id),
                  pg_count),
      [&](StateDraft& draft) {
        MapEditor map = draft.get_map();
        return edit_map(map).map([&] { draft.edit_map() = std::move(map); });
      });
}

std::vector<std::string> Autoscaler::list_warnings() const {
  if (limited_pools_.empty()) return {};
  return {fmt::format(
      "pool {:?}{} has too few pgs for its data or load, and autoscaling cannot add any; delete "
      "unused pools, add nodes, or run `reckon pool set --pgs`",
      limited_pools_.front(),
      limited_pools_.size() > 1 ? fmt::format(", like {} more,", limited_pools_.size() - 1) : "")};
}

}  // namespace reckon
