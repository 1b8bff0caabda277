#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Checks P5 by causality: between the request for a boot id, an activation or a lease and its
// grant, one monitor must have received frames from a majority.
class QuorumChecker {
 public:
  explicit QuorumChecker(SimulatedCluster& cluster);

 private:
  void check_majority_since(Duration time, std::string_view grant);

  SimulatedCluster& cluster_;
  absl::flat_hash_map<std::pair<const SimulatedMachine*, const SimulatedMachine*>, Duration>
      last_delivery_times_;
  // The time of the first send of each request that can be repeated.
  std::map<uint64_t, Duration> registration_times_;
  std::map<std::pair<PgId, ActivationId>, Duration> activation_times_;
};

}  // namespace reckon::simulation
