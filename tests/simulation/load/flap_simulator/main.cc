// Prints the latencies of a full-size cluster on one contended machine, while a rack flaps, the
// monitors elect a leader or a tenth of the nodes are slow. See journal/contended-host.md.

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/event_counter.h"
#include "simulation/load/flap_simulator/copy_meter.h"
#include "simulation/load/open_loop_load.h"
#include "simulation/load/shared_disk.h"

namespace reckon::simulation {
namespace {

struct FlapOptions {
  uint64_t seed = 1;
  std::string fault = "pause";
  uint32_t node_count = 600;
  uint32_t rack_count = 15;
  uint32_t zone_count = 0;
  uint32_t monitor_count = 3;
  std::optional<unsigned> node_kill_second;
  uint32_t pg_count = 32768;
  size_t client_count = 4;
  double rate = 10'000;
  double write_fraction = 0.1;
  uint64_t object_count = 0;
  size_t object_kib = 4;
  double zipf_exponent = 0;
  double link_mbit = 0;
  SimulatedCpuOptions cpu{.core_count = 26};
  bool has_shared_monitor_cores = false;
  bool has_separate_machines = false;
  uint32_t machine_node_count = 1;
  size_t machine_core_count = 1;
  unsigned max_steal_ms = 50;
  double slow_steal_fraction = 0.5;
  unsigned max_slow_steal_ms = 80;
  double slow_machine_share = 0;
  double burst_probability = 0;
  double burst_steal_fraction = 0.3;
  double monitor_steal_fraction = 0;
  double monitor_slowdown = 1;
  uint32_t max_slow_percent = SlowNodeOptions().max_percent;
  unsigned max_sync_ms = 1;
  unsigned shared_sync_rate = 0;
  unsigned max_latency_us = 500;
  double stall_probability = 0;
  unsigned warmup_seconds = 6;
  unsigned period_seconds = 10;
  unsigned duration_seconds = 20;
  unsigned purge_seconds = 600;
  unsigned idle_peering_ms = 1;
  bool is_peering_lazy = false;
  bool prints_events = false;

