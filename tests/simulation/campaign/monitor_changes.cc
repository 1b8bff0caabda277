// The loss and rebuild of the monitors' state.

#include <spdlog/spdlog.h>

#include "simulation/campaign/fault_context.h"
#include "simulation/cluster/simulated_rebuild.h"

namespace reckon::simulation {
namespace {

// Longer than any fault that needs no monitor.
constexpr Duration kOutageDuration = 1min;

// Declares the stopped nodes lost, and each node for which the command then asks.
Task<void> run_rebuild(FaultContext& context, SimulatedMonitor& survivor) {
  RebuildOptions options;
  for (const SimulatedNode& node : context.cluster.get_nodes()) {
    if (!node.is_running()) options.lost_node_ids.insert(node.get_id());
  }
  while (true) {
    const Result<RebuildSummary> summary = co_await start_rebuild(survivor, options);
    co_await context.sleep_for(1ms);
    survivor.crash(context.draw_crash_mode());
    if (summary) co_return;
    auto& nodes = context.cluster.get_nodes();
    const auto emptied = std::ranges::find_if(nodes, [&](const SimulatedNode& node) {
      return summary.error().message.starts_with(
          fmt::format("node {} runs on a new directory", node.get_id()));
    });
    RECKON_ASSERT(emptied != nodes.end(), "P1: the rebuild failed: {}", summary.error().message);
    options.lost_node_ids.insert(emptied->get_id());
  }
}

// Stops the cluster while the last faults are in progress, and rebuilds the monitors from an old
// copy of one. The restart would hide a stuck process from the final check, so few runs have this.
Task<void> rebuild_monitors(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedMonitor& survivor = cluster.get_monitors().front();
  if (std::exchange(context.has_drawn_rebuild, true) || survivor.is_damaged() ||
      !context.random.draw_bool(0.3)) {
    co_return;
  }
  DiskSnapshot old_disk = survivor.get_disk().take_snapshot();
  co_await context.sleep_for(std::max<Duration>(context.end_time - cluster.get_time(), 0s));
  co_await context.wait_for_protocol_step();
  // History needs the result of each pool change, which a rebuild can lose.
  if (context.is_cycling_pool) co_return;
  spdlog::info("stop every server for a rebuild");
  for (SimulatedServer* server : cluster.get_servers()) {
    context.supervisor.prevent_restart(*server);
    server->crash(context.draw_crash_mode());
  }
  co_await context.sleep_for(kOutageDuration);

  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    if (context.random.draw_bool()) monitor.wipe_disk();
  }
  survivor.restore_disk(std::move(old_disk));
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (context.random.draw_bool(0.4) && context.budget.reserve_damage(node)) node.wipe_disk();
    context.supervisor.allow_restart(node);
  }
  co_await context.sleep_for(1s);
  co_await run_rebuild(context, survivor);
  context.acknowledged_keys.clear();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    context.supervisor.allow_restart(monitor);
  }
}

}  // namespace

std::vector<Fault> list_monitor_changes() { return {{"monitor_rebuild", rebuild_monitors}}; }

}  // namespace reckon::simulation
