// P9 for a client that reaches few nodes and has many operations to find a path for.

#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

class RelaySearchTest : public testing::Test {
 protected:
  static constexpr uint32_t kReachableNodeCount = 3;

  RelaySearchTest() { EXPECT_LE(put_keys(/*key_count=*/4), 5000); }

  // Returns the time in ms that the concurrent puts take. Each must succeed.
  int64_t put_keys(int key_count) {
    const Duration start_time = cluster.get_time();
    std::vector<Future<Result<Version>>> puts(key_count);
    for (int index = 0; index < key_count; ++index) {
      client.get_core().put("default", fmt::to_string(index), {}, {}, puts[index].get_callback());
    }
    for (const auto& put : puts) EXPECT_TRUE(cluster.wait_for(put));
    return (cluster.get_time() - start_time) / 1ms;
  }

  void mark_packet_lost(NodeId id) {
    context.node_health.mark_silent(id, /*is_unreachable=*/false, context.scheduler.get_time());
    context.node_health.mark_packet_lost(id);
  }

  void block_most_links() {
    for (const SimulatedNode& node : cluster.get_nodes()) {
      if (node.get_id().value < kReachableNodeCount) continue;
      cluster.get_network().block_link(client.get_machine(), node.get_machine());
    }
  }

  CheckedCluster cluster{/*seed=*/1,
                         {.node_count = 12,
                          .pool = {.name = "default", .pg_count = 64},
                          .network = {.tcp = SimulatedTcpOptions()},
                          .store = {.index_kind = IndexKind::Memory,
                                    .min_segment_bytes = kMiB,
                                    .max_segment_bytes = kMiB},
                          .client = {.uses_datagrams = false}},
                         /*durability_check_fraction=*/0};
  SimulatedClient& client = cluster.add_client();
  ClientContext& context = client.get_core().get_router().get_context();
};

// The client polls unreachable nodes for the cluster time until it asks a monitor. The first reply
// of a node then ends that silence, which is no end of a cut-off.
TEST_F(RelaySearchTest, LossesOfAnEarlierFaultDoNotMakeAnIdleClientAssumeCongestion) {
  for (uint32_t id = 0; id < kReachableNodeCount; ++id) mark_packet_lost(NodeId{id});
  cluster.run_for(kRequestLifetime);
  block_most_links();
  EXPECT_LE(put_keys(/*key_count=*/24), 3500);
  EXPECT_FALSE(context.node_health.has_transient_loss(context.scheduler.get_time()));
}

// A client that assumes congestion has no credit, so one ping must serve all puts to its target.
TEST_F(RelaySearchTest, RelayThatOneOperationFindsServesAllOthers) {
  const Destination relay = cluster.get_node(NodeId{0}).get_destination();
  ASSERT_TRUE(cluster.wait_for(context.messenger.call(relay, PingRequest{}, {1s})));
  for (const uint32_t id : {1, 0, 1, 0}) {
    const MonotonicTime time = context.scheduler.get_time();
    mark_packet_lost(NodeId{id});
    context.node_health.record_delivery(NodeId{id}, time, time);
    context.node_health.record_reply(NodeId{id}, time);
    cluster.run_for(1ms);
  }
  ASSERT_FALSE(context.has_spare_capacity(context.scheduler.get_time()));
  block_most_links();
  EXPECT_LE(put_keys(/*key_count=*/8), 2000);
}

// The put goes through a relay from an earlier fault. The test of the direct link that accompanies
// it ends the use of that relay.
TEST_F(RelaySearchTest, PutLeavesAFailedRelayOnceTheDirectLinkWorksAgain) {
  SimulatedNetwork& network = cluster.get_network();
  const NodeId primary = cluster.get_replica_set(cluster.locate_key("0")).front();
  network.block_link(client.get_machine(), cluster.get_node(primary).get_machine());
  ASSERT_LE(put_keys(/*key_count=*/1), 5000);
  const RelayTable::Relay* const relay = context.relays.find_relay(primary);
  ASSERT_TRUE(relay && relay->server.server_id.get_node_id());
  network.heal_partitions();
  network.block_link(cluster.get_node(*relay->server.server_id.get_node_id()).get_machine(),
                     client.get_machine());
  context.node_health.mark_silent(primary, /*is_unreachable=*/true, context.scheduler.get_time());
  cluster.run_for(1s);
  EXPECT_LE(put_keys(/*key_count=*/1), 500);
}

}  // namespace
}  // namespace reckon::simulation
