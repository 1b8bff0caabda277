// Peering and failover when the servers are short of CPU time.

#include <gtest/gtest.h>

#include "simulation/load/open_loop_load.h"
#include "simulation/load/shared_disk.h"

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

INSTANTIATE_TEST_SUITE_P(, RestartWithManyPgs, testing::Values(8, 16, 32));

// The interval stands for the CPU time of a slice, which the simulator does not charge.
TEST(EpochWithManyPgs, MayTakeLongerThanTheHeartbeatTimeout) {
  constexpr size_t kSliceSize = 4;
  SimulatedCluster cluster(
      /*seed=*/1, {.pool = {.name = "default", .pg_count = 1024},
                   .node = {.pg = {.map_slice_size = kSliceSize, .map_slice_interval = 75ms}}});
  cluster.start();
  ASSERT_TRUE(measure_convergence_time(cluster, 1min));
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  // Node 3 takes over the pgs of node 0, which is in the same rack.
  SimulatedNode& substitute = cluster.get_node(NodeId{3});
  const PgHost& pgs = *substitute.get_storage_node()->get_pg_host();
  cluster.get_node(NodeId{0}).crash();
  const Duration start_time = cluster.get_time();
  size_t pg_count = pgs.count_assigned_pgs();
  size_t max_increase = 0;
  ASSERT_TRUE(cluster.run_until([&] {
    const size_t previous_count = std::exchange(pg_count, pgs.count_assigned_pgs());
    max_increase = std::max(max_increase, pg_count - previous_count);
    return substitute.get_map()->get_epoch() > epoch;
  }));
  EXPECT_EQ(pg_count, 1024);
  EXPECT_LE(max_increase, kSliceSize);
  EXPECT_GT(cluster.get_time() - start_time, 10s);
  EXPECT_EQ(cluster.get_latest_map()->get_epoch().value, epoch.value + 1);

  cluster.get_node(NodeId{0}).start();
  EXPECT_TRUE(measure_convergence_time(cluster, 2min));
  EXPECT_EQ(cluster.get_latest_map()->get_epoch().value, epoch.value + 2);
}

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

// The writes need 900 syncs a second, unless each sync commits several.
TEST(SharedDisk, GroupCommitCarriesMoreWritesThanTheDiskHasSyncs) {
  SimulatedCluster cluster(/*seed=*/1, {.node_count = 30,
                                        .rack_count = 15,
                                        .pool = {.name = "default", .pg_count = 512},
                                        .store = kLoadStoreOptions});
  cluster.start();
  ASSERT_TRUE(measure_convergence_time(cluster, 1min));
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  share_disk_among_nodes(cluster, /*syncs_per_second=*/105);
  OpenLoopLoad load(cluster, /*client_count=*/4, /*write_fraction=*/0.5);
  load.run_at_rate(600, 20s);
  load.finish_operations();
  EXPECT_EQ(load.summarize_interval(0s, 20s).failure_count, 0);
  const LoadSummary summary = load.summarize_interval(10s, 20s);
  EXPECT_TRUE(summary.read_p99 < 50ms && summary.write_p99 < 1500ms) << summary;
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);
}

// Nodes that share half-used cores, from which a quarter of the time is stolen.
class FaultUnderSteal : public testing::Test {
 protected:
  static constexpr double kRate = 3000;

  void SetUp() override {
    cluster_.start();
    ASSERT_TRUE(measure_convergence_time(cluster_, 1min));
    load_.emplace(cluster_, /*client_count=*/8).run_at_rate(kRate, 5s);
  }

  size_t count_up_nodes() {
    const MapPointer map = cluster_.get_latest_map();
    return std::ranges::count_if(
        map->get_nodes(), [&](const NodeInfo& node) { return map->get_liveness(node.id).is_up; });
  }

  static SimulatedCpuOptions make_cpu(size_t core_count) {
    return {.core_count = core_count,
            .slowdown = 8,
            .steal_fraction = 0.25,
            .max_steal_duration = 10ms};
  }

  SimulatedCluster cluster_{/*seed=*/1,
                            {.node_count = 60,
                             .rack_count = 15,
                             .pool = {.name = "default", .pg_count = 2048},
                             .is_damping_enabled = false,
                             .monitor_cpus = {1, make_cpu(1)},
                             .node_cpus = {60, make_cpu(6)},
                             .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load_;
};

TEST_F(FaultUnderSteal, PausedRackMeetsTheFlapSlo) {
  std::vector<SimulatedProcess*> processes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_options().rack == "rack0") processes.push_back(&node.get_process());
  }
  std::ranges::for_each(processes, &SimulatedProcess::pause);
  load_->run_at_rate(kRate, 5s);
  EXPECT_EQ(count_up_nodes(), cluster_.get_nodes().size() - processes.size());
  std::ranges::for_each(processes, &SimulatedProcess::resume);
  load_->run_at_rate(kRate, 5s);
  load_->finish_operations();
  const LoadSummary summary = load_->summarize_interval(5s, 15s);
  EXPECT_TRUE(summary.meets_flap_slo() && summary.failure_count == 0) << summary;
}

TEST_F(FaultUnderSteal, ElectionFailsNoOperationAndEndsInTwoSeconds) {
  const Epoch epoch = cluster_.get_latest_map()->get_epoch();
  cluster_.find_leader()->crash();
  load_->run_at_rate(kRate, 5s);
  load_->finish_operations();
  EXPECT_EQ(load_->summarize_interval(5s, 10s).failure_count, 0);
  EXPECT_TRUE(load_->summarize_interval(7s, 10s).meets_steady_slo());
  EXPECT_EQ(cluster_.get_latest_map()->get_epoch(), epoch);
}

}  // namespace
}  // namespace reckon::simulation
