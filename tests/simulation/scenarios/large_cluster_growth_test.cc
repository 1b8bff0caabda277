// Joins and the first splits of a pool, in a cluster that is large enough for the leader to pace
// them. See journal/node-joins.md and journal/autoscaling.md.

#include <gtest/gtest.h>

#include "map/pg_layout.h"
#include "monitor/liveness/busy_latency.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

class LargeClusterGrowth : public testing::Test {
 protected:
  explicit LargeClusterGrowth(CreatePoolRequest pool = {.name = "default", .pg_count = 32})
      : cluster(1, {.node_count = kMinPacedNodeCount, .rack_count = 8, .pool = std::move(pool)},
                /*durability_check_fraction=*/0.01) {}

  void TearDown() override { cluster.check_final_state(); }

  // Puts a new key in each `interval` until `condition` holds. Returns how long that took.
  Duration put_until(const std::function<bool()>& condition, Duration interval = 50ms) {
    const Duration start_time = cluster.get_time();
    while (!condition() && cluster.get_time() < start_time + 30s) {
      puts.push_back(cluster.get_history().put_object(client, {std::to_string(puts.size())}));
      cluster.run_for(interval);
    }
    EXPECT_TRUE(condition());
    return cluster.get_time() - start_time;
  }

  void start_traffic() {
    put_until([&] { return puts.size() >= 10; });
  }

  void add_nodes(size_t count) {
    for (size_t index = 0; index < count; ++index) cluster.add_node();
  }

  bool are_all_nodes_serving() {
    const MapPointer map = cluster.get_latest_map();
    return std::ranges::all_of(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return map->is_eligible(node.get_id(), Eligibility::UpAndIn);
    });
  }

  void expect_no_failed_put() {
    for (const auto& put : puts) EXPECT_TRUE(cluster.wait_for(put));
  }

  CheckedCluster cluster;
  SimulatedClient& client = cluster.add_client();
  std::vector<Future<Result<Version>>> puts;
};

TEST_F(LargeClusterGrowth, NodesJoinAnIdleClusterAtOnce) {
  add_nodes(10);
  EXPECT_TRUE(cluster.run_until([&] { return are_all_nodes_serving(); }, 400ms));
}

TEST_F(LargeClusterGrowth, NodesJoinABusyClusterInBatchesOfAnEighth) {
  start_traffic();
  const Epoch first_epoch{cluster.get_latest_map()->get_epoch().value + 1};
  add_nodes(10);
  EXPECT_LT(put_until([&] { return are_all_nodes_serving(); }), 6s);
  std::vector<size_t> node_counts;
  for (const MapPointer& map : cluster.list_maps_since(first_epoch)) {
    node_counts.push_back(map->get_nodes().size());
  }
  std::ranges::sort(node_counts);
  EXPECT_EQ(node_counts, (std::vector<size_t>{36, 40, 42}));
  expect_no_failed_put();
}

TEST_F(LargeClusterGrowth, RestartDoesNotWaitBehindNewNodes) {
  start_traffic();
  add_nodes(16);
  put_until([&] { return cluster.get_latest_map()->get_nodes().size() > kMinPacedNodeCount; });
  SimulatedNode& node = cluster.get_node(NodeId{31});
  const auto get_boot_id = [&] {
    return cluster.get_latest_map()->get_liveness(node.get_id()).boot_id;
  };
  const BootId boot_id = get_boot_id();
  node.crash(CrashMode::Kill);
  node.start();
  EXPECT_LT(put_until([&] { return get_boot_id() > boot_id; }), 1s);
  put_until([&] { return are_all_nodes_serving(); });
}

TEST_F(LargeClusterGrowth, WaitingNodesJoinUnderTheNextLeader) {
  start_traffic();
  add_nodes(10);
  put_until([&] { return cluster.get_latest_map()->get_nodes().size() > kMinPacedNodeCount; });
  cluster.run_for(200ms);
  SimulatedMonitor& leader = *cluster.find_leader();
  leader.crash(CrashMode::PowerLoss);
  put_until([&] { return are_all_nodes_serving(); });
  leader.start();
}

// The parameter is whether the pool is erasure-coded.
class NewPoolGrowth : public LargeClusterGrowth, public testing::WithParamInterface<bool> {
 protected:
  NewPoolGrowth() : LargeClusterGrowth(make_pool_request()) {}

  static CreatePoolRequest make_pool_request() {
    CreatePoolRequest request{.name = "default", .pg_count = 2, .is_autoscaled = true};
    if (GetParam()) request.coding = {ErasureProfile{2, 3}, 0s, 8};
    return request;
  }

  uint32_t count_pgs() { return get_pg_count(*cluster.get_latest_map()->find_pool(PoolId{1})); }
};

// The holders of the first pgs have six generations of children before any child has copied.
TEST_P(NewPoolGrowth, BulkLoadSpreadsAtOnceAndSurvivesTheLossOfAFirstHolder) {
  SimulatedNode& holder = cluster.get_node(cluster.get_replica_set(cluster.locate_key("0"))[0]);
  EXPECT_LT(put_until([&] { return count_pgs() > 2; }, 2ms), 4s);
  EXPECT_LT(put_until([&] { return count_pgs() >= 128; }, 2ms), 500ms);
  holder.crash(CrashMode::PowerLoss);
  put_until([&, put_count = puts.size()] { return puts.size() > put_count + 20; });
  expect_no_failed_put();
  holder.start();
}

INSTANTIATE_TEST_SUITE_P(Pools, NewPoolGrowth, testing::Bool());

}  // namespace
}  // namespace reckon::simulation
