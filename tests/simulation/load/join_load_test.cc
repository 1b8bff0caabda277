// The latency while many nodes join a cluster that serves clients. See journal/node-joins.md.

#include <gtest/gtest.h>

#include <iostream>

#include "simulation/load/open_loop_load.h"
#include "simulation/load/shared_disk.h"

namespace reckon::simulation {
namespace {

// The joins of the benchmark `growth` at a quarter of its size, without the flapping rack.
class JoinLoad : public testing::Test {
 protected:
  static constexpr uint32_t kInitialNodeCount = 32;
  static constexpr uint32_t kFinalNodeCount = 150;
  static constexpr double kRate = 1250;

  JoinLoad() {
    cluster.start();
    EXPECT_TRUE(measure_convergence_time(cluster, 1min));
    load.emplace(cluster, /*client_count=*/8);
    load->preload_objects(/*key_count=*/4000, /*object_size=*/kKiB);
  }

  size_t count_joined_nodes() { return cluster.get_latest_map()->get_nodes().size(); }

  SimulatedCluster cluster{1,
                           {.node_count = kInitialNodeCount,
                            .rack_count = 15,
                            .pool = {.name = "default", .pg_count = 256},
                            .network = {.min_latency = 50us, .max_latency = 300us},
                            .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load;
};

TEST_F(JoinLoad, OnASharedDiskKeepsTheFlapSlo) {
  const auto share_disk = [&] { share_disk_bandwidth(cluster, 100e6, /*sync_duration=*/600us); };
  share_disk();
  load->run_at_rate(kRate, 2s);
  const Epoch first_epoch = cluster.get_latest_map()->get_epoch();
  const Duration start_time = load->get_time();
  while (count_joined_nodes() < kFinalNodeCount && load->get_time() < start_time + 2min) {
    if (cluster.get_nodes().size() < kFinalNodeCount) {
      cluster.add_node();
      share_disk();
    }
    load->run_at_rate(kRate, 50ms);
  }
  load->run_at_rate(kRate, 3s);
  const Duration end_time = load->get_time();
  load->finish_operations();
  const LoadSummary summary = load->summarize_interval(start_time, end_time);
  const uint64_t epoch_count = cluster.get_latest_map()->get_epoch().value - first_epoch.value;
  std::cout << summary << " epoch_count=" << epoch_count
            << " duration_s=" << (end_time - start_time) / 1s << '\n';
  EXPECT_EQ(count_joined_nodes(), kFinalNodeCount);
  EXPECT_LE(epoch_count, 20);
  EXPECT_EQ(summary.failure_count, 0);
  EXPECT_TRUE(summary.meets_flap_slo());
}

}  // namespace
}  // namespace reckon::simulation
