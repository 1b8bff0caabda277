#pragma once

#include <deque>

#include "client/client_core.h"
#include "map/placement.h"
#include "protocol/admin_messages.h"
#include "rpc/leader_connection.h"
#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

// The CPUs of the machines of one role.
struct RoleCpuOptions {
  // This many consecutive machines share one SimulatedCpu. With 0, their work takes no time.
  uint32_t machines_per_cpu = 0;
  SimulatedCpuOptions cpu;
};

// The links of the machines of one role. They need SimulatedNetworkOptions::tcp.
struct RoleLinkOptions {
  // Machine n uses link n modulo `link_count`. With 0, the machines have no limit.
  uint32_t link_count = 0;
  SimulatedLinkOptions link;
};

struct ClusterOptions {
  uint32_t monitor_count = 3;
  uint32_t node_count = 6;
  // Node n is in rack n modulo `rack_count`.
  uint32_t rack_count = 3;
  // Rack n is in zone n modulo `zone_count`, and monitor n in zone n. 0 means no zones.
  uint32_t zone_count = 0;
  uint32_t nodes_per_host = 1;
  CreatePoolRequest pool{.name = "default", .pg_count = 4};
  bool is_damping_enabled = true;
  SimulatedNetworkOptions network;
  SimulatedDiskOptions disk;
  RoleCpuOptions monitor_cpus;
  RoleCpuOptions node_cpus;
  RoleCpuOptions client_cpus;
  // If set, every monitor, node and client runs on this one CPU instead.
  std::optional<SimulatedCpuOptions> shared_cpu;
  RoleLinkOptions monitor_links;
  RoleLinkOptions node_links;
  RoleLinkOptions client_links;

  // The cluster fills in the ids, addresses and keys.
  MonitorOptions monitor;
  NodeOptions node;
  StoreOptions store{.index_kind = IndexKind::Memory,
                     .locations = {.partition_bit_count = 2},
                     .min_segment_bytes = 8 * kKiB,
                     .max_segment_bytes = 32 * kKiB};
  ClientCoreOptions client;
  FeatureLevel feature_level = kMaxFeatureLevel;
};

// One logical client on its own machine.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedMachine& machine, const ClientCoreOptions& options);

  SimulatedMachine& get_machine() const { return process_.get_machine(); }
  SimulatedProcess& get_process() const { return process_; }
  // These require that the process is running.
  ClientCore& get_core() const { return core_; }
  ClientContext& get_context() const { return context_; }
  const ClientCounters& get_counters() const { return context_.get_counters(); }
  // For coroutines that use the client.
  TaskScope& get_tasks() const { return tasks_; }

 private:
  SimulatedProcess& process_;
  ClientContext& context_;
  ClientCore& core_;
  TaskScope& tasks_;
};

// The production monitors, storage nodes and clients on a simulated runtime. Ids count from 0.
// Tests use CheckedCluster, which adds the checks.
class SimulatedCluster : public Simulation {
 public:
  SimulatedCluster(uint64_t seed, ClusterOptions options);

  // Creates the cluster and its pool, and runs until the monitors have the pool and every node.
  void start();

  const ClusterOptions& get_options() const { return options_; }
  // Applies to the nodes that are added later.
  void set_shard_observer(ShardObserver* observer) { shard_observer_ = observer; }

  // Each starts the process. A spare monitor has an empty directory and is not a member.
  SimulatedMonitor& add_spare_monitor();
  SimulatedNode& add_node();
  SimulatedClient& add_client();

  std::deque<SimulatedMonitor>& get_monitors() { return monitors_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  std::deque<SimulatedClient>& get_clients() { return clients_; }
  // The monitors and the nodes.
  const std::vector<SimulatedServer*>& get_servers() const { return servers_; }
  SimulatedNode& get_node(NodeId id) { return nodes_.at(id.value); }
  // These return null if `machine` has no such server.
  SimulatedServer* find_server(const SimulatedMachine* machine);
  SimulatedNode* find_node(const SimulatedMachine* machine);

  // These inspect the running monitors without a message, and return null if none has an answer.
  SimulatedMonitor* find_leader();
  MapPointer get_latest_map() const;
  const PgRecord* find_pg_record(PgId pg) const;
  const SlotTable* find_slot_table(PgId pg) const;

  // These two use the latest map. `key` is in the first pool.
  PgId locate_key(std::string_view key) const;
  ReplicaSet get_replica_set(PgId pg) const { return compute_replica_set(*get_latest_map(), pg); }

  // A process with an admin key, which also serves as the scheduler of a test's coroutines.
  SimulatedProcess& get_admin_process() const { return admin_process_; }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_admin(Request request, Duration timeout = 10s) {
    auto reply = co_await leader_connection_.call_leader(std::move(request), {timeout});
    if (!reply) co_return forward_error(reply);
    co_return std::move(reply->body);
  }

 private:
  void start_monitors();
  SimulatedMonitor& create_monitor();
  // Adds the machine with the name `role` + `index`. Calls for one role have consecutive indexes.
  SimulatedMachine& add_role_machine(const std::string& role, size_t index,
                                     const RoleCpuOptions& cpus, const RoleLinkOptions& links);

  ClusterOptions options_;
  ClusterId cluster_id_;
  ShardObserver* shard_observer_ = nullptr;
  // The CPU that was created last for each role. The shared one has the empty role.
  std::map<std::string, std::shared_ptr<SimulatedCpu>> latest_cpus_;
  // By role and index.
  std::map<std::pair<std::string, size_t>, std::shared_ptr<SimulatedLink>> links_;
  SimulatedProcess& admin_process_;
  LeaderConnection& leader_connection_;
  std::deque<SimulatedMonitor> monitors_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
  std::vector<SimulatedServer*> servers_;
};

// Returns the pgs of every pool, sorted.
std::vector<PgId> list_all_pgs(const ClusterMap& map);

}  // namespace reckon::simulation
