// P9 for a client that reaches few nodes and has many operations to find a path for.

#include <gtest/gtest.h>

#include "simulation/checks/call_observer.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/checks/shard_convergence.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

void mark_packet_lost(ClientContext& context, NodeId id) {
  context.node_health.mark_silent(id, /*is_unreachable=*/false, context.scheduler.get_time());
  context.node_health.mark_packet_lost(id);
}

// Records losses on the links to nodes 0 and 1, after which a client assumes congestion for 5 s.
void record_transient_losses(CheckedCluster& cluster, ClientContext& context) {
  for (const uint32_t id : {1, 0, 1, 0}) {
    const MonotonicTime time = context.scheduler.get_time();
    mark_packet_lost(context, NodeId{id});
    context.node_health.record_delivery(NodeId{id}, time, time);
    context.node_health.record_reply(NodeId{id}, time);
    cluster.run_for(1ms);
  }
  ASSERT_FALSE(context.has_spare_capacity(context.scheduler.get_time()));
}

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
  for (uint32_t id = 0; id < kReachableNodeCount; ++id) mark_packet_lost(context, NodeId{id});
  cluster.run_for(kRequestLifetime);
  block_most_links();
  EXPECT_LE(put_keys(/*key_count=*/24), 3500);
  EXPECT_FALSE(context.node_health.has_transient_loss(context.scheduler.get_time()));
}

// A client that assumes congestion has no credit, so one ping must serve all puts to its target.
TEST_F(RelaySearchTest, RelayThatOneOperationFindsServesAllOthers) {
  const Destination relay = cluster.get_node(NodeId{0}).get_destination();
  ASSERT_TRUE(cluster.wait_for(context.messenger.call(relay, PingRequest{}, {1s})));
  record_transient_losses(cluster, context);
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

// The client reaches only the last member of a pg whose syncs take 400 ms, and no cache node of its
// hot, coded object answers. Returns the time in ms for the put, stat and get of ServiceChecker.
int64_t measure_calls_to_one_reachable_member(uint64_t seed, bool assumes_congestion) {
  ClusterOptions options{
      .node_count = 12, .rack_count = 12, .pool = {.name = "default", .pg_count = 1}};
  options.pool.coding = {ErasureProfile{2, 3}, 0s, 8};
  options.node.hot_objects = {
      .min_read_size_bytes = 100, .reads_per_cache_node = 0.1, .bytes_per_cache_node = 1};
  CheckedCluster cluster(seed, options, /*durability_check_fraction=*/0);
  SimulatedClient& client = cluster.add_client();
  History& history = cluster.get_history();
  EXPECT_TRUE(cluster.wait_for(history.put_object(client, {"hot"}, 900)));
  cluster.wait_until(check_shard_convergence);
  for (int count = 0; count < 20; ++count) {
    EXPECT_TRUE(cluster.wait_for(history.get_object(cluster.add_client(), {"hot"})));
  }

  if (assumes_congestion) {
    record_transient_losses(cluster, client.get_core().get_router().get_context());
  }
  const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("hot"));
  for (const NodeId id : members) {
    SimulatedNode& node = cluster.get_node(id);
    node.get_disk().get_options().enqueue_sync = [] { return 400ms; };
    if (id == members.back()) continue;
    cluster.get_network().block_link(client.get_machine(), node.get_machine());
  }
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    const auto request = decode_message<ReadRequest>(sent);
    return request && request->cached_version ? FrameAction::Drop : FrameAction::Deliver;
  });
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.wait_for(history.put_object(client, {"other"}, 10)));
  EXPECT_TRUE(cluster.wait_for(history.stat_object(client, {"hot"})));
  EXPECT_TRUE(cluster.wait_for(history.get_object(client, {"hot"})));
  return (cluster.get_time() - start_time) / 1ms;
}

int64_t measure_slowest_calls_to_one_reachable_member(bool assumes_congestion) {
  std::array<int64_t, 16> times_ms{};
  for (uint64_t seed = 0; seed < times_ms.size(); ++seed) {
    times_ms.at(seed) = measure_calls_to_one_reachable_member(seed, assumes_congestion);
  }
  fmt::print("times in ms: {}\n", fmt::join(times_ms, " "));
  return std::ranges::max(times_ms);
}

TEST(OneReachableMember, ServesThreeCallsWithinTheBound) {
  EXPECT_LT(measure_slowest_calls_to_one_reachable_member(/*assumes_congestion=*/false), 5000);
}

TEST(OneReachableMember, ServesThreeCallsOfACongestedClientWithinTheBound) {
  const int64_t time_ms =
      measure_slowest_calls_to_one_reachable_member(/*assumes_congestion=*/true);
  EXPECT_LT(time_ms, 7000);
  expect_known_bug("CLIENT-52", [&] { EXPECT_LT(time_ms, 5000); });
}

}  // namespace
}  // namespace reckon::simulation
