// Partial partitions that last (P9).

#include <gmock/gmock.h>

#include "simulation/checks/service_checker.h"

namespace reckon::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Machines = SimulatedNetwork::Machines;

class PartialPartition : public testing::Test {
 protected:
  // Gives every pg objects and request rows, and every link a connection.
  PartialPartition() { check_service({}, 1s); }

  void TearDown() override {
    network.heal_partitions();
    for (SimulatedServer* server : cluster.get_servers()) {
      if (!server->is_running()) server->start();
    }
    cluster.check_final_state();
  }

  // Aborts if a pg that needs none of `faulty_ids` stalls for `max_stall`.
  void check_service(const std::set<uint32_t>& faulty_ids, Duration duration = 20s,
                     Duration max_stall = 3s) {
    std::set<NodeId> core_nodes;
    for (const SimulatedNode& node : cluster.get_nodes()) {
      if (!faulty_ids.contains(node.get_id().value)) core_nodes.insert(node.get_id());
    }
    const Duration stall =
        ServiceChecker(cluster, client, core_nodes, max_stall).check_service(duration);
    RecordProperty("longest_stall_ms", static_cast<int>(stall / 1ms));
  }

  SimulatedMachine& get_machine(uint32_t id) { return cluster.get_node(NodeId{id}).get_machine(); }
  bool is_up(uint32_t id) { return cluster.get_latest_map()->get_liveness(NodeId{id}).is_up; }
  Epoch get_epoch() { return cluster.get_latest_map()->get_epoch(); }
  ClusterStatus get_status() { return *cluster.wait_for(cluster.call_admin(GetStatusRequest{})); }

  void block_port_for_servers(const SimulatedMachine& listener) {
    for (SimulatedServer* server : cluster.get_servers()) {
      network.block_port(server->get_machine(), listener);
    }
  }

  CheckedCluster cluster{1, {.pool = {.name = "default", .pg_count = 32}}, 0.01};
  SimulatedNetwork& network = cluster.get_network();
  SimulatedClient& client = cluster.add_client();
  SimulatedMonitor& leader = *cluster.find_leader();
  const Epoch initial_epoch = get_epoch();
};

// Clients reach both sides, but know only servers of the minority to be responsive.
TEST(MinorityPartition, NewClientsFindTheMajorityWithinFiveSeconds) {
  for (const bool uses_datagrams : {true, false}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      SimulatedCluster cluster(seed, [&] {
        ClusterOptions options{.network = {.datagrams = {.size_limit = 1472}},
                               .client = {.uses_datagrams = uses_datagrams}};
        options.monitor_count = 5;
        options.node_count = 12;
        options.pool.pg_count = 128;
        return options;
      }());
      cluster.start();
      cluster.run_for(10s);
      std::array<SimulatedNetwork::Machines, 2> sides;
      for (auto& node : cluster.get_nodes()) {
        sides[node.get_id().value >= 6].push_back(&node.get_machine());
      }
      for (auto& monitor : cluster.get_monitors()) {
        sides[monitor.get_options().id.value >= 3].push_back(&monitor.get_machine());
      }
      std::vector<std::pair<SimulatedClient*, std::string>> puts;
      for (int index = 0; puts.size() < 200; ++index) {
        const std::string key = std::to_string(index);
        const ReplicaSet members = cluster.get_replica_set(cluster.locate_key(key));
        if (members[0].value < 6 || (members[1].value >= 6 && members[2].value >= 6)) continue;
        SimulatedClient& client = cluster.add_client();
        client.get_core().get("default", "other" + key, {}, [](const auto&) {});
        puts.emplace_back(&client, key);
      }
      cluster.run_for(600ms);
      cluster.get_network().partition_machines(sides[0], sides[1]);
      std::vector<int64_t> late_ms;
      for (const auto& [client, key] : puts) {
        client->get_core().put("default", key, Bytes::from_string("x"), {.timeout = 30s},
                               [&, start_time = cluster.get_time()](const auto& result) {
                                 const Duration latency = cluster.get_time() - start_time;
                                 if (!result || latency > 5s) late_ms.push_back(latency / 1ms);
                               });
        cluster.run_for(5ms);
      }
      cluster.run_for(31s);
      EXPECT_THAT(late_ms, testing::IsEmpty())
          << "seed=" << seed << " datagrams=" << uses_datagrams;
    }
  }
}

