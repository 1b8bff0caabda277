// The monitor leader's calls to storage nodes that it cannot reach, and the status of their pgs.

#include <gmock/gmock.h>

#include "protocol/feature_level_messages.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

class LeaderLink : public testing::Test {
 protected:
  explicit LeaderLink(uint32_t node_count = 5)
      : cluster{1,
                {.node_count = node_count,
                 .rack_count = node_count,
                 .pool = {.name = "default", .pg_count = 64}},
                0.01} {}

  SimulatedMachine& get_machine(uint32_t id) { return cluster.get_node(NodeId{id}).get_machine(); }
  PoolInfo get_pool() { return *cluster.get_latest_map()->find_pool("default"); }
  ClusterStatus get_status() { return *cluster.wait_for(cluster.call_admin(GetStatusRequest{})); }

  bool put_object(const std::string& key) {
    return cluster.wait_for(cluster.get_history().put_object(client, {key}, 10, {.timeout = 5s}))
        .has_value();
  }

  void block_links_from_leader() {
    for (SimulatedNode& node : cluster.get_nodes()) {
      network.block_link(leader.get_machine(), node.get_machine());
    }
    cluster.run_for(1s);
  }

  // The node's own connections work, so it stays up.
  void block_port(uint32_t id, bool includes_nodes) {
    for (SimulatedServer* server : cluster.get_servers()) {
      if (includes_nodes || cluster.find_node(&server->get_machine()) == nullptr) {
        network.block_port(server->get_machine(), get_machine(id));
      }
    }
  }

  void set_quota(uint64_t quota_bytes) {
    const UpdatePoolRequest request{.pool = get_pool().id, .quota_bytes = quota_bytes};
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  }

  CheckedCluster cluster;
  SimulatedNetwork& network = cluster.get_network();
  SimulatedClient& client = cluster.add_client();
  SimulatedMonitor& leader = *cluster.find_leader();
};

TEST_F(LeaderLink, EmptyPoolIsDeletedThroughRelays) {
  block_links_from_leader();
  EXPECT_TRUE(cluster.wait_for(
      cluster.get_history().delete_pool(cluster, get_pool(), /*deletes_objects=*/false)));
}

TEST_F(LeaderLink, UpgradeIsFinalizedAlthoughNoMonitorReachesANode) {
  block_port(0, /*includes_nodes=*/false);
  EXPECT_TRUE(cluster.wait_for(cluster.call_admin(FinalizeUpgradeRequest{})));
}

TEST_F(LeaderLink, QuotaFollowsTheUsageThroughRelays) {
  set_quota(1);
  block_links_from_leader();
  ASSERT_TRUE(put_object("key"));
  EXPECT_TRUE(cluster.run_until([&] { return get_pool().has_reached_quota; }, 2s));
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().remove_object(client, {"key"})));
  EXPECT_TRUE(cluster.run_until([&] { return !get_pool().has_reached_quota; }, 2s));
  EXPECT_THAT(get_status().warnings, Not(Contains(HasSubstr("quotas"))));
}

// 3 of 5 nodes can witness the return of node 2, but only 2 of those that have stayed up.
TEST_F(LeaderLink, ReturnIsWitnessedByHalfOfTheNodesIfARequiredReporterIsUnreachable) {
  get_machine(2).crash();
  get_machine(3).crash();
  cluster.run_for(2s);
  cluster.get_monitors()[(leader.get_options().id.value + 1) % 3].crash();
  network.set_frame_filter([&](const SentFrame& sent) {
    const bool is_stamp = sent.frame.type == PersistCommitStampRequest::kType ||
                          sent.frame.type == ForwardedRequest::kType;
    return is_stamp && sent.destination == &get_machine(0) ? FrameAction::Drop
                                                           : FrameAction::Deliver;
  });
  cluster.get_node(NodeId{2}).start();
  cluster.run_for(1s);
  const ReplicaSet expected_set{NodeId{1}, NodeId{2}, NodeId{4}};
  for (int number = 0; number < 1000; ++number) {
    const std::string key = std::to_string(number);
    if (std::ranges::is_permutation(cluster.get_replica_set(cluster.locate_key(key)),
                                    expected_set)) {
      EXPECT_TRUE(put_object(key));
      return;
    }
  }
  FAIL() << "no pg is on nodes 1, 2 and 4";
}

// Only the three members are up, and 4 of 7 must witness the return.
TEST(ReturnWitnesses, IncludeARunningNodeThatIsDown) {
  CheckedCluster cluster(
      1, {.node_count = 7, .rack_count = 7, .pool = {.name = "default", .pg_count = 1}}, 0);
  const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("key"));
  const SimulatedMachine* down_machine = nullptr;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (std::ranges::count(members, node.get_id()) > 0) continue;
    if (down_machine == nullptr) {
      down_machine = &node.get_machine();
    } else {
      node.crash();
    }
  }
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    const bool is_lost = sent.source == down_machine && sent.frame.type == HeartbeatRequest::kType;
    return is_lost ? FrameAction::Drop : FrameAction::Deliver;
  });
  cluster.get_node(members[2]).crash();
  cluster.run_for(4s);
  cluster.get_monitors()[(cluster.find_leader()->get_options().id.value + 1) % 3].crash();
  cluster.get_node(members[2]).start();
  EXPECT_TRUE(cluster.wait_for(
      cluster.get_history().put_object(cluster.add_client(), {"key"}, 10, {.timeout = 5s})));
  cluster.get_network().set_frame_filter(nullptr);
}

