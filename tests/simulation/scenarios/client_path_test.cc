// P9 for each state of a client and each kind of request, with TCP's real timeouts, and P6 for an
// idle client.

#include <gtest/gtest.h>

#include "map/map_update.h"
#include "simulation/checks/call_observer.h"
#include "simulation/checks/service_checker.h"

namespace reckon::simulation {
namespace {

constexpr Duration kMaxStall = ServiceChecker::kPromisedMaxStall;

enum class ClientState : uint8_t { New, Idle, Busy };
enum class Request : uint8_t { Get, Put, LargeGet, LargePut, Listing };
enum class Fault : uint8_t {
  // The client cannot reach the key's primary.
  OneBlockedLink,
  // The primary's rack loses power, and the client's map does not show it.
  RackLoss,
  // The client reaches three nodes, none of them a member, and three of five monitors.
  FewReachableServers,
};

class ClientPathTest : public testing::Test {
 protected:
  void start_cluster(uint32_t node_count, uint32_t rack_count, uint32_t pg_count) {
    cluster.emplace(/*seed=*/1,
                    ClusterOptions{.monitor_count = 5,
                                   .node_count = node_count,
                                   .rack_count = rack_count,
                                   .pool = {.name = "default", .pg_count = pg_count},
                                   .network = {.tcp = SimulatedTcpOptions()},
                                   .store = {.index_kind = IndexKind::Memory,
                                             .min_segment_bytes = 4 * kMiB,
                                             .max_segment_bytes = 4 * kMiB}},
                    /*durability_check_fraction=*/0);
    client = &cluster->add_client();
    cluster->get_network().add_frame_observer([this](const SentFrame& sent) {
      sent_frame_count += sent.source == &client->get_machine();
    });
  }

  void block_client_from(const SimulatedServer& server) {
    cluster->get_network().partition_machines({&client->get_machine()}, {&server.get_machine()});
  }

  // Two monitors, and every node but `reachable_ids`.
  void block_client_except_from(const std::set<NodeId>& reachable_ids) {
    for (const size_t index : {0, 1}) block_client_from(cluster->get_monitors()[index]);
    for (const SimulatedNode& node : cluster->get_nodes()) {
      if (!reachable_ids.contains(node.get_id())) block_client_from(node);
    }
  }

  void stop_rack_of(NodeId id) {
    for (SimulatedNode& node : cluster->get_nodes()) {
      if (node.get_options().rack == cluster->get_node(id).get_options().rack)
        node.crash(CrashMode::PowerLoss);
    }
  }

  // Expects that the request succeeds within kMaxStall. finish_requests() waits for it.
  void start_request(Request request, const std::string& key) {
    History& history = cluster->get_history();
    if (request == Request::Listing) {
      tasks_.spawn(expect_success(history.list_objects(*client, "default")));
    } else if (request == Request::Get || request == Request::LargeGet) {
      tasks_.spawn(expect_success(history.get_object(*client, {key})));
    } else {
      tasks_.spawn(expect_success(
          history.put_object(*client, {key}, request == Request::LargePut ? kMiB : 100)));
    }
  }

  // Starts 20 requests a second, half of them puts.
  void run_busy_client(Duration duration) {
    for (Duration time = 0s; time < duration; time += 50ms) {
      start_request(time % 100ms == 0s ? Request::Get : Request::Put,
                    fmt::format("key{}", cluster->get_random().draw_integer(0, 199)));
      cluster->run_for(50ms);
    }
  }

  void finish_requests() {
    ASSERT_TRUE(cluster->run_until([this] { return tasks_.get_task_count() == 0; }));
    EXPECT_EQ(failure_count_, 0) << last_error_;
    EXPECT_LE(max_latency_ / 1ms, kMaxStall / 1ms);
    cluster->get_history().check_operations();
  }

  std::optional<CheckedCluster> cluster;
  SimulatedClient* client = nullptr;
  size_t sent_frame_count = 0;

 private:
  template <typename T>
  Task<void> expect_success(Future<Result<T>> future) {
    const Duration start_time = cluster->get_time();
    const Result<T> result = co_await future;
    max_latency_ = std::max(max_latency_, cluster->get_time() - start_time);
    if (result || result.error().code == ErrorCode::NotFound) co_return;
    ++failure_count_;
    last_error_ = result.error().message;
  }

