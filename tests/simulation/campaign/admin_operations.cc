// Topology changes by an operator, who repeats a command until it succeeds.

#include <spdlog/spdlog.h>

#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

constexpr size_t kMaxAddedNodeCount = 3;

template <typename Request>
Task<typename Request::Reply> repeat_until_success(FaultContext& context, Request request) {
  while (true) {
    auto reply = co_await context.cluster.call_admin(request);
    if (reply) co_return std::move(*reply);
    context.last_admin_error = reply.error().message;
    spdlog::info("admin request of type {} failed: {}", Request::kType, reply.error().message);
    co_await context.sleep_for(500ms);
  }
}

Task<void> change_node(FaultContext& context, NodeAction action, const SimulatedNode& node) {
  constexpr std::array kNames = {"drain", "cancel the drain of", "replace", "declare lost",
                                 "remove"};
  spdlog::info("{} {}", kNames.at(static_cast<size_t>(action)), node.get_name());
  co_await repeat_until_success(context, ChangeNodesRequest{action, {node.get_id()}});
}

bool is_in_map(FaultContext& context, const SimulatedNode& node) {
  const MapPointer map = context.cluster.get_latest_map();
  return map && map->find_node(node.get_id());
}

Task<void> add_node(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  if (cluster.get_nodes().size() < cluster.get_options().node_count + kMaxAddedNodeCount) {
    cluster.add_node();
  }
  co_return;
}

Task<void> reweight_node(FaultContext& context) {
  const NodeId id = context.draw_node().get_id();
  const uint32_t weight =
      context.random.draw_element({kUnitWeight / 16, kUnitWeight, 8 * kUnitWeight});
  co_await context.cluster.call_admin(SetWeightsRequest{.weights = {{id, weight}}}, 2s);
}

// Moves pgs off a node that is up and holds a lease, but cannot learn of the change.
Task<void> reweight_isolated_node(FaultContext& context) {
  const SimulatedNode& node = context.draw_node();
  context.network.isolate_machine(node.get_machine());
  for (const uint32_t weight : {kUnitWeight / 256, kUnitWeight}) {
    co_await context.cluster.call_admin(SetWeightsRequest{.weights = {{node.get_id(), weight}}},
                                        2s);
    co_await context.sleep_for_fault_duration();
  }
  context.network.rejoin_machine(node.get_machine());
}

// The supervisor restarts a removed node, which joins again with its old store once its drain is
// cancelled.
Task<void> drain_node(FaultContext& context) {
  const SimulatedNode& node = context.draw_node();
  if (!is_in_map(context, node) || !context.budget.reserve_removal(node)) co_return;
  co_await change_node(context, NodeAction::Drain, node);
  co_await context.sleep_for_fault_duration();
  if (context.random.draw_bool()) {
    co_return co_await change_node(context, NodeAction::CancelDrain, node);
  }
  // The attempts are limited, because the reply may be lost and the node may then have joined
  // again.
  spdlog::info("remove {}", node.get_name());
  for (int attempt_count = 0; attempt_count < 20; ++attempt_count) {
    if (co_await context.cluster.call_admin(
            ChangeNodesRequest{NodeAction::Remove, {node.get_id()}})) {
      co_await context.sleep_for_fault_duration();
      co_return co_await change_node(context, NodeAction::CancelDrain, node);
    }
    co_await context.sleep_for(300ms);
  }
}

Task<void> destroy_node(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  if (!is_in_map(context, node) || !context.budget.reserve_damage(node) ||
      !context.budget.reserve_removal(node)) {
    co_return;
  }
  spdlog::info("destroy {}", node.get_name());
  context.supervisor.prevent_restart(node);
  node.crash(CrashMode::PowerLoss);
  node.wipe_disk();
  co_await context.sleep_for_fault_duration();
  co_await change_node(context, NodeAction::DeclareLost, node);
  if (context.random.draw_bool()) co_await change_node(context, NodeAction::Remove, node);
}

// Declares a store lost although it later returns.
Task<void> declare_node_lost_wrongly(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  if (!context.budget.reserve_damage(node)) co_return;
  spdlog::info("stop {} and declare it lost", node.get_name());
  context.supervisor.prevent_restart(node);
  node.crash();
  co_await context.sleep_for(100ms);
  const NodeAction action =
      context.random.draw_element({NodeAction::Replace, NodeAction::DeclareLost});
  co_await context.cluster.call_admin(ChangeNodesRequest{action, {node.get_id()}}, 2s);
  co_await context.sleep_for_fault_duration();
  context.supervisor.allow_restart(node);
}

void update_configured_monitor(SimulatedCluster& cluster, const MonitorInfo& info) {
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    monitor.get_options().monitors.at(info.id.value) = info;
  }
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_options().monitor_addresses.at(info.id.value) = info.address;
  }
  cluster.get_monitors().at(info.id.value).get_options().listen_address = info.address;
}

}  // namespace

// Only the last monitor moves, so that clients with the first configuration still find the others.
Task<void> replace_monitor(FaultContext& context) {
  SimulatedMonitor& monitor = context.cluster.get_monitors().back();
  if (context.has_resized_monitors || !context.budget.reserve_damage(monitor) ||
      std::exchange(context.has_replaced_monitor, true)) {
    co_return;
  }
  spdlog::info("replace {}", monitor.get_name());
  context.supervisor.prevent_restart(monitor);
  monitor.crash(context.draw_crash_mode());
  monitor.wipe_disk();
  const MonitorInfo info{monitor.get_options().id, monitor.get_name() + ":7001"};
  SimulatedProcess& command =
      context.cluster.add_machine("operator").start_process(make_test_key(Role::Monitor));
  while (!co_await context.cluster.call_admin(ReplaceMonitorRequest{info})) {
    // The other monitors may have restarted, and wait for this one because witnesses are missing.
    const Address address = context.draw_monitor().get_options().listen_address;
    std::ignore = co_await command.get_messenger().call(
        address, DeclareMonitorLostRequest{info.id, /*accepts_data_loss=*/true}, {});
    co_await context.sleep_for(500ms);
  }
  update_configured_monitor(context.cluster, info);
  context.supervisor.allow_restart(monitor);
}

std::vector<Fault> list_admin_operations() {
  return {{"node_addition", add_node},
          {"node_reweight", reweight_node},
          {"isolated_node_reweight", reweight_isolated_node},
          {"node_drain", drain_node},
          {"node_destruction", destroy_node},
          {"wrong_node_lost", declare_node_lost_wrongly},
          {"monitor_replacement", replace_monitor}};
}

}  // namespace reckon::simulation
