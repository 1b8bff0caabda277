// The latency of a split, beside that of a planned change of members, and of the splits that a bulk
// load causes. See journal/pg-split.md and journal/autoscaling.md.

#include <gtest/gtest.h>

#include <iostream>

#include "map/pg_layout.h"
#include "simulation/load/open_loop_load.h"
#include "simulation/load/shared_disk.h"

namespace reckon::simulation {
namespace {

class SplitLoad : public testing::Test {
 protected:
  static constexpr double kRate = 2000;
  static constexpr uint32_t kPgCount = 256;

  SplitLoad() {
    cluster.start();
    EXPECT_TRUE(measure_convergence_time(cluster, 1min));
    load.emplace(cluster, /*client_count=*/20, /*write_fraction=*/0.5);
    load->preload_objects(/*key_count=*/4000, /*object_size=*/256);
    load->run_at_rate(kRate, 4s);
  }

  // Runs the load from `request` until `is_finished`. Returns the highest latencies of any second.
  template <typename Request>
  LoadSummary measure_change(Request request, const std::function<bool()>& is_finished) {
    TaskScope admin;
    admin.spawn(forward_result(cluster.call_admin(request),
                               [](const auto& result) { EXPECT_TRUE(result); }));
    const Duration start_time = load->get_time();
    while (!is_finished() && load->get_time() < start_time + 1min) load->run_at_rate(kRate, 1s);
    EXPECT_TRUE(is_finished());
    load->run_at_rate(kRate, 2s);
    const Duration end_time = load->get_time();
    load->finish_operations();
    LoadSummary worst;
    for (Duration time = start_time; time + 1s <= end_time; time += 1s) {
      const LoadSummary second = load->summarize_interval(time, time + 1s);
      std::cout << second << '\n';
      worst.read_p99 = std::max(worst.read_p99, second.read_p99);
      worst.write_p99 = std::max(worst.write_p99, second.write_p99);
      worst.p999 = std::max(worst.p999, second.p999);
    }
    return worst;
  }

  SimulatedCluster cluster{1,
                           {.node_count = 30,
                            .rack_count = 10,
                            .pool = {.name = "default", .pg_count = kPgCount},
                            .is_damping_enabled = false,
                            .network = {.min_latency = 150us, .max_latency = 1500us},
                            .disk = {.max_latency = 7ms},
                            .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load;
};

TEST_F(SplitLoad, DrainOfARackKeepsTheSteadySlo) {
  const ChangeNodesRequest drain{NodeAction::Drain, {NodeId{0}, NodeId{10}, NodeId{20}}};
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  const auto is_drained = [&] { return cluster.get_latest_map()->get_epoch() > epoch; };
  EXPECT_TRUE(measure_change(drain, is_drained).meets_steady_slo());
}

TEST_F(SplitLoad, DoublingKeepsTheSteadySlo) {
  const UpdatePoolRequest split{.pool = PoolId{1}, .pg_count = 2 * kPgCount};
  const auto has_doubled = [&] {
    return get_pg_count(*cluster.get_latest_map()->find_pool(split.pool)) == 2 * kPgCount;
  };
  EXPECT_TRUE(measure_change(split, has_doubled).meets_steady_slo());
}

// A new autoscaled pool on 600 nodes with 5,000 puts a second, scaled down to 40 nodes.
class BulkLoad : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 40;
  static constexpr double kRate = 5000.0 * kNodeCount / 600;
  static constexpr Duration kDuration = 30s;

  BulkLoad() {
    cluster.start();
    EXPECT_TRUE(measure_convergence_time(cluster, 1min));
    load.emplace(cluster, /*client_count=*/4, /*write_fraction=*/1);
    load->preload_objects(/*key_count=*/1, /*object_size=*/16 * kKiB);
    load->set_key_count(1'000'000'000);
  }

  LoadSummary run_load() {
    load->run_at_rate(kRate, kDuration);
    load->finish_operations();
    const LoadSummary summary = load->summarize_interval(0s, kDuration);
    std::cout << summary << " pg_count=" << count_pgs() << '\n';
    return summary;
  }

  uint32_t count_pgs() { return get_pg_count(*cluster.get_latest_map()->find_pool(PoolId{1})); }

  size_t count_empty_nodes() {
    return std::ranges::count_if(cluster.get_nodes(), [](const SimulatedNode& node) {
      return node.get_store()->get_usage().object_count == 0;
    });
  }

  SimulatedCluster cluster{1,
                           {.node_count = kNodeCount,
                            .rack_count = 10,
                            .pool = {.name = "default", .pg_count = 2, .is_autoscaled = true},
                            .is_damping_enabled = false,
                            .network = {.min_latency = 50us, .max_latency = 300us},
                            .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load;
};

// The puts alone keep the disk two thirds busy.
TEST_F(BulkLoad, OnASharedDiskSplitsThePoolAndFailsNoPut) {
  share_disk_bandwidth(cluster, kNodeCount * 1e6, /*sync_duration=*/6000us / kNodeCount);
  const LoadSummary summary = run_load();
  EXPECT_EQ(summary.failure_count, 0);
  EXPECT_GT(count_pgs(), 4);
  // Only the first splits do not yield.
  const LoadSummary later_summary = load->summarize_interval(10s, kDuration);
  std::cout << later_summary << '\n';
  EXPECT_TRUE(later_summary.meets_flap_slo());
  EXPECT_EQ(count_empty_nodes(), 0);
}

TEST_F(BulkLoad, OnSeparateDisksReachesEveryNodeWithinTheFlapSlo) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().get_options().write_bytes_per_second = 20 * kMiB;
  }
  EXPECT_TRUE(run_load().meets_flap_slo());
  EXPECT_EQ(count_empty_nodes(), 0);
}

}  // namespace
}  // namespace reckon::simulation