TEST_F(PartialPartition, LeaderWithAnUnreachablePortIsReplaced) {
  block_port_for_servers(leader.get_machine());
  check_service({});
  EXPECT_EQ(get_epoch(), initial_epoch);
  EXPECT_THAT(get_status().warnings,
              Contains(HasSubstr(leader.get_machine().get_address() + ") is not in the quorum")));
}

TEST_F(PartialPartition, RackThatIsCutOffFromTheLeaderTakesPartInAFailover) {
  network.partition_machines({&leader.get_machine()}, {&get_machine(0), &get_machine(3)});
  check_service({}, 2s);
  get_machine(1).crash();
  check_service({1});
  EXPECT_EQ(get_epoch().value, initial_epoch.value + 1);
}

TEST_F(PartialPartition, BrokenLinkIsRelayedAndNamedInStatus) {
  network.block_link(get_machine(0), get_machine(1));
  check_service({});
  EXPECT_EQ(get_epoch(), initial_epoch);
  EXPECT_THAT(get_status().warnings,
              Contains("the link from node 0 to node 1 is broken (relayed by another node)"));
}

TEST_F(PartialPartition, NodeReturnsAndRecoversAcrossABrokenLink) {
  get_machine(1).crash();
  check_service({1}, 3s);
  network.block_link(get_machine(0), get_machine(1));
  cluster.get_node(NodeId{1}).start();
  check_service({});
  EXPECT_EQ(get_status().pgs.get_count(PgState::Healthy), cluster.get_options().pool.pg_count);
}

TEST_F(PartialPartition, NodeWithAnUnreachablePortStaysDownUntilItIsRepaired) {
  block_port_for_servers(get_machine(0));
  check_service({0});
  EXPECT_FALSE(is_up(0));
  // Unanswered appends may mark the node slow before the probes of its links fail.
  const std::vector<MapPointer> maps = cluster.list_maps_since(initial_epoch);
  const auto slow_count = std::ranges::count_if(
      maps, [](const MapPointer& map) { return map->get_liveness(NodeId{0}).is_slow; });
  EXPECT_LE(slow_count, 1);
  EXPECT_EQ(get_epoch().value, initial_epoch.value + 1 + slow_count);
  network.heal_partitions();
  EXPECT_TRUE(cluster.run_until([&] { return is_up(0); }, 1500ms));
}

// The heartbeats report the added latency as a link delay of 30 to 60 ms.
TEST_F(PartialPartition, NodeWithAnUnreachablePortIsMarkedDownDespiteAShortLinkDelay) {
  network.get_options().min_latency = network.get_options().max_latency = 10ms;
  cluster.run_for(2s);
  block_port_for_servers(get_machine(0));
  check_service({0}, 8s);
  EXPECT_FALSE(is_up(0));
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("to node 0 is broken (no relay found)")));
}

TEST_F(PartialPartition, NodeWhoseAddressReachesAnotherNodeIsMarkedDown) {
  const Address address = get_machine(0).get_address();
  network.forward_address(address, get_machine(1).get_address());
  get_machine(0).get_process().get_transport().reset_connections();
  check_service({0});
  EXPECT_FALSE(is_up(0));
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("to node 0 is broken")));
  network.forward_address(address, address);
}

TEST_F(PartialPartition, LinksToANodeAreForgottenAfterItDies) {
  block_port_for_servers(get_machine(0));
  check_service({0}, 4s);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("to node 0 is broken (no relay found)")));
  get_machine(0).crash(CrashMode::PowerLoss);
  cluster.run_for(2s);
  EXPECT_THAT(get_status().warnings, Not(Contains(HasSubstr("link"))));
}

TEST_F(PartialPartition, NodeThatOnlyTheMonitorsReachIsMarkedDown) {
  for (uint32_t id = 1; id < 6; ++id) network.block_link(get_machine(id), get_machine(0));
  check_service({0});
  EXPECT_FALSE(is_up(0));
  EXPECT_EQ(get_epoch().value, initial_epoch.value + 1);
}

TEST_F(PartialPartition, ClientReachesAPrimaryThroughARelay) {
  network.partition_machines({&client.get_machine()},
                             {&get_machine(0), &get_machine(1), &get_machine(2)});
  check_service({});
  EXPECT_EQ(get_epoch(), initial_epoch);
}