  double get_link_bytes_per_second() const { return link_mbit * 1e6 / 8; }
  bool has_slow_nodes() const { return fault.ends_with("slow"); }
};

ClusterOptions make_cluster_options(const FlapOptions& flap) {
  ClusterOptions options{.monitor_count = flap.monitor_count,
                         .node_count = flap.node_count,
                         .rack_count = flap.rack_count,
                         .zone_count = flap.zone_count,
                         .pool = {.name = "default", .pg_count = flap.pg_count},
                         .is_damping_enabled = false,
                         .network = {.min_latency = flap.max_latency_us * 100ns,
                                     .max_latency = flap.max_latency_us * 1us,
                                     .stall_probability = flap.stall_probability},
                         .disk = {.max_latency = flap.max_sync_ms * 1ms},
                         .store = kLoadStoreOptions};
  if (flap.link_mbit > 0) options.network.tcp.emplace();
  if (flap.zone_count > 0) options.pool.failure_domain = FailureDomain::Zone;
  options.node.pg.purge_interval = flap.purge_seconds * 1s;
  options.node.pg.idle_peering_interval = flap.idle_peering_ms * 1ms;
  if (flap.is_peering_lazy) options.node.pg.eager_peering_write_age = 0s;
  options.monitor.slow_nodes.max_percent = flap.max_slow_percent;
  SimulatedCpuOptions cpu = flap.cpu;
  cpu.max_steal_duration = flap.max_steal_ms * 1ms;
  if (flap.has_shared_monitor_cores) {
    options.shared_cpu = cpu;
    return options;
  }
  options.node_cpus = {flap.node_count, cpu};
  cpu.core_count = 1;
  options.monitor_cpus = {1, flap.machine_node_count > 1 ? SimulatedCpuOptions{} : cpu};
  options.monitor_cpus.cpu.slowdown *= flap.monitor_slowdown;
  cpu.core_count = flap.machine_core_count;
  if (flap.has_separate_machines) options.node_cpus = {flap.machine_node_count, cpu};
  return options;
}

std::vector<SimulatedServer*> select_faulty_servers(SimulatedCluster& cluster,
                                                    const FlapOptions& flap) {
  if (flap.fault == "election") return {cluster.find_leader()};
  if (flap.fault != "pause" && flap.fault != "kill" && flap.fault != "cut-off") return {};
  std::vector<SimulatedServer*> servers;
  std::string zone;
  if (flap.zone_count > 0) {
    const uint32_t zone_index = cluster.find_leader()->get_options().id.value % flap.zone_count;
    zone = fmt::format("zone{}", zone_index);
    for (uint32_t id = zone_index; id < flap.monitor_count; id += flap.zone_count) {
      servers.push_back(&cluster.get_monitors()[id]);
    }
  }
  for (SimulatedNode& node : cluster.get_nodes()) {
    const NodeOptions& options = node.get_options();
    if (zone.empty() ? options.rack == "rack0" : options.zone == zone) servers.push_back(&node);
  }
  return servers;
}

// The fault lasts for the first half of each period.
void start_flapping(SimulatedCluster& cluster, const FlapOptions& flap) {
  const Duration period = flap.period_seconds * 1s;
  for (SimulatedServer* const server : select_faulty_servers(cluster, flap)) {
    if (flap.fault == "kill") {
      server->crash();
      cluster.schedule_event(period / 2, [server] { server->start(); });
    } else if (flap.fault == "cut-off") {
      cluster.get_network().isolate_machine(server->get_machine());
      cluster.schedule_event(period / 2, [&cluster, server] {
        cluster.get_network().rejoin_machine(server->get_machine());
      });
    } else {
      server->get_process().pause();
      cluster.schedule_event(period / 2, [server] { server->get_process().resume(); });
    }
  }
  cluster.schedule_event(period, [&] { start_flapping(cluster, flap); });
}

void kill_serving_node(SimulatedCluster& cluster) {
  std::ranges::find_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
    return cluster.get_latest_map()->is_eligible(node.get_id(), Eligibility::UpAndIn);
  })->crash();
}

void set_steal(const SimulatedServer& server, double fraction, unsigned max_duration_ms) {
  SimulatedCpuOptions& cpu = server.get_machine().get_cpu()->get_options();
  cpu.steal_fraction = fraction;
  cpu.max_steal_duration = max_duration_ms * 1ms;
}

// Draws the steal of each machine for the next second, as on contended hosts.
void draw_steal(SimulatedCluster& cluster, const FlapOptions& flap) {
  SeededRandom slow_machines(flap.seed);
  for (uint32_t id = 0; id < flap.node_count; id += flap.machine_node_count) {
    const SimulatedNode& node = cluster.get_node(NodeId{id});
    if (slow_machines.draw_bool(flap.slow_machine_share)) {
      set_steal(node, flap.slow_steal_fraction, flap.max_slow_steal_ms);
    } else if (cluster.get_random().draw_bool(flap.burst_probability)) {
      set_steal(node, flap.burst_steal_fraction, flap.max_slow_steal_ms);
    } else {
      set_steal(node, flap.cpu.steal_fraction, flap.max_steal_ms);
    }
  }
}

// Gives the monitors' machines steal that is evenly spaced up to `monitor_steal_fraction`, in
// descending order from the current leader.
void slow_down_monitors(SimulatedCluster& cluster, const FlapOptions& flap) {
  const uint32_t leader_id = cluster.find_leader()->get_options().id.value;
  for (uint32_t rank = 0; rank < flap.monitor_count; ++rank) {
    set_steal(cluster.get_monitors()[(leader_id + rank) % flap.monitor_count],
              flap.monitor_steal_fraction * (flap.monitor_count - rank) / flap.monitor_count,
              flap.max_slow_steal_ms);
  }
}

