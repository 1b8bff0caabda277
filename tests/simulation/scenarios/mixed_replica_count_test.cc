// One pool's replica count does not decide whether another pool fails over.

#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

class MixedReplicaCounts : public testing::Test {
 protected:
  MixedReplicaCounts() {
    EXPECT_TRUE(cluster_.wait_for(
        cluster_.call_admin(CreatePoolRequest{.name = "wide", .pg_count = 1, .replica_count = 5})));
    expect_puts_succeed();
  }

  void expect_puts_succeed() {
    for (int index = 0; index < 20; ++index) {
      const Duration start_time = cluster_.get_time();
      ASSERT_TRUE(cluster_.wait_for(
          cluster_.get_history().put_object(client_, {fmt::format("key{}", index)})));
      ASSERT_LT(cluster_.get_time() - start_time, 5s);
    }
  }

  CheckedCluster cluster_{1, {.node_count = 5, .rack_count = 5}};
  SimulatedClient& client_ = cluster_.add_client();
  SimulatedNode& faulty_node_ =
      cluster_.get_node(cluster_.get_replica_set(cluster_.locate_key("key0")).back());
};

TEST_F(MixedReplicaCounts, NodeWithABlockedPortIsMarkedDown) {
  for (const SimulatedServer* const server : cluster_.get_servers()) {
    cluster_.get_network().block_port(server->get_machine(), faulty_node_.get_machine());
  }
  expect_puts_succeed();
}

TEST_F(MixedReplicaCounts, NodeWithAStalledDiskIsMarkedDown) {
  faulty_node_.get_disk().get_options() = {.min_latency = 1min, .max_latency = 1min};
  expect_puts_succeed();
  const Epoch epoch = cluster_.get_latest_map()->get_epoch();
  cluster_.run_for(20s);
  EXPECT_EQ(cluster_.get_latest_map()->get_epoch(), epoch);
}

}  // namespace
}  // namespace reckon::simulation
