// Crashes, pauses, restarts and clock faults.

#include <spdlog/spdlog.h>

#include "simulation/campaign/fault_context.h"

namespace reckon::simulation {
namespace {

// The rates of two clocks differ by at most twice this fraction.
constexpr double kMaxClockDrift = 0.02;

enum class Outage : uint8_t { Kill, PowerLoss, Pause, Isolation };

Outage draw_outage(FaultContext& context) {
  return context.random.draw_element(
      {Outage::Kill, Outage::PowerLoss, Outage::Pause, Outage::Isolation});
}

void begin_outage(FaultContext& context, SimulatedServer& server, Outage outage) {
  constexpr std::array kNames = {"kill", "cut the power of", "pause", "isolate"};
  spdlog::info("{} {}", kNames.at(static_cast<size_t>(outage)), server.get_name());
  if (outage == Outage::Pause) return server.get_process().pause();
  if (outage == Outage::Isolation) return context.network.isolate_machine(server.get_machine());
  server.crash(outage == Outage::Kill ? CrashMode::Kill : CrashMode::PowerLoss);
  context.supervisor.prevent_restart(server);
}

void end_outage(FaultContext& context, SimulatedServer& server, Outage outage) {
  spdlog::info("end the outage of {}", server.get_name());
  if (outage == Outage::Pause) return server.get_process().resume();
  if (outage == Outage::Isolation) return context.network.rejoin_machine(server.get_machine());
  context.supervisor.allow_restart(server);
}

Task<void> run_outage(FaultContext& context, SimulatedServer* server, Outage outage) {
  begin_outage(context, *server, outage);
  co_await context.sleep_for_fault_duration();
  end_outage(context, *server, outage);
}

template <Outage kOutage>
Task<void> fail_one_server(FaultContext& context) {
  return run_outage(context, &context.draw_server(), kOutage);
}

Task<void> fail_at_protocol_step(FaultContext& context) {
  SimulatedServer* const server = co_await context.wait_for_protocol_step();
  co_await run_outage(context, server, draw_outage(context));
}

Task<void> crash_in_disk_operation(FaultContext& context) {
  SimulatedProcess& process = context.draw_server().get_process();
  const CrashMode mode = context.draw_crash_mode();
  process.crash_after_disk_operations(context.random.draw_integer(0, 30), mode);
  co_await context.sleep_for(3s);
  process.crash_after_disk_operations(SIZE_MAX, mode);
}

Task<void> cut_all_power(FaultContext& context) {
  for (SimulatedServer* server : context.cluster.get_servers()) {
    context.tasks.spawn(run_outage(context, server, Outage::PowerLoss));
  }
  co_return;
}

Task<void> fail_most_monitors(FaultContext& context) {
  for (SimulatedMonitor& monitor : context.cluster.get_monitors()) {
    if (context.random.draw_bool(0.75)) {
      context.tasks.spawn(run_outage(context, &monitor, draw_outage(context)));
    }
  }
  co_return;
}

Task<void> flap_rack(FaultContext& context) {
  const std::string rack = context.draw_node().get_options().rack;
  const Outage outage = draw_outage(context);
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : context.cluster.get_nodes()) {
    if (node.get_options().rack == rack) nodes.push_back(&node);
  }
  for (uint64_t count = context.random.draw_integer(2, 5); count > 0; --count) {
    for (SimulatedNode* node : nodes) begin_outage(context, *node, outage);
    co_await context.sleep_for(context.random.draw_duration(10ms, 1200ms));
    for (SimulatedNode* node : nodes) end_outage(context, *node, outage);
    co_await context.sleep_for(context.random.draw_duration(10ms, 800ms));
  }
}

Task<void> run_zone_member_outage(FaultContext& context, SimulatedServer* server, Outage outage,
                                  Duration start_delay, Duration duration) {
  co_await context.sleep_for(start_delay);
  begin_outage(context, *server, outage);
  co_await context.sleep_for(duration);
  end_outage(context, *server, outage);
}

// The servers fail and return together or one after another, and some may survive.
Task<void> fail_zone(FaultContext& context) {
  const Outage outage = draw_outage(context);
  const Duration max_spread = context.random.draw_element<Duration>({0s, 0s, 200ms, 2s});
  const Duration duration =
      context.random.draw_log_uniform_duration(300ms, context.max_fault_duration);
  const double fraction = context.random.draw_element({1.0, 1.0, 0.8});
  for (SimulatedServer* const server : context.draw_zone_servers()) {
    if (!context.random.draw_bool(fraction)) continue;
    const Duration start_delay = context.random.draw_duration(0s, max_spread);
    context.tasks.spawn(
        run_zone_member_outage(context, server, outage, start_delay,
                               duration + context.random.draw_duration(0s, max_spread)));
  }
  co_return;
}

Task<void> hand_over_node(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  SimulatedProcess& process = node.get_process();
  if (!node.is_running() || !context.stopping_processes.insert(&process).second) co_return;
  spdlog::info("hand over {}", node.get_name());
  process.defer([&node, &process] {
    node.get_storage_node()->hand_over(
        [&process] { process.crash_from_callback(CrashMode::Kill); });
  });
  co_await context.keep_stopped(&node);
  while (process.is_running()) co_await context.sleep_for(100ms);
}

// Short pauses, as when a hypervisor takes the cores of a machine away.
Task<void> slow_down_machine(FaultContext& context) {
  SimulatedNode& node = context.draw_node();
  spdlog::info("slow down {}", node.get_name());
  const Duration max_pause = context.random.draw_element<Duration>({30ms, 100ms, 400ms});
  const Duration end_time = context.cluster.get_time() + context.random.draw_duration(1s, 6s);
  while (context.cluster.get_time() < end_time) {
    SimulatedProcess& process = node.get_process();
    // Another fault may have paused it for longer.
    const bool was_paused = process.is_paused();
    process.pause();
    co_await context.sleep_for(context.random.draw_duration(0s, max_pause));
    if (!was_paused) process.resume();
    co_await context.sleep_for(context.random.draw_duration(0s, 40ms));
  }
}

Task<void> pause_client(FaultContext& context) {
  auto& clients = context.cluster.get_clients();
  SimulatedProcess& process =
      clients[context.random.draw_integer(0, clients.size() - 1)].get_process();
  process.pause();
  co_await context.sleep_for_fault_duration();
  process.resume();
}

Task<void> change_clocks(FaultContext& context) {
  for (SimulatedServer* server : context.cluster.get_servers()) {
    server->get_machine().get_clock().set_drift(
        context.random.draw_element({-kMaxClockDrift, 0.0, kMaxClockDrift}));
  }
  const Duration step = context.random.draw_duration(-48h, 48h);
  context.draw_machine().get_clock().step_wall_time(step);
  co_return;
}

// The cluster time follows, so the requests in flight expire. The leases of a monitor would not
// survive such a step.
Task<void> advance_node_clock(FaultContext& context) {
  const Duration step = context.random.draw_duration(1s, 2 * kRequestLifetime);
  context.draw_node().get_machine().get_clock().advance_time(step);
  co_return;
}

}  // namespace

std::vector<Fault> list_process_faults() {
  return {{"kill", fail_one_server<Outage::Kill>},
          {"power_loss", fail_one_server<Outage::PowerLoss>},
          {"pause", fail_one_server<Outage::Pause>},
          {"isolation", fail_one_server<Outage::Isolation>},
          {"failure_at_protocol_step", fail_at_protocol_step},
          {"crash_in_disk_operation", crash_in_disk_operation},
          {"cluster_power_loss", cut_all_power},
          {"monitor_majority_failure", fail_most_monitors},
          {"rack_flap", flap_rack},
          {"zone_outage", fail_zone},
          {"handover", hand_over_node},
          {"slow_machine", slow_down_machine},
          {"client_pause", pause_client},
          {"monotonic_clock_step", advance_node_clock},
          {"clock_change", change_clocks}};
}

}  // namespace reckon::simulation