void limit_node_links(SimulatedCluster& cluster, double bytes_per_second) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    node.get_machine().set_link(std::make_shared<SimulatedLink>(
        SimulatedLinkOptions{.packets_per_second = 1e6, .bytes_per_second = bytes_per_second}));
  }
}

// Kills a rack, and declares it lost once its pgs have substitutes.
Task<void> destroy_rack(SimulatedCluster& cluster, std::optional<CopyMeter>& meter) {
  std::set<NodeId> node_ids;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_options().rack != "rack0") continue;
    node.crash();
    node_ids.insert(node.get_id());
  }
  co_await sleep_for(cluster.get_admin_process(), 6s);
  meter.emplace(cluster);
  const auto result =
      co_await cluster.call_admin(ChangeNodesRequest{NodeAction::DeclareLost, node_ids});
  RECKON_ASSERT(result, "{}", result.error().message);
}

Task<void> enable_coding(SimulatedCluster& cluster) {
  const CodingChange coding{ErasureProfile{8, 3}, /*encode_after=*/1s, /*min_coded_size_bytes=*/1};
  const auto result =
      co_await cluster.call_admin(UpdatePoolRequest{.pool = PoolId{1}, .coding = coding});
  RECKON_ASSERT(result, "{}", result.error().message);
}

// Drains a rack for the first half of each period.
Task<void> repeat_drains(SimulatedCluster& cluster, Duration period) {
  std::set<NodeId> node_ids;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_options().rack == "rack0") node_ids.insert(node.get_id());
  }
  while (true) {
    for (const NodeAction action : {NodeAction::Drain, NodeAction::CancelDrain}) {
      const Duration end_time = cluster.get_time() + period / 2;
      const auto result = co_await cluster.call_admin(ChangeNodesRequest{action, node_ids});
      RECKON_ASSERT(result, "{}", result.error().message);
      co_await sleep_for(cluster.get_admin_process(), end_time - cluster.get_time());
    }
  }
}

// Gives the `index`th tenth of the nodes the slow steal, and the others the normal one. The next
// tenth follows after each period if the set moves.
void select_slow_nodes(SimulatedCluster& cluster, const FlapOptions& flap, uint32_t index) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    const bool is_slow = node.get_id().value * 10 / flap.node_count == index % 10;
    set_steal(node, is_slow ? flap.slow_steal_fraction : flap.cpu.steal_fraction,
              is_slow ? flap.max_slow_steal_ms : flap.max_steal_ms);
  }
  if (flap.fault != "moving-slow") return;
  cluster.schedule_event(flap.period_seconds * 1s,
                         [&, index] { select_slow_nodes(cluster, flap, index + 1); });
}

// Returns the events since the call that had the same `previous_counts`.
std::string format_new_events(std::map<std::string, uint64_t>& previous_counts) {
  std::string text;
  for (const auto& [name, count] : get_event_counts()) {
    const uint64_t increase = count - std::exchange(previous_counts[name], count);
    if (increase > 0) text += fmt::format(" {}={}", name, increase);
  }
  return text;
}

