#pragma once

#include <cstdint>

namespace reckon::simulation {

struct SeedOptions {
  // P9 is checked in at least this many configurations of faults.
  unsigned min_lasting_fault_count = 0;
  bool has_deployment_faults = false;
  // Otherwise only some seeds have erasure-coded pools.
  bool is_coded = false;
  // Otherwise only some seeds split their pools.
  bool has_splits = false;
};

// Draws a cluster, a workload and a set of faults from `seed`, runs them, and checks the final
// state. Returns the fingerprint of the run. Aborts if a check fails.
uint64_t run_seed(uint64_t seed, const SeedOptions& seed_options);

}  // namespace reckon::simulation
