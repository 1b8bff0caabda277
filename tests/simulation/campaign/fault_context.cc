#include "simulation/campaign/fault_context.h"

#include "map/pg_layout.h"

namespace reckon::simulation {

FaultContext::FaultContext(CheckedCluster& target, Duration duration)
    : cluster(target),
      history(target.get_history()),
      network(target.get_network()),
      random(target.get_random()),
      budget(target),
      supervisor(target),
      end_time(target.get_time() + duration),
      max_fault_duration(random.draw_element<Duration>({1s, 3s, 3s, 12s})) {
  network.add_frame_observer(guard.bind([this](const SentFrame& sent) {
    message_types.insert(sent.frame.type);
    if (!step_waiters.contains(sent.frame.type) || random.draw_bool()) return;
    SimulatedServer* const server =
        cluster.find_server(random.draw_element({sent.source, sent.destination}));
    if (!server) return;
    cluster.schedule_event(random.draw_element<Duration>({0ms, 0ms, 500us, 2ms}),
                           std::bind_front(step_waiters.extract(sent.frame.type).mapped(), server));
  }));
}

Task<void> FaultContext::sleep_for(Duration duration) {
  return reckon::sleep_for(cluster.get_admin_process(), duration);
}

Task<void> FaultContext::sleep_for_fault_duration() {
  return sleep_for(random.draw_bool(0.3)
                       ? random.draw_log_uniform_duration(1ms, 300ms)
                       : random.draw_log_uniform_duration(300ms, max_fault_duration));
}

Task<SimulatedServer*> FaultContext::wait_for_protocol_step() {
  const Future<SimulatedServer*> server;
  step_waiters.emplace(draw_message_type(), server.get_callback());
  cluster.schedule_event(2s, std::bind_front(server.get_callback(), &draw_server()));
  co_return co_await server;
}

Task<void> FaultContext::keep_stopped(SimulatedServer* server) {
  supervisor.prevent_restart(*server);
  co_await sleep_for_fault_duration();
  supervisor.allow_restart(*server);
}

PgId FaultContext::get_target_pg() const {
  const PgId first_pg{PoolId{1}, 0};
  const MapPointer map = cluster.get_latest_map();
  const PoolInfo* const pool = map ? map->find_pool(first_pg.pool) : nullptr;
  return pool ? get_pg(*pool, get_hash_range(*pool, first_pg).last) : first_pg;
}

std::vector<SimulatedNode*> FaultContext::list_target_holders() {
  std::vector<SimulatedNode*> nodes;
  if (const PgRecord* const record = cluster.find_pg_record(get_target_pg())) {
    for (const Holder& holder : record->holders) nodes.push_back(&cluster.get_node(holder.node_id));
  }
  return nodes;
}

SimulatedNode& FaultContext::draw_node() {
  const std::vector<SimulatedNode*> holders = list_target_holders();
  if (!holders.empty() && random.draw_bool(0.6)) return *random.draw_element(holders);
  return cluster.get_nodes()[random.draw_integer(0, cluster.get_nodes().size() - 1)];
}

SimulatedMonitor& FaultContext::draw_monitor() {
  SimulatedMonitor* const leader = cluster.find_leader();
  if (leader && random.draw_bool(0.4)) return *leader;
  return cluster.get_monitors()[random.draw_integer(0, cluster.get_monitors().size() - 1)];
}

SimulatedServer& FaultContext::draw_server() {
  if (random.draw_bool(0.25)) return draw_monitor();
  return draw_node();
}

std::vector<SimulatedServer*> FaultContext::draw_zone_servers() {
  const NodeOptions& drawn = draw_node().get_options();
  const auto label = drawn.zone.empty() ? &NodeOptions::rack : &NodeOptions::zone;
  std::vector<SimulatedServer*> servers;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_options().*label == drawn.*label) servers.push_back(&node);
  }
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    if (monitor.get_options().zone == drawn.*label) servers.push_back(&monitor);
  }
  return servers;
}

SimulatedMachine& FaultContext::draw_machine() {
  if (random.draw_bool(0.85)) return draw_server().get_machine();
  return cluster.get_clients()[random.draw_integer(0, cluster.get_clients().size() - 1)]
      .get_machine();
}

}  // namespace reckon::simulation
