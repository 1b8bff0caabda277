#pragma once

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {

// Draws a core of a converged cluster: a client, a majority of the monitors and at least R eligible
// hosts. Injects random faults everywhere else, leaves them in place, and checks P9. Then ends
// them.
void check_service_during_lasting_faults(CheckedCluster& cluster, bool starts_split);

}  // namespace reckon::simulation
