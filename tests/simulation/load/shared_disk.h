#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Puts the durable writes of all nodes into one FIFO queue that completes `syncs_per_second`.
inline void share_disk_among_nodes(SimulatedCluster& cluster, unsigned syncs_per_second) {
  const auto idle_time = std::make_shared<Duration>();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_machine().get_disk().get_options().enqueue_sync = [=, &cluster] {
      *idle_time = std::max(*idle_time, cluster.get_time()) + Duration(1s) / syncs_per_second;
      return *idle_time - cluster.get_time();
    };
  }
}

// The same for all writes and syncs, of which each takes `sync_duration` and the time of its bytes.
inline void share_disk_bandwidth(SimulatedCluster& cluster, double bytes_per_second,
                                 Duration sync_duration) {
  const auto idle_time = std::make_shared<Duration>();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().get_options().enqueue_transfer = [=, &cluster](uint64_t size_bytes) {
      *idle_time = std::max(*idle_time, cluster.get_time()) + sync_duration +
                   std::chrono::duration_cast<Duration>(1.0s * size_bytes / bytes_per_second);
      return *idle_time - cluster.get_time();
    };
  }
}

}  // namespace reckon::simulation
