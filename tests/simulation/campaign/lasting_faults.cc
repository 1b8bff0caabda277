#include "simulation/campaign/lasting_faults.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "simulation/campaign/fault_context.h"
#include "simulation/checks/service_checker.h"

namespace reckon::simulation {
namespace {

class LastingFaults {
 public:
  LastingFaults(CheckedCluster& cluster, const SimulatedClient& client)
      : cluster_(cluster), random_(cluster.get_random()), machines_{&client.get_machine()} {
    for (const SimulatedServer* server : cluster.get_servers()) {
      machines_.push_back(&server->get_machine());
    }
    draw_faulty_monitors();
    draw_core_nodes();
  }

  const std::set<NodeId>& get_core_nodes() const { return core_nodes_; }

  // Some faults strike while the cluster reacts to the earlier ones.
  void inject_faults() {
    const Duration max_interval = random_.draw_element<Duration>({0s, 0s, 300ms, 2s});
    if (random_.draw_bool(0.2)) {
      SimulatedNode& node = cluster_.get_node(random_.draw_element(core_nodes_));
      spdlog::info("lasting faults: restart {}", node.get_name());
      node.crash();
      node.start();
    }
    if (faulty_servers_.empty()) return;
    for (int count = random_.draw_element({1, 2, 4, 8, 16}); count > 0; --count) {
      cluster_.run_for(random_.draw_duration(0s, max_interval));
      SimulatedServer& server = *random_.draw_element(faulty_servers_);
      if (random_.draw_bool(0.15)) {
        stop_server(server);
      } else if (random_.draw_bool(0.15)) {
        separate_nodes();
      } else {
        block_links(server.get_machine(), draw_peers());
      }
    }
  }

  // P1 takes precedence while a monitor is missing, unless the core can witness the return of one
  // of its nodes: with R nodes that stayed up, or with as many that stayed in as are outside it.
  // See journal/absent-rack.md.
  bool may_lack_witnesses() const {
    if (are_all_monitors_connected()) return false;
    std::set<NodeId> up_nodes = core_nodes_;
    std::set<NodeId> in_nodes = core_nodes_;
    for (const MapPointer& map : cluster_.list_maps_since(first_map_->get_epoch())) {
      for (const NodeId id : core_nodes_) {
        const NodeLiveness liveness = map->get_liveness(id);
        if (!liveness.is_up || liveness.boot_id != first_map_->get_liveness(id).boot_id) {
          up_nodes.erase(id);
        }
        if (!liveness.is_up && !liveness.is_in) in_nodes.erase(id);
      }
    }
    return up_nodes.size() < cluster_.get_options().pool.replica_count &&
           in_nodes.size() < first_map_->get_nodes().size() - core_nodes_.size();
  }

  void end_faults() {
    cluster_.get_network().heal_partitions();
    for (SimulatedServer* server : stopped_servers_) {
      server->is_running() ? server->get_process().resume() : server->start();
    }
  }

 private:
  using Machines = SimulatedNetwork::Machines;

  bool are_all_monitors_connected() const {
    const SimulatedNetwork& network = cluster_.get_network();
    for (const SimulatedServer* monitor : monitors_) {
      if (std::ranges::count(stopped_servers_, monitor) > 0) return false;
      for (const SimulatedServer* peer : monitors_) {
        if (!network.is_reachable(monitor->get_machine(), peer->get_machine()) ||
            network.is_port_blocked(monitor->get_machine(), peer->get_machine())) {
          return false;
        }
      }
    }
    return true;
  }

  void draw_faulty_monitors() {
    for (const MonitorInfo& member : first_map_->get_monitors()) {
      monitors_.push_back(&cluster_.get_monitors().at(member.id.value));
    }
    const auto leader = std::ranges::find(monitors_, cluster_.find_leader());
    const size_t first_index = leader != monitors_.end() && random_.draw_bool()
                                   ? leader - monitors_.begin()
                                   : random_.draw_integer(0, monitors_.size() - 1);
    for (size_t offset = 0; offset < (monitors_.size() - 1) / 2; ++offset) {
      faulty_servers_.push_back(monitors_[(first_index + offset) % monitors_.size()]);
    }
  }

