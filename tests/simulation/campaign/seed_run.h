#pragma once

#include <cstdint>

namespace reckon::simulation {

// Draws a cluster, a workload and a set of faults from `seed`, runs them, and checks the final
// state. Then checks P9 in at least `min_lasting_fault_count` configurations. Returns the
// fingerprint of the run. Aborts if a check fails.
uint64_t run_seed(uint64_t seed, unsigned min_lasting_fault_count, bool has_deployment_faults);

}  // namespace reckon::simulation
