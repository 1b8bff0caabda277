#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {
namespace {

std::vector<Address> make_monitor_addresses(uint32_t monitor_count) {
  std::vector<Address> addresses(monitor_count);
  for (uint32_t id = 0; id < monitor_count; ++id) addresses[id] = fmt::format("monitor{}:7000", id);
  return addresses;
}

// Returns the highest version of a pg's record or table in any running monitor, or null.
template <typename Value>
const Value* find_latest_value(const std::deque<SimulatedMonitor>& monitors,
                               const Value* (Monitor::*find_value)(PgId) const, PgId pg) {
  const Value* latest = nullptr;
  for (const SimulatedMonitor& monitor : monitors) {
    const Value* value = monitor.get_map() ? (monitor.get_monitor()->*find_value)(pg) : nullptr;
    if (value && (!latest || value->version > latest->version)) latest = value;
  }
  return latest;
}

}  // namespace

SimulatedClient::SimulatedClient(SimulatedMachine& machine, const ClientCoreOptions& options)
    : process_(machine.start_process(make_test_key(Role::Client))),
      context_(process_.create_object<ClientContext>(process_, process_.get_messenger(), options)),
      core_(process_.create_object<ClientCore>(context_)),
      tasks_(process_.create_object<TaskScope>()) {}

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterOptions options)
    : Simulation(seed),
      options_(std::move(options)),
      cluster_id_{get_random().draw_bits()},
      admin_process_(add_machine("admin").start_process(make_test_key(Role::Admin))),
      leader_connection_(admin_process_.create_object<LeaderConnection>(
          admin_process_, admin_process_.get_messenger(),
          make_monitor_addresses(options_.monitor_count))) {
  get_network().get_options() = options_.network;
  options_.node.monitor_addresses = make_monitor_addresses(options_.monitor_count);
  options_.client.monitor_addresses = options_.node.monitor_addresses;
}

void SimulatedCluster::start() {
  start_monitors();
  while (nodes_.size() < options_.node_count) add_node();
  const bool have_nodes_joined = run_until([&] {
    return std::ranges::all_of(nodes_, [](const auto& node) { return node.get_map() != nullptr; });
  });
  RECKON_ASSERT(have_nodes_joined, "the storage nodes did not join the new cluster");
  const auto settings = wait_for(call_admin(UpdateSettingsRequest{options_.is_damping_enabled}));
  RECKON_ASSERT(settings, "cannot change the settings: {}", settings.error().message);
  const auto pool = wait_for(call_admin(options_.pool));
  RECKON_ASSERT(pool, "cannot create the pool: {}", pool.error().message);
}

void SimulatedCluster::start_monitors() {
  ClusterSeed seed{.cluster_id = cluster_id_, .feature_level = options_.feature_level};
  for (uint32_t id = 0; id < options_.monitor_count; ++id) {
    seed.monitors.push_back({MonitorId{id}, options_.node.monitor_addresses[id]});
  }
  for (const Role role : {Role::Client, Role::Node, Role::Monitor, Role::Admin}) {
    seed.access_keys.push_back(make_test_key(role));
  }
  for (const MonitorInfo& info : seed.monitors) {
    SimulatedMachine& machine = create_monitor().get_machine();
    const auto created =
        create_monitor_state(machine.start_process().get_file_system(), info.id, seed);
    RECKON_ASSERT(created, "cannot create monitor {}: {}", info.id, created.error().message);
    machine.crash();
    monitors_.back().start();
  }
}

SimulatedMachine& SimulatedCluster::add_role_machine(const std::string& role, size_t index,
                                                     const RoleCpuOptions& cpus,
                                                     const RoleLinkOptions& links) {
  std::shared_ptr<SimulatedCpu>& cpu = latest_cpus_[options_.shared_cpu ? "" : role];
  if (options_.shared_cpu) {
    if (!cpu) cpu = std::make_shared<SimulatedCpu>(*this, *options_.shared_cpu);
  } else if (cpus.machines_per_cpu > 0 && index % cpus.machines_per_cpu == 0) {
    cpu = std::make_shared<SimulatedCpu>(*this, cpus.cpu);
  }
  SimulatedMachine& machine = add_machine(fmt::format("{}{}", role, index));
  machine.set_cpu(cpu);
  if (links.link_count > 0) {
    std::shared_ptr<SimulatedLink>& link = links_[{role, index % links.link_count}];
    if (!link) link = std::make_shared<SimulatedLink>(links.link);
    machine.set_link(link);
  }
  return machine;
}

