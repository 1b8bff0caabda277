// Independent clients whose most popular keys saturate the links of a few machines.

#include <gtest/gtest.h>

#include "simulation/load/scaled_setup.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

// The links are 60% busy on average. The most popular key has 1.6 times the reads of a machine.
TEST(HotKeys, MachinesThatSaturateWhileTheClientsStartRecover) {
  ScaledSetup setup = kSetupF;
  setup.rack_count = 75;
  setup.client_count = 280;
  setup.mean_client_lifetime = 60s;
  setup.capacity = 9000;
  setup.client_link_factor = 2;
  setup.zipf_exponent = 0.8;
  ScaledRun run(setup);
  run.get_cluster().schedule_event(3s, [&run] { run.start_flapping_rack(); });
  OpenLoopLoad& load = run.get_load();
  load.run_at_rate(2 * setup.capacity, 20s);
  load.finish_operations();

  EXPECT_EQ(load.summarize_interval(0s, 20s).failure_count, 0);
  EXPECT_TRUE(load.summarize_interval(15s, 20s).meets_flap_slo());
  EXPECT_LE(load.get_sends_per_success(), 1.2);
  EXPECT_EQ(run.get_counters().back().marked_down_count, 0);
  if (HasFailure()) run.print_table(std::cout, 1s);
}

TEST(HotKeys, FailNoOperationNearTheCapacity) {
  ScaledSetup setup = kSetupF;
  setup.node_count = 120;
  setup.rack_count = 30;
  setup.client_count = 110;
  setup.mean_client_lifetime = 60s;
  setup.capacity = 3600;
  setup.client_link_factor = 2;
  setup.zipf_exponent = 0.99;
  ScaledRun run(setup);
  run.get_cluster().schedule_event(3s, [&run] { run.start_flapping_rack(); });
  OpenLoopLoad& load = run.get_load();
  load.run_at_rate(2.6 * setup.capacity, 12s);
  load.finish_operations();
  expect_known_bug("SVC-7", [&] { EXPECT_EQ(load.summarize_interval(0s, 12s).failure_count, 0); });
}

}  // namespace
}  // namespace reckon::simulation
