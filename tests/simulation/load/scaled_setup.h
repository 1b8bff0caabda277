#pragma once

#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {

// A cluster and its independent clients, with the links scaled down as much as the load is. Storage
// machines' links are the bottleneck. Each rack is one machine.
struct ScaledSetup {
  // What an operation on a new connection costs a storage machine's link in its busier direction.
  static constexpr double kPacketsPerOperation = 6;

  uint32_t node_count = 0;
  uint32_t rack_count = 15;
  uint32_t monitor_count = 3;
  size_t client_count = 0;
  // With 0, no client is replaced.
  Duration mean_client_lifetime{};
  // In operations per second. The storage machines' links carry kPacketsPerOperation times as many
  // packets.
  double capacity = 0;
  double normal_rate = 0;
  // Of the full-size setup. They give the packet rates of the monitors and clients, and the weight
  // of background traffic.
  uint32_t real_node_count = 0;
  double real_capacity = 0;
  double client_link_factor = 0;
  Duration max_queue_delay = 300ms;
  // The link of the last storage machine has this share of the others' packet rate.
  double slow_link_factor = 1;
  double write_fraction = 0.1;
  // With 0, all keys are equally popular.
  double zipf_exponent = 0;
  // With 0, gets find no object.
  uint64_t preloaded_key_count = 0;
  size_t object_size = 4 * kKiB;
  // Of each storage machine.
  double bytes_per_second = 400e6;
};

// In both, a client sends each node about two requests in its lifetime at the normal rate.
// Many quiet clients on few nodes.
inline constexpr ScaledSetup kSetupA{.node_count = 60,
                                     .client_count = 450,
                                     .mean_client_lifetime = 60s,
                                     .capacity = 3000,
                                     .normal_rate = 1000,
                                     .real_node_count = 60,
                                     .real_capacity = 120'000,
                                     .client_link_factor = 2};
// Clients with 20 requests a second on many nodes.
inline constexpr ScaledSetup kSetupF{.node_count = 300,
                                     .monitor_count = 5,
                                     .client_count = 75,
                                     .mean_client_lifetime = 30s,
                                     .capacity = 3000,
                                     .normal_rate = 1500,
                                     .real_node_count = 600,
                                     .real_capacity = 800'000,
                                     .client_link_factor = 1};

// Totals since the load began.
struct TrafficCounters {
  size_t success_count = 0;
  size_t send_count = 0;
  size_t monitor_request_count = 0;
  size_t connection_count = 0;
  // Counts each time that a node outside the flapping rack is marked down.
  size_t marked_down_count = 0;
  // On the storage machines' links.
  double packet_count = 0;
  double drop_count = 0;
};

// Runs an open-loop load on a ScaledSetup. The clients start without a map or a connection.
class ScaledRun {
 public:
  explicit ScaledRun(const ScaledSetup& setup, uint64_t seed = 1);

  SimulatedCluster& get_cluster() { return cluster_; }
  OpenLoopLoad& get_load() { return *load_; }
  // Element n has the totals after n seconds.
  const std::vector<TrafficCounters>& get_counters() const { return counters_; }

  // From now on, kills one rack every 10 s and restarts it 5 s later.
  void start_flapping_rack();
  // Drops every packet to and from the clients for `duration`, while the load continues.
  void run_with_clients_cut_off(double operations_per_second, Duration duration);
  // Prints a row for each `interval`. Failures and latencies count where their operations started.
  void print_table(std::ostream& stream, Duration interval) const;

 private:
  void record_counters();
  void count_nodes_marked_down();

  const ScaledSetup setup_;
  SimulatedCluster cluster_;
  std::optional<OpenLoopLoad> load_;
  TrafficCounters totals_;
  std::vector<TrafficCounters> counters_;
  MapPointer checked_map_;
  bool is_rack_flapping_ = false;
};

}  // namespace reckon::simulation
