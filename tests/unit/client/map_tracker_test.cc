#include <deque>

#include "map/map_editor.h"
#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

using MapTrackerTest = ScriptedClusterTest;

TEST_F(MapTrackerTest, TwentyThousandClientsStartWithOneFullMapEach) {
  constexpr size_t kClientCount = 20'000;
  std::deque<ClientCore> clients;
  size_t success_count = 0;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(context).get(kPool, fmt::to_string(index), {}, [&](Result<Object> object) {
      success_count += object ? 1 : 0;
    });
  }
  EXPECT_TRUE(simulation.run_until([&] { return success_count == kClientCount; }, 200ms));
  EXPECT_EQ(context.counters.map_poll_count, kClientCount);
  EXPECT_GE(closed_monitor_connection_count, 1);
  EXPECT_EQ(clients.front().get_map(), clients.back().get_map());
}

TEST_F(MapTrackerTest, ClientsOfOneContextDoNotShareEpochs) {
  ClientCore idle_client(context);
  const Future<Result<void>> refresh;
  idle_client.refresh_map(1s, refresh.get_callback());
  ASSERT_TRUE(simulation.wait_for(refresh));
  set_node_up(NodeId{0}, false);
  ASSERT_TRUE(put_key());
  EXPECT_EQ(client->get_map_stamp().epoch, Epoch{2});
  EXPECT_EQ(idle_client.get_map_stamp().epoch, Epoch{1});
}

TEST_F(MapTrackerTest, StartsAlthoughTheFirstNodesAreDeadOrPaused) {
  nodes[0].machine->crash();
  nodes[1].machine->get_process().pause();
  const Future<Result<void>> refresh;
  client->refresh_map(1s, refresh.get_callback());
  EXPECT_TRUE(simulation.wait_for(refresh));
}

TEST_F(MapTrackerTest, DiscardsALateReplyToAHedgedStartupRequest) {
  nodes[0].machine->get_process().pause();
  const Future<Result<void>> refresh;
  client->refresh_map(1s, refresh.get_callback());
  ASSERT_TRUE(simulation.wait_for(refresh));
  const uint64_t first_map_bytes = context.counters.map_update_bytes;

  set_node_up(NodeId{5}, false);
  nodes[0].machine->get_process().resume();
  simulation.run_for(1s);
  EXPECT_EQ(context.counters.full_map_fetch_count, 0);
  EXPECT_EQ(context.counters.map_update_bytes, first_map_bytes);
}

TEST_F(MapTrackerTest, ReplyFromOneMonitorCancelsTheRequestToAnother) {
  SimulatedProcess& silent_monitor = simulation.add_machine("absent").start_process();
  ASSERT_TRUE(silent_monitor.get_transport().listen("absent:7000", find_test_key));
  silent_monitor
      .create_object<datagram::SeedService>(silent_monitor, silent_monitor.get_transport(),
                                            find_test_key, [] { return nullptr; })
      .listen("absent:7000");
  size_t request_count = 0;
  size_t disconnect_count = 0;
  silent_monitor.get_messenger().register_handler<BootstrapRequest>(
      {Role::Client}, [&](BootstrapRequest, const auto&) { ++request_count; });
  silent_monitor.get_messenger().add_disconnect_listener([&](ConnectionId) { ++disconnect_count; });
  // Each client starts with a random monitor.
  while (request_count == 0) {
    client.emplace(context);
    ASSERT_TRUE(get_key());
  }
  simulation.run_for(100ms);
  EXPECT_EQ(disconnect_count, 1);
}

TEST_F(MapTrackerTest, KeyIsDeniedOnlyIfAMajorityOfMonitorsRefuseIt) {
  SimulatedProcess& other_process =
      simulation.add_machine("other").start_process(make_test_key(Role::Client));
  ClientContext other_context(other_process, other_process.get_messenger(),
                              {{"a:1", "b:1", "c:1"}});
  for (const auto& [address, expected_outcome] :
       {std::pair{"a:1", "unavailable"}, std::pair{"b:1", "access_denied"}}) {
    ASSERT_TRUE(simulation.add_machine(address).start_process().get_transport().listen(
        address, [](std::string_view) { return nullptr; }));
    ClientCore other_client(other_context);
    const Future<Result<void>> refresh;
    other_client.refresh_map(5s, refresh.get_callback());
    EXPECT_EQ(get_outcome(simulation.wait_for(refresh)), expected_outcome);
  }
}

TEST_F(MapTrackerTest, MonitorsThatWereEmptyAtDifferentTimesDoNotDenyTheKey) {
  SimulatedProcess& other_process =
      simulation.add_machine("other").start_process(make_test_key(Role::Client));
  ClientContext other_context(
      other_process, other_process.get_messenger(),
      {.monitor_addresses = {"a:1", "b:1", "c:1"}, .propagation_delay = 0s});
  for (const Address& address : other_context.options.monitor_addresses) {
    // Each monitor is empty only during its first handshake.
    SimulatedProcess& monitor = simulation.add_machine(address).start_process();
    ASSERT_TRUE(
        monitor.get_transport().listen(address, [is_empty = true](std::string_view name) mutable {
          return std::exchange(is_empty, false) ? nullptr : find_test_key(name);
        }));
    monitor.get_messenger().register_handler<BootstrapRequest>(
        {Role::Client}, [this](BootstrapRequest, auto responder) {
          responder.send_reply(
              {.seeds = {{NodeId{0}, history.get_map()->get_nodes().front().address}}});
        });
  }
  ClientCore other_client(other_context);
  const Future<Result<void>> refresh;
  other_client.refresh_map(5s, refresh.get_callback());
  EXPECT_EQ(get_outcome(simulation.wait_for(refresh)), "ok");
}