TEST_F(PartialPartition, ClientGetsTheMapFromANodeWhosePingsAreOverdue) {
  const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("key"));
  bool has_polled_monitor = false;
  network.set_frame_filter([&](const SentFrame& sent) {
    has_polled_monitor |= sent.frame.type == BootstrapRequest::kType;
    return sent.frame.type == BootstrapRequest::kType || sent.frame.type == ForwardRequest::kType
               ? FrameAction::Drop
               : FrameAction::Deliver;
  });
  network.block_link(client.get_machine(), get_machine(members[0].value));
  const auto put = cluster.get_history().put_object(client, {"key"});
  EXPECT_TRUE(cluster.run_until([&] { return has_polled_monitor; }));
  get_machine(members[0].value).crash();
  EXPECT_TRUE(cluster.run_until([&] { return !is_up(members[0].value); }));
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.wait_for(put));
  EXPECT_LT((cluster.get_time() - start_time) / 1ms, 1000);
  network.set_frame_filter(nullptr);
}

TEST_F(PartialPartition, SubstituteNeedsNoRelayOfItsOwnToBeStaged) {
  const PgId pg = cluster.locate_key("key");
  const ReplicaSet members = cluster.get_replica_set(pg);
  // The other node of the rack.
  const uint32_t substitute = (members[2].value + 3) % 6;
  network.block_link(get_machine(members[0].value), get_machine(substitute));
  get_machine(members[2].value).crash();
  ASSERT_TRUE(cluster.run_until([&] { return !is_up(members[2].value); }));
  ASSERT_THAT(cluster.get_replica_set(pg), Contains(NodeId{substitute}));
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key"})));
  // Finding one relay takes 600 ms.
  EXPECT_LT((cluster.get_time() - start_time) / 1ms, 1000);
}

// The refusals of a pg that is peering use up the client's credit.
TEST_F(PartialPartition, PutFollowsALongPeeringWithoutDelay) {
  for (Duration duration = 3s; duration < 4s; duration += 200ms) {
    const NodeId member = cluster.get_replica_set(cluster.locate_key("key")).back();
    network.set_frame_filter([](const SentFrame& sent) {
      return sent.frame.type == StageRequest::kType ? FrameAction::Drop : FrameAction::Deliver;
    });
    get_machine(member.value).crash();
    const auto put = cluster.get_history().put_object(client, {"key"});
    cluster.run_for(duration);
    ASSERT_FALSE(put.is_ready());
    network.set_frame_filter(nullptr);
    // The new epoch starts another attempt.
    cluster.get_node(member).start();
    const ActivationId old_id = cluster.find_pg_record(cluster.locate_key("key"))->writable.id;
    ASSERT_TRUE(cluster.run_until(
        [&] { return cluster.find_pg_record(cluster.locate_key("key"))->writable.id != old_id; },
        1min));
    EXPECT_TRUE(cluster.run_until([&] { return put.is_ready(); }, 250ms));
    EXPECT_TRUE(cluster.wait_for(put));
    cluster.wait_until(check_convergence);
  }
}

TEST_F(PartialPartition, NewClientReachesPrimariesThatOnlyTheMonitorsReach) {
  cluster.get_monitors()[(leader.get_options().id.value + 1) % 3].crash();
  SimulatedClient& new_client = cluster.add_client();
  network.partition_machines(
      {&new_client.get_machine(), &get_machine(3), &get_machine(4), &get_machine(5)},
      {&get_machine(0), &get_machine(1), &get_machine(2)});
  std::set<NodeId> node_ids;
  for (const SimulatedNode& node : cluster.get_nodes()) node_ids.insert(node.get_id());
  EXPECT_LT(ServiceChecker(cluster, new_client, node_ids).check_service(6s), 4s);
}

TEST_F(PartialPartition, ClientThatReachesOnlyTheMonitorsStartsThroughThem) {
  SimulatedClient& new_client = cluster.add_client();
  for (uint32_t id = 0; id < 6; ++id) network.block_port(new_client.get_machine(), get_machine(id));
  EXPECT_TRUE(
      cluster.wait_for(cluster.get_history().put_object(new_client, {"key"}, 1, {.timeout = 5s})));
}

}  // namespace
}  // namespace reckon::simulation
