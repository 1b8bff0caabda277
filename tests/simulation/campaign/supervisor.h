#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Restarts stopped servers, as a service manager would. Aborts if one stopped with an error that no
// injected fault explains.
class Supervisor {
 public:
  explicit Supervisor(SimulatedCluster& cluster) : cluster_(cluster) {}

  // The server is not restarted until each call has been followed by allow_restart().
  void prevent_restart(const SimulatedServer& server) { ++prevention_counts_[&server]; }
  void allow_restart(SimulatedServer& server);

  void restart_stopped_servers();

 private:
  void restart_if_stopped(SimulatedServer& server);
  void handle_stop_error(SimulatedServer& server);

  SimulatedCluster& cluster_;
  absl::flat_hash_set<const SimulatedProcess*> failed_processes_;
  absl::flat_hash_map<const SimulatedServer*, int> prevention_counts_;
};

}  // namespace reckon::simulation