void run_flap(const FlapOptions& flap) {
  SimulatedCluster cluster(flap.seed, make_cluster_options(flap));
  cluster.start();
  RECKON_ASSERT(measure_convergence_time(cluster, 5min), "the new cluster did not converge");
  if (flap.shared_sync_rate > 0) share_disk_among_nodes(cluster, flap.shared_sync_rate);
  OpenLoopLoad load(cluster, flap.client_count, flap.write_fraction);
  if (flap.object_count > 0) load.preload_objects(flap.object_count, flap.object_kib * kKiB);
  load.set_zipf_exponent(flap.zipf_exponent);
  if (flap.link_mbit > 0) limit_node_links(cluster, flap.get_link_bytes_per_second());
  std::optional<CopyMeter> copies(cluster);
  const SimulatedCpu& cpu = *cluster.get_nodes().back().get_machine().get_cpu();
  const size_t core_count =
      flap.has_separate_machines ? flap.machine_core_count : flap.cpu.core_count;
  const unsigned end_second = flap.warmup_seconds + flap.duration_seconds;
  std::map<std::string, uint64_t> event_counts;
  std::vector<std::string> details;
  TaskScope admin_task;
  for (unsigned second = 0; second < end_second; ++second) {
    if (flap.slow_machine_share + flap.burst_probability > 0) draw_steal(cluster, flap);
    if (second == flap.warmup_seconds && flap.monitor_steal_fraction > 0) {
      slow_down_monitors(cluster, flap);
    }
    if (second == flap.warmup_seconds) start_flapping(cluster, flap);
    if (second == flap.node_kill_second) kill_serving_node(cluster);
    if (second == flap.warmup_seconds && flap.fault == "drain") {
      admin_task.spawn(repeat_drains(cluster, flap.period_seconds * 1s));
    }
    if (second == flap.warmup_seconds && flap.fault == "encode") {
      admin_task.spawn(enable_coding(cluster));
    }
    if (second == flap.warmup_seconds && flap.fault == "destroy") {
      admin_task.spawn(destroy_rack(cluster, copies));
    }
    if (second == (flap.fault == "slow" ? 0 : flap.warmup_seconds) && flap.has_slow_nodes()) {
      select_slow_nodes(cluster, flap, /*index=*/0);
    }
    const Duration used_time = cpu.get_used_time();
    const size_t connection_count = cluster.get_network().get_connection_count();
    // The clients open their connections while the rate rises.
    load.run_at_rate(flap.rate * std::min(1.0, 2.0 * (second + 1) / flap.warmup_seconds), 1s);
    details.push_back(fmt::format("cpu={}% connections={}{}",
                                  (cpu.get_used_time() - used_time) / (core_count * 10ms),
                                  cluster.get_network().get_connection_count() - connection_count,
                                  flap.prints_events ? format_new_events(event_counts) : ""));
  }
  load.finish_operations();
  for (unsigned second = 0; second < end_second; ++second) {
    std::cout << second << " s: " << load.summarize_interval(second * 1s, (second + 1) * 1s) << ' '
              << details[second] << '\n';
  }
  const LoadSummary summary = load.summarize_interval(flap.warmup_seconds * 1s, end_second * 1s);
  std::cout << "after the warm-up: " << summary
            << " longest_success=" << format_latency(summary.longest_success)
            << " marked_down=" << get_event_counts()["monitor_node_marked_down"]
            << " marked_slow=" << get_event_counts()["monitor_node_marked_slow"]
            << " waited_for_peering=" << get_event_counts()["pg_request_waited_for_peering"]
            << " encoded=" << get_event_counts()["pg_record_encoded"]
            << " copied_pages=" << get_event_counts()["pg_page_copied"] << '\n'
            << copies->format_summary(flap.get_link_bytes_per_second()) << '\n';
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Runs a simulated cluster whose nodes share cores with steal, during a fault.");
  app.option_defaults()->always_capture_default();
  FlapOptions flap;
  app.add_option("--seed", flap.seed);
  app.add_option(
         "--fault", flap.fault,
         "Pauses, kills, cuts off, drains or destroys a rack, gives the pool an erasure "
         "code, pauses the monitor leader, or slows down a fixed or moving tenth of the nodes")
      ->check(CLI::IsMember({"pause", "kill", "cut-off", "drain", "destroy", "encode", "election",
                             "slow", "moving-slow", "none"}));
  app.add_option("--node-kill-at", flap.node_kill_second, "Kills one more node in this second");
  app.add_option("--monitors", flap.monitor_count)->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--nodes", flap.node_count)->check(CLI::Range(4, 1000));
  app.add_option("--racks", flap.rack_count)->check(CLI::Range(4, 1000));
  app.add_option("--zones", flap.zone_count, "A pause, kill or cut-off hits the leader's zone")
      ->check(CLI::Range(0, 5));
  app.add_option("--pgs", flap.pg_count)->check(CLI::PositiveNumber);
  app.add_option("--clients", flap.client_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", flap.rate, "Operations per second")->check(CLI::PositiveNumber);
  app.add_option("--write-fraction", flap.write_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--objects", flap.object_count, "Preloaded; the load then uses only these");
  app.add_option("--object-kib", flap.object_kib, "Their size")->check(CLI::Range(1, 1024));
  app.add_option("--zipf", flap.zipf_exponent, "The exponent of the keys' distribution")
      ->check(CLI::Range(0.0, 0.99));
  app.add_option("--link-mbit", flap.link_mbit, "Of each node, after the preload; 0 for no limit");
  app.add_option("--cores", flap.cpu.core_count, "Of all nodes together")
      ->check(CLI::PositiveNumber);
  auto* const shared = app.add_flag("--shared", flap.has_shared_monitor_cores,
                                    "Monitors and clients use those cores too");
  app.add_flag("--separate", flap.has_separate_machines, "The nodes have separate machines instead")
      ->excludes(shared);
  app.add_option("--machine-nodes", flap.machine_node_count, "With --separate, nodes per machine")
      ->check(CLI::PositiveNumber);
  app.add_option("--machine-cores", flap.machine_core_count, "With --separate, cores per machine")
      ->check(CLI::PositiveNumber);
  app.add_option("--slowdown", flap.cpu.slowdown)->check(CLI::PositiveNumber);
  app.add_option("--steal", flap.cpu.steal_fraction)->check(CLI::Range(0.0, 0.9));
  app.add_option("--steal-ms", flap.max_steal_ms, "The longest interval of steal")
      ->check(CLI::PositiveNumber);
  app.add_option("--slow-steal", flap.slow_steal_fraction, "As --steal, for the slow nodes")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--slow-steal-ms", flap.max_slow_steal_ms)->check(CLI::PositiveNumber);
  app.add_option("--slow-machines", flap.slow_machine_share, "The share with --slow-steal")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--bursts", flap.burst_probability,
                 "The share of the machines with --burst-steal, drawn in each second")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--burst-steal", flap.burst_steal_fraction)->check(CLI::Range(0.0, 0.9));
  app.add_option("--monitor-steal", flap.monitor_steal_fraction,
                 "The leader's steal after the warm-up; the other monitors have less")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--monitor-slowdown", flap.monitor_slowdown, "Emulates a larger cluster")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-slow-percent", flap.max_slow_percent, "As monitor.max_slow_node_percent");
  app.add_option("--sync-ms", flap.max_sync_ms, "The longest disk operation")
      ->check(CLI::PositiveNumber);
  app.add_option("--sync-rate", flap.shared_sync_rate,
                 "Syncs a second of a disk that all nodes share; 0 for no limit");
  app.add_option("--latency-us", flap.max_latency_us, "The longest one-way network delay");
  app.add_option("--stalls", flap.stall_probability, "The share of frames that are retransmitted")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--warmup", flap.warmup_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--period", flap.period_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--duration", flap.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--purge-interval", flap.purge_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--idle-peering-ms", flap.idle_peering_ms, "Between two idle pgs that peer");
  app.add_flag("--lazy-peering", flap.is_peering_lazy, "No pg peers ahead of its next write");
  app.add_flag("--events", flap.prints_events, "Also prints the event counts of each second");
  CLI11_PARSE(app, argument_count, arguments);
  if (flap.has_slow_nodes() && !flap.has_separate_machines) {
    return app.exit(CLI::RequiresError("--fault " + flap.fault, "--separate"));
  }
  run_flap(flap);
  return 0;
}

}  // namespace
}  // namespace reckon::simulation

int main(int argument_count, char** arguments) {
  return reckon::simulation::run_program(argument_count, arguments);
}
