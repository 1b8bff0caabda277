// Peering and failover when the servers are short of CPU time.

#include <gtest/gtest.h>

#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

// The parameter is the slowdown of the one core that all processes share.
using RestartWithManyPgs = testing::TestWithParam<int>;

TEST_P(RestartWithManyPgs, TakesNoLongerThanTheirCreation) {
  const int slowdown = GetParam();
  SimulatedCluster cluster(/*seed=*/1,
                           {.shared_cpu = SimulatedCpuOptions{.slowdown = 1.0 * slowdown}});
  cluster.start();
  // Together, the pools are as much work as 65,536 pgs at full speed.
  Duration creation_time{};
  for (int index = 0; index < 32; ++index) {
    const CreatePoolRequest pool{.name = fmt::format("pool{}", index),
                                 .pg_count = 2048U / slowdown};
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(pool)));
    creation_time += measure_convergence_time(cluster, 1min).value();
  }
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  cluster.get_nodes().front().crash();
  cluster.run_for(3s);
  cluster.get_nodes().front().start();
  EXPECT_TRUE(measure_convergence_time(cluster, creation_time));
  EXPECT_EQ(cluster.get_latest_map()->get_epoch().value, epoch.value + 2);
}

INSTANTIATE_TEST_SUITE_P(, RestartWithManyPgs, testing::Values(8, 16));

// The leader has more work than that of 1,000 nodes and 32,768 pgs at full speed.
TEST(ClusterStart, ConvergesOnOneMachineWithSteal) {
  SimulatedCluster cluster(/*seed=*/1,
                           {.node_count = 120,
                            .rack_count = 15,
                            .pool = {.name = "default", .pg_count = 4096},
                            .shared_cpu = SimulatedCpuOptions{
                                .core_count = 32, .slowdown = 20, .steal_fraction = 0.25}});
  cluster.start();
  EXPECT_TRUE(measure_convergence_time(cluster, 1min));
}

}  // namespace
}  // namespace reckon::simulation
