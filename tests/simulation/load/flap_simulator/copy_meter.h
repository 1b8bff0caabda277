#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Samples the bytes that recovery copies to each node, from its construction on.
class CopyMeter {
 public:
  explicit CopyMeter(SimulatedCluster& cluster);

  // Returns the bytes, and when half, 90% and all of the receivers had finished. With a positive
  // `link_bytes_per_second`, also the times that the mean and the largest share need on a link.
  std::string format_summary(double link_bytes_per_second) const;

 private:
  struct Receiver {
    uint64_t last_total_bytes = 0;
    uint64_t copied_bytes = 0;
    Duration finish_time{};
  };

  void sample_nodes();

  SimulatedCluster& cluster_;
  const Duration start_time_ = cluster_.get_time();
  std::map<NodeId, Receiver> receivers_;
  LifetimeGuard guard_;
};

}  // namespace reckon::simulation
