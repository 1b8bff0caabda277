#pragma once

#include <cstdint>

namespace reckon::simulation {

// Draws a cluster, a workload and a set of faults from `seed`, runs them, and checks the final
// state. Returns the fingerprint of the run. Aborts if a check fails.
uint64_t run_seed(uint64_t seed);

}  // namespace reckon::simulation