TEST_F(MapTrackerTest, MonitorWithoutALeaderIsNoRelay) {
  for (const bool has_leader : {true, false}) {
    monitor_has_leader = has_leader;
    client.emplace(context);
    ASSERT_TRUE(get_key());
    const ClusterMap& map = *history.get_map();
    const MonotonicTime time = process.get_time();
    for (const NodeInfo& node : map.get_nodes()) {
      context.node_health.mark_silent(node.id, /*is_unreachable=*/false, time);
    }
    const RelayTable::Query query{time - durations::kOutage, 100ms, get_members().front()};
    EXPECT_EQ(context.relays.select_server(map, query, time).address == "monitor:7000", has_leader);
  }
}

TEST_F(MapTrackerTest, DoesNotAskAMonitorWhileOneNodeAnswers) {
  ASSERT_TRUE(put_key());
  const uint64_t request_count = context.counters.monitor_request_count;
  for (ScriptedNode& node : nodes) {
    if (&node != &nodes[get_members().back().value]) node.machine->get_process().pause();
  }
  EXPECT_FALSE(put_key(30s));
  EXPECT_EQ(context.counters.monitor_request_count, request_count);
  EXPECT_LT(context.counters.map_poll_count, 80);
}

TEST_F(MapTrackerTest, AsksTheMonitorsOnceWhileAllNodesAreSilentForSeconds) {
  ASSERT_TRUE(put_key());
  const size_t connection_count = closed_monitor_connection_count;
  for (ScriptedNode& node : nodes) node.machine->get_process().pause();
  EXPECT_FALSE(put_key(5s));
  EXPECT_EQ(closed_monitor_connection_count, connection_count + 1);
}

TEST_F(MapTrackerTest, AsksAMonitorWhenEveryNodeHasMoved) {
  ASSERT_TRUE(put_key());
  for (uint32_t id = 0; id < nodes.size(); ++id) restart_node_at({id}, fmt::format("new{}:1", id));
  EXPECT_TRUE(put_key());
}

TEST_F(MapTrackerTest, FetchesAnUpdateThatTheRejectionLeftOut) {
  ASSERT_TRUE(put_key());
  get_primary().edit_header = [](ReplyHeader& header) { header.map_update = {}; };
  set_node_up(get_members().front(), false);
  EXPECT_TRUE(put_key(200ms));
}

TEST_F(MapTrackerTest, FindsANewPoolAndReportsAnAbsentOne) {
  const auto stat_in_pool = [&](std::string_view pool) {
    const Future<Result<ObjectStat>> stat;
    client->stat(pool, kKey, {}, stat.get_callback());
    return get_outcome(simulation.wait_for(stat, 500ms));
  };
  EXPECT_EQ(stat_in_pool("videos"), "pool_not_found");
  MapEditor editor(history.get_map());
  ASSERT_TRUE(editor.create_pool({.name = "videos", .pg_count = 8}));
  // The nodes learn of the pool 100 ms after its creation, and so cannot report a younger map.
  for (ScriptedNode& node : nodes) {
    node.edit_header = [](ReplyHeader& header) { header.max_map_age = 100ms; };
  }
  simulation.schedule_event(100ms,
                            [&] { EXPECT_TRUE(history.append_delta(editor.build_delta())); });
  EXPECT_EQ(stat_in_pool("videos"), "ok");
}

TEST_F(MapTrackerTest, TwoHashesForOneEpochFailEveryLaterOperation) {
  ASSERT_TRUE(get_key());
  for (ScriptedNode& node : nodes) {
    node.edit_header = [](ReplyHeader& header) { ++header.map_stamp.hash.value; };
  }
  EXPECT_EQ(get_outcome(get_key()), "map_conflict");
  for (ScriptedNode& node : nodes) node.edit_header = nullptr;
  EXPECT_EQ(get_outcome(put_key()), "map_conflict");
  EXPECT_TRUE(get_primary().request_ids.empty());
}

TEST_F(MapTrackerTest, CachedPlacementEqualsComputedPlacement) {
  std::optional<RoutingMap> routing_map;
  for (int step = 0; step < 500; ++step) {
    MapEditor editor(history.get_map());
    const uint64_t bits = simulation.get_random().draw_bits();
    ASSERT_TRUE(editor.set_liveness({static_cast<uint32_t>((bits >> 8) % nodes.size())},
                                    {.is_up = bits % 4 != 0, .is_in = bits / 4 % 8 != 0}));
    ASSERT_TRUE(history.append_delta(editor.build_delta()));
    routing_map = RoutingMap(history.get_map(), routing_map ? &*routing_map : nullptr);
    for (uint32_t index = 0; index < 64; ++index) {
      const PgId pg{PoolId{1}, index};
      const ReplicaSet expected = compute_replica_set(*history.get_map(), pg);
      ASSERT_EQ(routing_map->get_replica_set(pg), expected);
      ASSERT_TRUE(std::ranges::is_permutation(routing_map->get_read_order(pg, bits), expected));
    }
  }
}

}  // namespace
}  // namespace reckon
