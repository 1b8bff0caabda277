#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/campaign/campaign.h"

int main(int argc, char** argv) {
  reckon::simulation::CampaignOptions options{.job_count = std::thread::hardware_concurrency(),
                                              .program_path = argv[0]};
  CLI::App app("Runs simulated Reckon clusters under random faults and checks every promise.");
  app.footer("Example: reckon_simulator --seed 1 --count 1000 --coverage");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--lasting-faults", options.seed_options.min_lasting_fault_count,
                 "Check P9 in at least this many fault configurations of each seed");
  app.add_flag(
      "--deployment-faults", options.seed_options.has_deployment_faults,
      "Add wrong monitor directories, replaced processes, mixed replica counts and long outages");
  app.add_flag("--coded", options.seed_options.is_coded,
               "Use erasure-coded pools in every seed, instead of every fifth");
  app.add_flag("--splits", options.seed_options.has_splits,
               "Split the pgs in every seed, instead of every third");
  app.add_flag("--coverage", options.should_print_coverage, "Print how often each rare path ran");
  app.add_option_function<std::string>(
         "--log", [](const std::string& level) { setenv("SPDLOG_LEVEL", level.c_str(), 1); },
         "Print faults (info), client operations too (debug), or frames too (trace)")
      ->check(CLI::IsMember({"info", "debug", "trace"}));
  CLI11_PARSE(app, argc, argv);
  return reckon::simulation::run_campaign(options) ? EXIT_SUCCESS : EXIT_FAILURE;
}
