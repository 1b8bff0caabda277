#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace reckon::simulation {

// Draws a topology, and sizes and intervals so small that a run of seconds reaches the paths that
// take a production cluster days.
ClusterOptions draw_cluster_options(SeededRandom& random, bool is_coded);

// Adapts `options` to a run in which the pools split.
void draw_split_options(SeededRandom& random, ClusterOptions& options);

}  // namespace reckon::simulation