  void draw_core_nodes() {
    std::map<uint64_t, const NodeInfo*> shuffled_nodes;
    for (const NodeInfo& node : first_map_->get_nodes())
      shuffled_nodes[random_.draw_bits()] = &node;
    const double fraction = random_.draw_element({0.0, 0.3, 0.7});
    std::set<std::pair<std::string, std::string>> hosts;
    for (const auto& [rank, node] : shuffled_nodes) {
      if (hosts.size() >= cluster_.get_options().pool.replica_count &&
          !random_.draw_bool(fraction)) {
        faulty_servers_.push_back(&cluster_.get_node(node->id));
        continue;
      }
      core_nodes_.insert(node->id);
      if (first_map_->get_liveness(node->id).is_in && node->weight > 0) {
        hosts.emplace(node->rack, node->host);
      }
    }
    spdlog::info("lasting faults: the core has nodes {}", fmt::join(core_nodes_, ", "));
  }

  void stop_server(SimulatedServer& server) {
    if (std::ranges::count(stopped_servers_, &server) > 0) return;
    stopped_servers_.push_back(&server);
    const bool is_paused = random_.draw_bool(0.3);
    spdlog::info("lasting faults: {} {}", is_paused ? "pause" : "crash", server.get_name());
    if (is_paused) return server.get_process().pause();
    server.crash(random_.draw_element({CrashMode::Kill, CrashMode::PowerLoss}));
  }

  // Both sides keep their links with the monitors.
  void separate_nodes() {
    Machines peers;
    for (const NodeId id : core_nodes_) peers.push_back(&cluster_.get_node(id).get_machine());
    if (random_.draw_bool()) peers.push_back(machines_.front());
    for (const SimulatedServer* server : faulty_servers_) {
      if (cluster_.find_node(&server->get_machine())) block_links(server->get_machine(), peers);
    }
  }

  Machines draw_peers() {
    const double fraction = random_.draw_element({0.1, 0.3, 0.6, 0.9, 1.0});
    Machines peers = machines_;
    std::erase_if(peers, [&](const SimulatedMachine*) { return !random_.draw_bool(fraction); });
    return peers;
  }

  void block_links(const SimulatedMachine& machine, const Machines& peers) {
    const bool is_port = random_.draw_bool();
    const double outbound_fraction = random_.draw_element({0.0, 0.5, 1.0});
    for (const SimulatedMachine* source : peers) {
      const SimulatedMachine* destination = &machine;
      if (random_.draw_bool(outbound_fraction)) std::swap(source, destination);
      spdlog::info("lasting faults: block {} from {} to {}", is_port ? "the port" : "packets",
                   source->get_name(), destination->get_name());
      (cluster_.get_network().*(is_port ? &SimulatedNetwork::block_port
                                        : &SimulatedNetwork::block_link))(*source, *destination);
    }
  }

  CheckedCluster& cluster_;
  SeededRandom& random_;
  const MapPointer first_map_ = cluster_.get_latest_map();
  // The client's, and then the servers'.
  Machines machines_;
  // The members in the committed map.
  std::vector<SimulatedMonitor*> monitors_;
  std::set<NodeId> core_nodes_;
  std::vector<SimulatedServer*> faulty_servers_;
  std::vector<SimulatedServer*> stopped_servers_;
};

}  // namespace

void check_service_during_lasting_faults(CheckedCluster& cluster, bool starts_split) {
  cluster.wait_until(check_convergence);
  SeededRandom& random = cluster.get_random();
  SimulatedClient& client =
      random.draw_bool(0.25) ? cluster.add_client() : cluster.get_clients().front();
  LastingFaults faults(cluster, client);
  ServiceChecker checker(cluster, client, faults.get_core_nodes());
  if (starts_split && cluster.wait_for(request_split(cluster, cluster.get_options().pool.name))) {
    cluster.run_for(random.draw_log_uniform_duration(100us, 300ms));
  }
  faults.inject_faults();
  checker.set_exemption([&faults] { return faults.may_lack_witnesses(); });
  const Duration stall = checker.check_service(random.draw_element<Duration>({6s, 6s, 6s, 25s}));
  ++get_event_counter(fmt::format("simulator_lasting_fault_stall_below_{}s", stall / 1s + 1));
  faults.end_faults();
}

}  // namespace reckon::simulation
