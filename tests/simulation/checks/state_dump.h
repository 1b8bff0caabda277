#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Logs, at level info, the state of each monitor, node, pg record and replica.
void log_cluster_state(SimulatedCluster& cluster);

}  // namespace reckon::simulation