  size_t failure_count_ = 0;
  std::string last_error_;
  Duration max_latency_{};
  TaskScope tasks_;
};

using PathCase = std::tuple<ClientState, Request, Fault>;

class ClientPath : public ClientPathTest, public testing::WithParamInterface<PathCase> {};

TEST_P(ClientPath, ServesWithinFiveSeconds) {
  const auto [state, request, fault] = GetParam();
  start_cluster(/*node_count=*/24, /*rack_count=*/4, /*pg_count=*/32);
  SimulatedClient& writer = state == ClientState::New ? cluster->add_client() : *client;
  ASSERT_TRUE(cluster->wait_for(cluster->get_history().put_object(
      writer, {"key"}, request == Request::LargeGet ? kMiB : 100)));
  if (state == ClientState::Busy) {
    run_busy_client(3s);
  } else if (state == ClientState::Idle) {
    cluster->run_for(15s);
  }

  const ReplicaSet members = cluster->get_replica_set(cluster->locate_key("key"));
  if (fault == Fault::OneBlockedLink) {
    block_client_from(cluster->get_node(members.front()));
  } else if (fault == Fault::RackLoss) {
    stop_rack_of(members.front());
  } else {
    std::set<NodeId> reachable_ids;
    for (NodeId id; reachable_ids.size() < 3; ++id.value) {
      if (std::ranges::count(members, id) == 0) reachable_ids.insert(id);
    }
    block_client_except_from(reachable_ids);
  }
  // The first request meets the new fault, and the second a client that has been through it.
  for (int round = 0; round < 2; ++round) {
    start_request(request, "key");
    state == ClientState::Busy ? run_busy_client(6s) : cluster->run_for(15s);
  }
  finish_requests();
}

std::string get_case_name(const testing::TestParamInfo<PathCase>& info) {
  constexpr std::array kStates = {"New", "Idle", "Busy"};
  constexpr std::array kRequests = {"Get", "Put", "LargeGet", "LargePut", "Listing"};
  constexpr std::array kFaults = {"OneBlockedLink", "RackLoss", "FewReachableServers"};
  return fmt::format("{}Client_{}_{}", kStates.at(static_cast<size_t>(std::get<0>(info.param))),
                     kRequests.at(static_cast<size_t>(std::get<1>(info.param))),
                     kFaults.at(static_cast<size_t>(std::get<2>(info.param))));
}

INSTANTIATE_TEST_SUITE_P(
    , ClientPath,
    testing::Combine(testing::Values(ClientState::New, ClientState::Idle, ClientState::Busy),
                     testing::Values(Request::Get, Request::Put, Request::LargeGet,
                                     Request::LargePut, Request::Listing),
                     testing::Values(Fault::OneBlockedLink, Fault::RackLoss,
                                     Fault::FewReachableServers)),
    get_case_name);

TEST_F(ClientPathTest, IdleClientSendsNothingAfterItHasUsedARelay) {
  start_cluster(/*node_count=*/24, /*rack_count=*/4, /*pg_count=*/32);
  block_client_from(
      cluster->get_node(cluster->get_replica_set(cluster->locate_key("key")).front()));
  start_request(Request::Put, "key");
  finish_requests();
  cluster->run_for(7s);
  const size_t initial_count = sent_frame_count;
  cluster->run_for(10s);
  EXPECT_EQ(sent_frame_count, initial_count);
}

// The client finds none of the three nodes by chance, and its map shows a dead rack as up.
TEST_F(ClientPathTest, HundredWaitingOperationsReachThreeOfSixHundredNodesWithAStaleMap) {
  start_cluster(/*node_count=*/600, /*rack_count=*/15, /*pg_count=*/256);
  run_busy_client(1s);
  finish_requests();
  stop_rack_of(NodeId{0});
  cluster->run_for(2s);
  block_client_except_from({NodeId{101}, NodeId{302}, NodeId{503}});
  for (int index = 0; index < 100; ++index) {
    start_request(index % 2 == 0 ? Request::Get : Request::Put, fmt::format("key{}", index));
  }
  finish_requests();
}

// The parameter is the number of nodes.
class RelayedListing : public ClientPathTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(RelayedListing, ReachesEveryNodeThroughTheMonitors) {
  start_cluster(GetParam(), /*rack_count=*/4, /*pg_count=*/128);
  start_request(Request::Put, "key");
  cluster->run_for(15s);
  block_client_except_from({});
  start_request(Request::Listing, "");
  finish_requests();
}

INSTANTIATE_TEST_SUITE_P(, RelayedListing, testing::Values(8, 24, 120));

// The parameter is the number of milliseconds for which the monitors cannot mark a node down.
class SlowFailover : public ClientPathTest, public testing::WithParamInterface<int> {};

// Until the failover, the members that the clients reach refuse the pgs of the paused node.
TEST_P(SlowFailover, IdleClientsListPastTwoSilentNodesWithinFiveSeconds) {
  start_cluster(/*node_count=*/5, /*rack_count=*/3, /*pg_count=*/128);
  std::vector<SimulatedClient*> idle_clients(20);
  for (SimulatedClient*& idle_client : idle_clients) {
    client = idle_client = &cluster->add_client();
    start_request(Request::Put, fmt::to_string(cluster->get_clients().size()));
  }
  cluster->run_for(5s);

  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    SimulatedProcess& process = monitor.get_machine().get_process();
    process.pause();
    cluster->schedule_event(GetParam() * 1ms, [&process] { process.resume(); });
  }
  cluster->get_node(NodeId{4}).get_machine().get_process().pause();
  // Node 0 stays up, and no relay leads to it.
  cluster->get_network().set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == ForwardRequest::kType ? FrameAction::Drop : FrameAction::Deliver;
  });
  for (SimulatedClient* const idle_client : idle_clients) {
    client = idle_client;
    block_client_from(cluster->get_node(NodeId{0}));
    start_request(Request::Listing, "");
    cluster->run_for(50ms);
  }
  finish_requests();
}