SimulatedMonitor& SimulatedCluster::create_monitor() {
  MonitorOptions options = options_.monitor;
  options.id = MonitorId{static_cast<uint32_t>(monitors_.size())};
  for (uint32_t id = 0; const Address& address : make_monitor_addresses(
                            std::max(options_.monitor_count, options.id.value + 1))) {
    options.monitors.push_back({MonitorId{id++}, address});
  }
  options.listen_address = options.monitors[options.id.value].address;
  options.monitor_key = make_test_key(Role::Monitor);
  if (options_.zone_count > 0) options.zone = fmt::format("zone{}", options.id);
  SimulatedMachine& machine =
      add_role_machine("monitor", options.id.value, options_.monitor_cpus, options_.monitor_links);
  machine.get_disk().get_options() = options_.disk;
  servers_.push_back(&monitors_.emplace_back(machine, std::move(options)));
  return monitors_.back();
}

SimulatedMonitor& SimulatedCluster::add_spare_monitor() {
  create_monitor().start();
  return monitors_.back();
}

SimulatedNode& SimulatedCluster::add_node() {
  const auto id = static_cast<uint32_t>(nodes_.size());
  SimulatedMachine& machine = add_role_machine("node", id, options_.node_cpus, options_.node_links);
  machine.get_disk().get_options() = options_.disk;
  NodeOptions options = options_.node;
  StoreOptions store_options = options_.store;
  store_options.cluster_id = options.cluster_id = cluster_id_;
  store_options.node_id = options.node_id = NodeId{id};
  options.listen_address = options.advertised_address = machine.get_address();
  options.rack = fmt::format("rack{}", id % options_.rack_count);
  if (options_.zone_count > 0) {
    options.zone = fmt::format("zone{}", id % options_.rack_count % options_.zone_count);
  }
  options.host =
      fmt::format("{}-host{}", options.rack, id / options_.rack_count / options_.nodes_per_host);
  SimulatedNode& node =
      nodes_.emplace_back(machine, std::move(options), std::move(store_options), shard_observer_);
  servers_.push_back(&node);
  node.start();
  return node;
}

SimulatedClient& SimulatedCluster::add_client() {
  return clients_.emplace_back(
      add_role_machine("client", clients_.size(), options_.client_cpus, options_.client_links),
      options_.client);
}

SimulatedServer* SimulatedCluster::find_server(const SimulatedMachine* machine) {
  for (SimulatedServer* server : servers_) {
    if (&server->get_machine() == machine) return server;
  }
  return nullptr;
}

SimulatedNode* SimulatedCluster::find_node(const SimulatedMachine* machine) {
  return dynamic_cast<SimulatedNode*>(find_server(machine));
}

SimulatedMonitor* SimulatedCluster::find_leader() {
  SimulatedMonitor* leader = nullptr;
  Ballot highest_ballot;
  for (SimulatedMonitor& monitor : monitors_) {
    if (!monitor.get_monitor() || !monitor.get_monitor()->is_leader()) continue;
    const Ballot ballot = monitor.get_monitor()->get_paxos_status().promised_ballot;
    if (ballot < highest_ballot) continue;
    leader = &monitor;
    highest_ballot = ballot;
  }
  return leader;
}

MapPointer SimulatedCluster::get_latest_map() const {
  MapPointer latest;
  for (const SimulatedMonitor& monitor : monitors_) {
    MapPointer map = monitor.get_map();
    if (map && (!latest || map->get_epoch() > latest->get_epoch())) latest = std::move(map);
  }
  return latest;
}

const PgRecord* SimulatedCluster::find_pg_record(PgId pg) const {
  return find_latest_value(monitors_, &Monitor::find_pg_record, pg);
}

const SlotTable* SimulatedCluster::find_slot_table(PgId pg) const {
  return find_latest_value(monitors_, &Monitor::find_slot_table, pg);
}

PgId SimulatedCluster::locate_key(std::string_view key) const {
  return get_pg(*get_latest_map()->find_pool(options_.pool.name), hash_object_name(key));
}

std::vector<PgId> list_all_pgs(const ClusterMap& map) {
  std::vector<PgId> pgs;
  for (const PoolInfo& pool : map.get_pools()) {
    for (const PgId pg : list_pg_ids(pool)) pgs.push_back(pg);
  }
  std::ranges::sort(pgs);
  return pgs;
}

}  // namespace reckon::simulation