// Nodes 0, 1 and 3 witness the return of node 0. A cold start may consult only nodes 1 to 3.
TEST_F(LeaderLink, ReturnIsWitnessedAfterNodesWereMarkedOut) {
  const auto mark_out = [&](uint32_t id) {
    get_machine(id).crash();
    cluster.run_for(1s);
    const ChangeNodesRequest request{NodeAction::Drain, {NodeId{id}}};
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(request)));
    cluster.run_for(1s);
  };
  mark_out(4);
  mark_out(0);
  get_machine(2).crash();
  cluster.run_for(1s);
  cluster.get_monitors()[(leader.get_options().id.value + 1) % 3].crash();
  cluster.get_node(NodeId{0}).start();
  const ChangeNodesRequest request{NodeAction::CancelDrain, {NodeId{0}}};
  EXPECT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  EXPECT_TRUE(put_object("key"));
}

TEST_F(LeaderLink, NodeThatOnlyMonitorsReachStaysUpWhileAMonitorIsMissing) {
  cluster.get_monitors()[(leader.get_options().id.value + 1) % 3].crash();
  cluster.run_for(1s);
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  for (uint32_t id = 1; id < 5; ++id) network.block_link(get_machine(id), get_machine(0));
  for (int number = 0; number < 50; ++number) {
    ASSERT_TRUE(put_object(std::to_string(number)));
    cluster.run_for(100ms);
  }
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);
}

TEST_F(LeaderLink, ResetConnectionDoesNotMoveACallToASilentMonitor) {
  SimulatedMachine& silent =
      cluster.get_monitors()[(leader.get_options().id.value + 1) % 3].get_machine();
  network.isolate_machine(silent);
  SimulatedProcess& caller =
      cluster.add_machine("caller").start_process(make_test_key(Role::Admin));
  LeaderConnection connection(caller, caller.get_messenger(),
                              {leader.get_machine().get_address(), silent.get_address()});
  connection.set_monitor(leader.get_machine().get_address());
  TaskScope scope;
  const auto reply = start_task(scope, connection.call_leader(ListNodesRequest{}, {}));
  caller.get_transport().reset_connections();
  ASSERT_TRUE(cluster.run_until([&] { return reply.is_ready(); }, 200ms));
  EXPECT_TRUE(cluster.wait_for(reply));
}

// The parameter shifts the fault against the heartbeats and the followers' pings.
class LeaderPort : public LeaderLink, public testing::WithParamInterface<int> {};

// The other nodes can still call the leader, so the silence of node 1 seems to be its own fault.
TEST_P(LeaderPort, LeaderIsReplacedBeforeItMarksANodeDown) {
  cluster.run_for(1s + GetParam() * 50ms);
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  for (SimulatedMonitor& monitor : cluster.get_monitors()) {
    network.block_port(monitor.get_machine(), leader.get_machine());
  }
  network.block_port(get_machine(1), leader.get_machine());
  cluster.run_for(3s);
  EXPECT_NE(cluster.find_leader(), &leader);
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(, LeaderPort, testing::Range(0, 6));

// No node can be marked down, because too few hosts would remain.
class MinimalCluster : public LeaderLink {
 protected:
  MinimalCluster() : LeaderLink(/*node_count=*/3) {}
};

TEST_F(MinimalCluster, StatusWarnsOfStaleQuotas) {
  set_quota(kGiB);
  block_port(2, /*includes_nodes=*/true);
  cluster.run_for(6s);
  EXPECT_THAT(get_status().warnings,
              Contains("quotas may be stale: the monitor leader gets no usage report from node 2"));
  network.heal_partitions();
  cluster.run_for(5s);
  EXPECT_EQ(get_status().health, Health::Ok);
}

TEST_F(MinimalCluster, StatusShowsPgsAsBlockedWhileAMemberIsUnreachable) {
  block_port(2, /*includes_nodes=*/true);
  network.block_port(client.get_machine(), get_machine(2));
  EXPECT_FALSE(put_object("key"));
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::Unavailable);
  EXPECT_THAT(status.warnings, Contains(HasSubstr("64 pgs are blocked: waiting for node 2")));
  network.heal_partitions();
  EXPECT_TRUE(put_object("key"));
  cluster.run_for(1s);
  EXPECT_EQ(get_status().health, Health::Ok);
}

}  // namespace
}  // namespace reckon::simulation