INSTANTIATE_TEST_SUITE_P(, SlowFailover, testing::Values(1250, 1500, 2000, 3000));

// CLIENT-42.
TEST_F(ClientPathTest, ReportedQueueDoesNotHideThePowerLossOfAPrimary) {
  start_cluster(/*node_count=*/24, /*rack_count=*/4, /*pg_count=*/32);
  start_request(Request::Put, "key");
  finish_requests();
  const NodeId primary = cluster->get_replica_set(cluster->locate_key("key")).front();
  cluster->get_node(primary).crash(CrashMode::PowerLoss);
  cluster->run_for(100ms);
  NodeHealth& health = client->get_context().node_health;
  health.set_slow_nodes({{.id = primary, .diverted_share = 1, .link_delay = 1500ms}});
  ASSERT_GT(health.get_timeout_extension(primary), 2 * kMaxStall);
  start_request(Request::Put, "key");
  finish_requests();
}

TEST_F(ClientPathTest, IsolatedClientStartsAtMostTwoConnectionsASecond) {
  start_cluster(/*node_count=*/120, /*rack_count=*/4, /*pg_count=*/256);
  start_request(Request::Put, "key");
  finish_requests();
  cluster->run_for(30s);
  SimulatedNetwork& network = cluster->get_network();
  network.isolate_machine(client->get_machine());
  const auto count_connections = [&](Duration duration) {
    const uint64_t initial_count = network.get_connection_count();
    for (Duration time = 0s; time < duration; time += 50ms) {
      std::ignore = cluster->get_history().get_object(*client, {fmt::to_string(time / 1ms)});
      cluster->run_for(50ms);
    }
    return network.get_connection_count() - initial_count;
  };
  count_connections(5s);
  EXPECT_LE(count_connections(20s), 40);
}

// P6. Every node restarts, and its weight changes and changes back while the client is idle. With
// `reverts_settings`, a pool setting does so too. Returns whether the client then gets a full map.
bool receives_full_map_after_reverted_changes(bool reverts_settings) {
  CheckedCluster cluster(GTEST_FLAG_GET(random_seed), {.node_count = 3});
  // From epoch 128 on, the base epoch of a delta takes one byte more than that of a full map.
  for (uint32_t index = 1; index <= 128; ++index) {
    const SetWeightsRequest request{.weights = {{NodeId{0}, kUnitWeight + index}}};
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  }
  cluster.wait_until(check_convergence);
  SimulatedClient& client = cluster.add_client();
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key"})));
  const MapPointer first_map = client.get_core().get_map();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash();
    node.start();
  }
  for (const bool is_reverted : {false, true}) {
    SetWeightsRequest weights;
    for (const NodeInfo& node : first_map->get_nodes()) {
      weights.weights[node.id] = is_reverted ? node.weight : 2 * node.weight;
    }
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(weights)));
    if (!reverts_settings) continue;
    const PoolInfo& pool = first_map->get_pools().front();
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(
        UpdatePoolRequest{.pool = pool.id, .is_protected = is_reverted == pool.is_protected})));
  }
  cluster.run_for(2s);
  cluster.wait_until(check_convergence);
  const MapPointer last_map = cluster.get_latest_map();
  EXPECT_TRUE(last_map->get_settings() == first_map->get_settings());
  EXPECT_TRUE(std::ranges::equal(last_map->get_nodes(), first_map->get_nodes()));

  const auto has_full_map = std::make_shared<bool>(false);
  observe_calls<ReadRequest>(cluster, [has_full_map](const auto& call) {
    *has_full_map |= is_full_map(call.reply.header.map_update);
  });
  EXPECT_EQ(client.get_core().get_map()->get_epoch(), first_map->get_epoch());
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().stat_object(client, {"key"})));
  EXPECT_EQ(client.get_core().get_map()->get_epoch(), last_map->get_epoch());
  return *has_full_map;
}

// TEST-10. MapChecker compares the sizes.
TEST(RevertedMapChanges, OfEverythingMakeTheFullMapSmallerThanTheDelta) {
  EXPECT_TRUE(receives_full_map_after_reverted_changes(/*reverts_settings=*/true));
}

TEST(RevertedMapChanges, OfOnlyTheNodesAreSentAsADelta) {
  EXPECT_FALSE(receives_full_map_after_reverted_changes(/*reverts_settings=*/false));
}

}  // namespace
}  // namespace reckon::simulation
