// Wrong monitor directories, replaced processes that return, mixed replica counts and long outages.

#include <spdlog/spdlog.h>

#include "common/stored_value.h"
#include "paxos/disk_format.h"
#include "paxos/replica.h"
#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

// Returns a directory with the first state of cluster `cluster_id`, in a ballot of `generation`.
DiskSnapshot make_first_directory(SimulatedCluster& cluster, ClusterId cluster_id,
                                  uint64_t generation) {
  ClusterSeed seed{.cluster_id = cluster_id, .feature_level = cluster.get_options().feature_level};
  for (uint32_t id = 0; const Address& address : cluster.get_options().node.monitor_addresses) {
    seed.monitors.push_back({MonitorId{id++}, address});
  }
  for (const Role role : {Role::Client, Role::Node, Role::Monitor, Role::Admin}) {
    seed.access_keys.push_back(make_test_key(role));
  }
  SimulatedMachine& machine = cluster.add_machine("operator");
  FileSystem& file_system = machine.start_process().get_file_system();
  RECKON_ASSERT(create_monitor_state(file_system, {}, seed));
  const paxos::Snapshot snapshot =
      decode_stored<paxos::Snapshot>(paxos::read_directory(file_system).value().encoded_snapshot)
          .value();
  RECKON_ASSERT(
      paxos::write_first_snapshot(file_system, {generation}, snapshot.members, snapshot.state));
  return machine.get_disk().take_snapshot();
}

ClusterId get_own_cluster_id(SimulatedCluster& cluster) {
  return cluster.get_nodes().front().get_options().cluster_id;
}

Task<void> replace_directory(FaultContext& context, ClusterId cluster_id, uint64_t generation) {
  SimulatedMonitor& monitor = context.draw_monitor();
  if (!context.budget.reserve_damage(monitor)) co_return;
  spdlog::info("give {} a first directory of cluster {:016x}", monitor.get_name(), cluster_id);
  monitor.restore_disk(make_first_directory(context.cluster, cluster_id, generation));
  if (context.random.draw_bool()) {
    for (SimulatedMonitor& other : context.cluster.get_monitors())
      other.crash(context.draw_crash_mode());
  }
}

Task<void> use_initial_directory(FaultContext& context) {
  return replace_directory(context, get_own_cluster_id(context.cluster), 0);
}

Task<void> use_foreign_directory(FaultContext& context) {
  return replace_directory(context, ClusterId{get_own_cluster_id(context.cluster).value + 1},
                           context.random.draw_element({0, 1000}));
}

// Without a leader, a monitor on a foreign directory does not exit, so the operator empties it.
Task<void> wipe_foreign_directories(FaultContext& context) {
  while (true) {
    co_await context.sleep_for(15s);
    for (SimulatedMonitor& monitor : context.cluster.get_monitors()) {
      const MapPointer map = monitor.get_map();
      if (map && map->get_cluster_id() != get_own_cluster_id(context.cluster)) monitor.wipe_disk();
    }
  }
}

// The former process runs at its old address, on its old directory, until the faults end.
Task<void> restart_replaced_process(FaultContext& context) {
  SimulatedMonitor& monitor = context.cluster.get_monitors().back();
  const MonitorOptions options = monitor.get_options();
  const DiskSnapshot disk = monitor.get_disk().take_snapshot();
  co_await replace_monitor(context);
  if (monitor.get_options().listen_address == options.listen_address) co_return;
  spdlog::info("start the replaced process of {}", monitor.get_name());
  SimulatedMachine& machine = context.cluster.add_machine("replaced");
  machine.get_disk().restore_snapshot(disk);
  SimulatedProcess& process = machine.start_process(options.monitor_key);
  process.adopt_object(
      Monitor::start(options, process, process.get_transport(), process.get_file_system()).value());
  co_await context.sleep_for(std::max<Duration>(context.end_time - context.cluster.get_time(), 0s) +
                             context.max_fault_duration);
  machine.crash();
}

// One monitor is absent for longer than the others wait for the coordinator of a cold start.
Task<void> restart_without_last_monitor(FaultContext& context) {
  SimulatedMonitor& absent = context.cluster.get_monitors().back();
  context.supervisor.prevent_restart(absent);
  for (SimulatedMonitor& monitor : context.cluster.get_monitors())
    monitor.crash(context.draw_crash_mode());
  co_await context.sleep_for(context.random.draw_duration(2s, 12s));
  context.supervisor.allow_restart(absent);
}

Task<void> stop_server_for(FaultContext& context, SimulatedServer* server, Duration duration) {
  context.supervisor.prevent_restart(*server);
  server->crash(context.draw_crash_mode());
  co_await context.sleep_for(duration);
  context.supervisor.allow_restart(*server);
}

// Most servers stop for longer than kRequestLifetime, and some of them return much later.
Task<void> start_long_outage(FaultContext& context) {
  // A rebuild would declare the stopped nodes lost.
  if (!context.random.draw_bool(0.3) || std::exchange(context.has_drawn_rebuild, true)) co_return;
  const Duration duration = context.random.draw_duration(kRequestLifetime, 2 * kRequestLifetime);
  for (SimulatedServer* const server : context.cluster.get_servers()) {
    const int factor = context.random.draw_element({0, 1, 1, 1, 2});
    if (factor > 0) context.tasks.spawn(stop_server_for(context, server, factor * duration));
  }
}

}  // namespace

void add_deployment_faults(FaultContext& context, std::vector<Fault>& faults) {
  context.background_tasks.spawn(wipe_foreign_directories(context));
  const size_t weight = faults.size() / 4 + 1;
  for (const Fault& fault : {Fault{"initial_directory", use_initial_directory},
                             Fault{"foreign_directory", use_foreign_directory},
                             Fault{"replaced_process", restart_replaced_process},
                             Fault{"long_monitor_absence", restart_without_last_monitor},
                             Fault{"long_outage", start_long_outage}}) {
    if (context.random.draw_bool()) faults.insert(faults.end(), weight, fault);
  }
  if (context.random.draw_bool()) return;
  context.temporary_replica_count =
      context.random.draw_integer(1, context.temporary_replica_count - 1);
  context.budget.set_replica_count(context.temporary_replica_count);
  faults.insert(faults.end(), 2 * weight, {"smaller_pool", cycle_pool});
}

}  // namespace reckon::simulation
