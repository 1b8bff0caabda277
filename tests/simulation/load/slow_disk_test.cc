// A few slow disks among fast ones, under a load of puts (V5).

#include <gtest/gtest.h>

#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

class FewSlowDisks : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start();
    ASSERT_TRUE(measure_convergence_time(cluster, 2min));
    load.emplace(cluster, /*client_count=*/20, /*write_fraction=*/1);
  }

  SimulatedDiskOptions& get_disk_options(uint32_t id) {
    return cluster.get_node(NodeId{id}).get_disk().get_options();
  }

  bool is_member(uint32_t id) {
    return cluster.get_latest_map()->is_eligible(NodeId{id}, Eligibility::UpAndIn);
  }

  void run_until_slow(uint32_t id, double puts_per_second, Duration timeout) {
    const Duration deadline = load->get_time() + timeout;
    while (is_member(id) && load->get_time() < deadline) load->run_at_rate(puts_per_second, 100ms);
    EXPECT_TRUE(cluster.get_latest_map()->get_liveness(NodeId{id}).is_slow);
  }

  // A write of 4 KiB takes 8 ms, and each object 500 ms.
  void limit_bandwidth_until_slow() {
    load->preload_objects(/*key_count=*/100, 256 * kKiB);
    get_disk_options(0).write_bytes_per_second = 512 * kKiB;
    run_until_slow(0, /*puts_per_second=*/30, 3s);
  }

  SimulatedCluster cluster{/*seed=*/1,
                           {.node_count = 24,
                            .rack_count = 4,
                            .pool = {.name = "default", .pg_count = 128},
                            .store = kLoadStoreOptions}};
  std::optional<OpenLoopLoad> load;
};

TEST_F(FewSlowDisks, InThreeRacksStaySlowAndFailNoPut) {
  for (const uint32_t id : {0, 1, 2}) get_disk_options(id).enqueue_sync = [] { return 400ms; };
  for (const uint32_t id : {0, 1, 2}) run_until_slow(id, /*puts_per_second=*/200, 3s);
  load->run_at_rate(200, 15s - load->get_time());
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(0s, 15s).failure_count, 0);
  EXPECT_TRUE(load->summarize_interval(8s, 15s).meets_steady_slo())
      << load->summarize_interval(8s, 15s);
}

TEST_F(FewSlowDisks, OfOneReplicaSetFailNoPut) {
  load->preload_objects(/*key_count=*/200, 256);
  for (const NodeId id : cluster.get_replica_set(cluster.locate_key("1"))) {
    get_disk_options(id.value).enqueue_sync = [] { return 400ms; };
  }
  load->run_at_rate(400, 20s);
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(0s, 20s).failure_count, 0);
}

TEST_F(FewSlowDisks, WithABandwidthLimitAreMarkedSlowAndFailNoPut) {
  limit_bandwidth_until_slow();
  load->finish_operations();
  EXPECT_EQ(load->summarize_interval(0s, load->get_time()).failure_count, 0);
}

TEST_F(FewSlowDisks, WithABandwidthLimitStaySlowForDoublingPeriods) {
  limit_bandwidth_until_slow();
  for (const Duration period : {30s, 60s}) {
    EXPECT_FALSE(cluster.run_until([this] { return is_member(0); }, period));
    ASSERT_TRUE(cluster.run_until([this] { return is_member(0); }, 30s));
    run_until_slow(0, /*puts_per_second=*/30, 8s);
  }
}

TEST_F(FewSlowDisks, ReturnWithinAMinuteIfAllDisksHaveLostTheirBandwidth) {
  limit_bandwidth_until_slow();
  load->finish_operations();
  for (const SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().get_options().write_bytes_per_second = 512 * kKiB;
  }
  EXPECT_TRUE(cluster.run_until([this] { return is_member(0); }, 1min));
}

TEST_F(FewSlowDisks, ReturnAfterAStallIfAllDisksHaveALowBandwidth) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().get_options().write_bytes_per_second = 2 * kMiB;
  }
  load->preload_objects(/*key_count=*/200, 16 * kKiB);
  load->run_at_rate(200, 2s);
  get_disk_options(0).enqueue_sync = [] { return 400ms; };
  run_until_slow(0, /*puts_per_second=*/200, 3s);
  get_disk_options(0).enqueue_sync = nullptr;
  load->finish_operations();
  EXPECT_TRUE(cluster.run_until([this] { return is_member(0); }, 35s));
}

}  // namespace
}  // namespace reckon::simulation
