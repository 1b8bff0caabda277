#pragma once

#include <cstdint>
#include <string>

#include "simulation/campaign/seed_run.h"

namespace reckon::simulation {

struct CampaignOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  // No further seed starts after this many have failed.
  uint64_t max_failure_count = 20;
  SeedOptions seed_options;
  bool should_print_coverage = false;
  // For the reproduction command.
  std::string program_path;
};

// Runs each seed in its own process, so that a crash or a hang is attributed to its seed. Prints
// each failure and a summary. Returns whether every seed passed.
bool run_campaign(const CampaignOptions& options);

}  // namespace reckon::simulation
