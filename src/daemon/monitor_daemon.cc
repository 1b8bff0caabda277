#include "daemon/daemon_runtime.h"
#include "daemon/data_directory.h"
#include "daemon/target_discovery.h"
#include "monitor/monitor.h"

namespace reckon {
namespace {

Result<void> check_monitor_health(const Monitor& monitor) {
  const paxos::Status status = monitor.get_paxos_status();
  if (monitor.get_statistics().is_voting && status.leader && !status.is_disk_stalled) return {};
  return make_error(ErrorCode::Unavailable, "not in a quorum: {}", status.waiting_for);
}

void add_node_counts(MetricSet& metrics, const ClusterMap& map) {
  std::map<std::string, size_t> counts = {{"up", 0}, {"down", 0}, {"out", 0}};
  size_t slow_count = 0;
  for (const NodeInfo& node : map.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.id);
    slow_count += liveness.is_slow;
    ++counts[!liveness.is_in ? "out" : liveness.is_up ? "up" : "down"];
  }
  metrics.add_gauge("reckon_cluster_slow_nodes",
                    "Nodes that are up, but in no replica set because they are slow.", slow_count);
  for (const auto& [state, count] : counts) {
    metrics.add_gauge("reckon_cluster_nodes", "Storage nodes, by state.", count,
                      {{"state", state}});
  }
}

void add_quota_metrics(MetricSet& metrics, const ClusterMap& map) {
  for (const PoolInfo& pool : map.get_pools()) {
    metrics.add_gauge("reckon_pool_quota_bytes", "The pool's quota, or 0.", pool.quota_bytes,
                      {{"pool", pool.name}});
  }
  for (const PoolInfo& pool : map.get_pools()) {
    metrics.add_gauge("reckon_pool_full", "1 if the pool refuses puts because of its quota.",
                      pool.has_reached_quota, {{"pool", pool.name}});
  }
}

void add_pg_metrics(MetricSet& metrics, const PgSummary& pgs) {
  for (const PgState state : kPgStates) {
    metrics.add_gauge("reckon_cluster_pgs", "Placement groups, by state.", pgs.get_count(state),
                      {{"state", std::string(get_pg_state_name(state))}});
  }
  metrics.add_gauge("reckon_cluster_unavailable_pgs",
                    "Placement groups that do not serve every operation.",
                    pgs.get_unavailable_count());
  metrics.add_gauge("reckon_cluster_has_spare_shards",
                    "1 if all erasure-coded data has more than k shards on nodes that are up.",
                    pgs.min_spare_slot_count.value_or(1) > 0);
  metrics.add_gauge("reckon_cluster_misplaced_pgs",
                    "Placement groups with too many shards on one host, rack or zone.",
                    pgs.misplaced_pg_count);
  if (pgs.min_copy_count) {
    metrics.add_gauge("reckon_cluster_fewest_copies",
                      "The fewest copies of any data on nodes that are up.", *pgs.min_copy_count);
  }
}

void add_monitor_metrics(MetricSet& metrics, const Monitor& monitor) {
  const MonitorStatistics statistics = monitor.get_statistics();
  const MapPointer map = monitor.get_map();
  metrics.add_gauge("reckon_monitor_leader", "1 on the leader.", monitor.is_leader());
  metrics.add_gauge("reckon_monitor_voting", "0 until a restarted monitor has recovered.",
                    statistics.is_voting);
  if (!map) return;
  metrics.add_gauge("reckon_monitor_epoch", "The last committed epoch.", map->get_epoch().value);
  if (!monitor.is_leader()) return;

  const int64_t majority_size = statistics.monitor_count / 2 + 1;
  metrics.add_gauge("reckon_cluster_quorum_margin",
                    "Further monitors that can fail without the loss of the quorum.",
                    static_cast<int64_t>(statistics.quorum_count) - majority_size);
  metrics.add_gauge("reckon_cluster_held_down_nodes", "Nodes held down because they flap.",
                    statistics.held_down_node_count);
  metrics.add_gauge("reckon_cluster_witnesses_confirmed",
                    "0 while a restart of the monitors could undo a change of the set of nodes.",
                    statistics.are_witnesses_confirmed);
  add_node_counts(metrics, *map);
  add_quota_metrics(metrics, *map);
  if (statistics.is_healthy) {
    metrics.add_gauge("reckon_cluster_healthy", "1 if the health is ok.", *statistics.is_healthy);
    metrics.add_gauge("reckon_cluster_warnings", "Warnings in the status.",
                      statistics.warning_count);
  }
  if (statistics.pgs) add_pg_metrics(metrics, *statistics.pgs);
}

}  // namespace

Result<void> run_monitor_daemon(const DaemonArguments& arguments) {
  const Result<MonitorConfig> config = build_monitor_config(arguments);
  RECKON_RETURN_IF_ERROR(config);
  const Result<MountPoint> mount_point = find_mount_point(arguments);
  RECKON_RETURN_IF_ERROR(mount_point);
  MonitorOptions options = config->monitor;
  options.mount_point = *mount_point;
  options.zone = arguments.zone.value_or("");

  const auto runtime = DaemonRuntime::open("monitor", arguments, config->daemon);
  RECKON_RETURN_IF_ERROR(runtime);
  EventLoop& loop = (*runtime)->get_loop();
  loop.disable_spinning();
  const auto monitor =
      Monitor::start(options, loop, (*runtime)->get_transport(), (*runtime)->get_file_system());
  RECKON_RETURN_IF_ERROR(monitor);
  loop.handle_termination_signals([&] { loop.stop(); });
  TargetDiscovery discovery((*monitor)->get_messenger());
  const auto list_targets = [&](Callback<Result<std::string>> on_done) {
    // After an error, Prometheus keeps its previous list.
    const MapPointer map = (*monitor)->get_map();
    if (!map) return on_done(make_error(ErrorCode::Unavailable, "the monitor has no map yet"));
    discovery.list_targets(map, std::move(on_done));
  };
  return (*runtime)->run_loop((*monitor)->get_messenger(),
                              {[&](MetricSet& metrics) { add_monitor_metrics(metrics, **monitor); },
                               [&] { return check_monitor_health(**monitor); }, list_targets});
}

}  // namespace reckon
