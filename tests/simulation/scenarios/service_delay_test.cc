// The steps that must stay short for P9 to hold when several faults coincide, and service on slow
// disks and links (P8).

#include <gtest/gtest.h>

#include "client/key_lister.h"
#include "client/list_operation.h"
#include "paxos/messages.h"
#include "simulation/checks/call_observer.h"
#include "simulation/checks/checked_cluster.h"
#include "simulation/scenarios/frame_holds.h"

namespace reckon::simulation {
namespace {

class ServiceDelay : public testing::Test {
 protected:
  void start_cluster() {
    cluster.emplace(/*seed=*/1, options, /*durability_check_fraction=*/0);
    client = &cluster->add_client();
    cluster->get_network().add_frame_observer([this](const SentFrame& sent) {
      if (sent.frame.kind == FrameKind::Request) {
        send_times[sent.frame.type].push_back(cluster->get_time());
      }
    });
  }

  void start_put(SimulatedClient& sender, const std::string& key, size_t size_bytes = 1,
                 Duration timeout = kDefaultTimeout) {
    ++pending_count_;
    sender.get_core().put(
        "default", key, Bytes::from_string(std::string(size_bytes, 'x')), {.timeout = timeout},
        [this, start_time = cluster->get_time()](const auto& result) {
          --pending_count_;
          const Duration latency = cluster->get_time() - start_time;
          max_latency_ = std::max(max_latency_, result ? latency : Duration::max());
        });
  }

  // Waits for the started puts, and returns their highest latency in ms. A failure has no bound.
  int64_t finish_puts() {
    EXPECT_TRUE(cluster->run_until([this] { return pending_count_ == 0; }));
    return std::exchange(max_latency_, {}) / 1ms;
  }

  void write_request_rows(int row_count) {
    for (int index = 0; index < row_count; ++index) start_put(*client, "key", 1, 50s);
    ASSERT_LT(finish_puts(), 50'000);
  }

  SimulatedNode& get_member(size_t rank, const std::string& key = "key") {
    return cluster->get_node(cluster->get_replica_set(cluster->locate_key(key)).at(rank));
  }

  SimulatedMonitor& get_follower() {
    return cluster->get_monitors()[(cluster->find_leader()->get_options().id.value + 1) % 3];
  }

  void set_network_latency(Duration latency) {
    SimulatedNetworkOptions& network = cluster->get_network().get_options();
    network.min_latency = network.max_latency = latency;
  }

  void limit_node_links(double bytes_per_second) {
    for (const SimulatedNode& node : cluster->get_nodes()) {
      node.get_machine().set_link(std::make_shared<SimulatedLink>(
          SimulatedLinkOptions{.bytes_per_second = bytes_per_second, .max_queue_delay = 20ms}));
    }
  }

  // Stalls the syncs of the nodes `ids`. All but `ids[0]` also answer no copy request.
  void stall_disks(const std::vector<NodeId>& ids, FrameHolds& holds) {
    for (const NodeId id : ids) {
      SimulatedNode& node = cluster->get_node(id);
      node.get_disk().get_options().enqueue_sync = [] { return 600s; };
      if (id != ids[0]) holds.hold_messages<CopyRequest>({.destination = &node});
    }
  }

  ClusterOptions options{.node_count = 4,
                         .rack_count = 4,
                         .pool = {.name = "default", .pg_count = 1},
                         .store = {.index_kind = IndexKind::Memory,
                                   .min_segment_bytes = 16 * kMiB,
                                   .max_segment_bytes = 16 * kMiB}};
  std::map<MessageType, std::vector<Duration>> send_times;
  std::optional<CheckedCluster> cluster;
  SimulatedClient* client = nullptr;

 private:
  size_t pending_count_ = 0;
  Duration max_latency_{};
};

// The relay answers promptly, and the primary refuses each attempt, so neither is ever silent.
TEST_F(ServiceDelay, ClientWithARelayIntoAMinorityFindsTheMajority) {
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  const SimulatedServer* const primary = &get_member(0);
  const SimulatedServer* const relay = &get_follower();
  SimulatedNetwork& network = cluster->get_network();

  // The primary starts peering for a new replica set, and cannot finish it.
  network.set_frame_filter([&](const SentFrame& sent) {
    const bool is_lost =
        sent.source == &primary->get_machine() && sent.frame.type == StageRequest::kType;
    return is_lost ? FrameAction::Drop : FrameAction::Deliver;
  });
  SimulatedProcess& paused_member = get_member(2).get_process();
  paused_member.pause();
  cluster->run_for(2s);
  const auto separate_minority = [&] {
    network.block_link(client->get_machine(), primary->get_machine());
    for (const SimulatedServer* server : cluster->get_servers()) {
      if (server == primary || server == relay) continue;
      network.partition_machines({&primary->get_machine(), &relay->get_machine()},
                                 {&server->get_machine()});
    }
  };
  separate_minority();
  paused_member.resume();

  // The search for the relay uses up the client's budget.
  for (const SimulatedServer* server : cluster->get_servers()) {
    if (server != relay) network.block_link(client->get_machine(), server->get_machine());
  }
  constexpr Duration kSearchDuration = 36s;
  start_put(*client, "key", 1, 50s);
  cluster->run_for(kSearchDuration);
  network.heal_partitions();
  separate_minority();
  EXPECT_LE(finish_puts(), (kSearchDuration + 5s) / 1ms);
  network.set_frame_filter(nullptr);
}

// Each ping through the relay fails at once, which shows that the relay itself is responsive.
TEST_F(ServiceDelay, ClientLeavesARelayWhoseMapStillHasTheFailedPrimary) {
  options.node_count = options.rack_count = 5;
  options.client.uses_datagrams = false;
  start_cluster();
  const SimulatedServer* const relay = &get_member(1);
  SimulatedNetwork& network = cluster->get_network();
  for (const SimulatedNode& node : cluster->get_nodes()) {
    if (&node != relay) network.block_link(client->get_machine(), node.get_machine());
  }
  write_request_rows(1);
  network.heal_partitions();
  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    network.partition_machines({&relay->get_machine()}, {&monitor.get_machine()});
  }
  for (const SimulatedNode& node : cluster->get_nodes()) {
    network.block_port(node.get_machine(), relay->get_machine());
  }
  get_member(0).crash();
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 5000);
}

// The client has found all nodes silent, so its first poll after the outage goes to a monitor.
TEST_F(ServiceDelay, IdleClientTakesTheClusterTimeFromAMonitorAfterAnOutage) {
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  cluster->run_for(10s);
  for (SimulatedServer* server : cluster->get_servers()) server->crash();
  start_put(*client, "key");
  finish_puts();
  cluster->run_for(2 * kRequestLifetime);
  for (SimulatedServer* server : cluster->get_servers()) server->start();
  cluster->wait_until(check_convergence);
  send_times.clear();
  write_request_rows(1);
  EXPECT_EQ(send_times[BootstrapRequest::kType].size(), 1);
  EXPECT_EQ(send_times[MutateRequest::kType].size(), 1) << "the first request id was refused";
}

// One monitor runs through the outage, so its time is ahead of the time at which the others resume.
// A put with that time could not change its request id once an attempt is unanswered.
// One monitor runs through an outage of all other servers, and no node reaches it afterward.
class SurvivingMonitor : public ServiceDelay {
 protected:
  void SetUp() override {
    start_cluster();
    write_request_rows(1);
    cluster->run_for(10s);
    survivor = &cluster->get_monitors().back();
    std::vector<SimulatedServer*> others = cluster->get_servers();
    std::erase(others, survivor);
    for (SimulatedServer* server : others) {
      server->crash();
      cluster->get_network().partition_machines({&survivor->get_machine()},
                                                {&server->get_machine()});
    }
    cluster->run_for(2 * kRequestLifetime);
    for (SimulatedServer* server : others) server->start();
    cluster->run_for(20s);
  }

  // The client reaches no other monitor.
  void check_put_of_new_client() {
    SimulatedNetwork& network = cluster->get_network();
    SimulatedClient& new_client = cluster->add_client();
    for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
      if (&monitor == survivor) continue;
      network.partition_machines({&new_client.get_machine()}, {&monitor.get_machine()});
    }
    std::set<ClusterTime> creation_times;
    network.set_frame_filter([&](const SentFrame& sent) {
      if (const auto request = decode_message<MutateRequest>(sent)) {
        creation_times.insert(request->mutation.request_id.creation_time);
      }
      return FrameAction::Deliver;
    });
    start_put(new_client, "key", 1, 20s);
    EXPECT_LE(finish_puts(), 10'000);
    EXPECT_EQ(creation_times.size(), 1) << "the first request id was refused";
    network.set_frame_filter(nullptr);
    network.heal_partitions();
  }

  SimulatedMonitor* survivor = nullptr;
};

TEST_F(SurvivingMonitor, WithoutALeaderGivesNoClientItsClusterTime) { check_put_of_new_client(); }

TEST_F(SurvivingMonitor, WithALeaderGivesNoClientATimeAheadOfTheNodes) {
  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    cluster->get_network().unblock_link(survivor->get_machine(), monitor.get_machine());
    cluster->get_network().unblock_link(monitor.get_machine(), survivor->get_machine());
  }
  cluster->run_for(10s);
  ASSERT_EQ(survivor->get_monitor()->get_paxos_status().role, paxos::ReplicaRole::Follower);
  check_put_of_new_client();
}

// The monitors have not committed a cluster time, and return long before the nodes.
TEST_F(ServiceDelay, MonitorsWithoutClusterTimeGiveNoClientATimeThatTheNodesRefuse) {
  start_cluster();
  write_request_rows(1);
  for (SimulatedServer* server : cluster->get_servers()) server->crash();
  cluster->run_for(2 * kRequestLifetime);
  for (SimulatedMonitor& monitor : cluster->get_monitors()) monitor.start();
  cluster->run_for(5s);

  std::vector<ClusterTime> creation_times;
  cluster->get_network().set_frame_filter([&](const SentFrame& sent) {
    if (const auto request = decode_message<MutateRequest>(sent)) {
      creation_times.push_back(request->mutation.request_id.creation_time);
    }
    return FrameAction::Deliver;
  });
  SimulatedClient& new_client = cluster->add_client();
  for (SimulatedClient* sender : {client, &new_client}) start_put(*sender, "key", 1, 20s);
  cluster->run_for(5s);
  EXPECT_TRUE(creation_times.empty());
  const MapTracker& tracker = new_client.get_core().get_router().get_session().map_tracker;
  ASSERT_TRUE(tracker.get_routing_map());
  EXPECT_FALSE(tracker.is_cluster_time_recent(new_client.get_process().get_time()));
  for (SimulatedNode& node : cluster->get_nodes()) node.start();
  EXPECT_LE(finish_puts(), 10'000);
  const ClusterTime cluster_time = tracker.get_time_sample().cluster_time;
  ASSERT_FALSE(creation_times.empty());
  EXPECT_GE(std::ranges::min(creation_times), cluster_time - 20s);
  EXPECT_LE(std::ranges::max(creation_times), cluster_time + 1s);
  cluster->get_network().set_frame_filter(nullptr);
}

// Each round of the listing times out, and doubles the time for which it awaits a silent node.
TEST_F(ServiceDelay, ListingAwaitsASlowScanAfterALongOutage) {
  start_cluster();
  write_request_rows(1);
  for (SimulatedServer* server : cluster->get_servers()) server->crash();
  const Future<Result<ListPage>> page;
  RequestRouter& router = client->get_core().get_router();
  router.run_task(list_objects(router, "default", {.timeout = 1h}), page.get_callback());
  cluster->run_for(200s);
  FrameHolds holds(cluster->get_network());
  FrameHold& replies = holds.hold_replies<ListRequest>();
  for (SimulatedServer* server : cluster->get_servers()) server->start();
  cluster->wait_until(check_convergence);
  cluster->run_for(5s);
  send_times.clear();
  cluster->run_for(10s);
  EXPECT_LE(send_times[ListRequest::kType].size(), 3);
  holds.release_frames(replies);
  EXPECT_TRUE(cluster->wait_for(page));
}

TEST_F(ServiceDelay, SubstituteListsThroughHoldersWhoseRepliesOutlastThePeerTimeout) {
  options.network.bulk_latency = 300ms;
  start_cluster();
  write_request_rows(1);
  const PgId pg = cluster->locate_key("key");
  const ReplicaSet former_members = cluster->get_replica_set(pg);
  FrameHolds holds(cluster->get_network());
  holds.hold_messages<CopyRequest>();
  get_member(2).crash();
  start_put(*client, "other");
  ASSERT_LE(finish_puts(), 5000);
  const NodeId substitute = get_member(2).get_id();
  ASSERT_EQ(std::ranges::count(former_members, substitute), 0);

  ListRequest request{.pool = pg.pool};
  request.pg_indexes = {pg.index};
  request.range.prefix = request.range.start_key = make_object_key("");
  request.max_entry_count = 10;
  const Result<ListResult> result = cluster->wait_for(
      list_on_node(client->get_core().get_router(), substitute, request, {5s, 5s, 5s}));
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(result->pg_indexes, request.pg_indexes);
  EXPECT_EQ(result->batch.entries.size(), 2);
}

TEST_F(ServiceDelay, PutOnABrokenLinkSucceedsAfterAStepOfTheClusterTime) {
  start_cluster();
  write_request_rows(1);
  get_member(1).get_machine().get_clock().advance_time(2 * kRequestLifetime);
  cluster->run_for(5s);
  cluster->get_network().block_link(client->get_machine(), get_member(0).get_machine());
  start_put(*client, "key");
  const int64_t latency_ms = finish_puts();
  EXPECT_LE(latency_ms, 5000);
}

// A firewall may have forgotten only that connection, which would cost a path for another 30 s.
TEST_F(ServiceDelay, ClientClosesAStalledConnectionOnceARelayHasServedItsRequest) {
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  const Transport& transport = client->get_process().get_transport();
  const Destination primary = get_member(0).get_destination();
  ASSERT_TRUE(transport.is_connected(primary, Channel::Data));
  cluster->get_network().block_link(client->get_machine(), get_member(0).get_machine());
  write_request_rows(1);
  EXPECT_FALSE(transport.is_connected(primary, Channel::Data));
}

// SVC-10. TCP's next retransmission on each connection is seconds away, as if a firewall had
// dropped its state. Pings through the other nodes would use those connections too.
TEST_F(ServiceDelay, ClientWhoseConnectionsAreAllDeadPollsByDatagram) {
  options.network.tcp = SimulatedTcpOptions{.dead_peer_timeout = 30s};
  start_cluster();
  for (int count = 0; count < 4; ++count) write_request_rows(1);
  Messenger& messenger = client->get_process().get_messenger();
  const Destination primary = get_member(0).get_destination();
  ASSERT_TRUE(cluster->wait_for(messenger.call(primary, PingRequest{}, {1s, Channel::Bulk})));
  for (const SimulatedNode& node : cluster->get_nodes()) {
    ASSERT_TRUE(cluster->wait_for(messenger.call(node.get_destination(), PingRequest{}, {1s})));
    cluster->get_network().block_link(client->get_machine(), node.get_machine());
    std::ignore = messenger.call(node.get_destination(), PingRequest{}, {20s});
  }
  cluster->run_for(9s);
  cluster->get_network().heal_partitions();
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 1500);
  EXPECT_FALSE(messenger.get_transport().is_connected(primary, Channel::Bulk));
}

// The client's latency estimates are high from an earlier fault when it loses most of its links.
TEST_F(ServiceDelay, ClientFindsManyBrokenLinksQuicklyAfterSlowReplies) {
  options.node_count = 24;
  options.pool.pg_count = 64;
  options.client.uses_datagrams = false;
  start_cluster();
  for (const SimulatedNode& node : cluster->get_nodes()) {
    node.get_machine().get_disk().get_options().enqueue_sync = [] { return 400ms; };
  }
  for (int count = 0; count < 4; ++count) write_request_rows(2);
  for (const SimulatedNode& node : cluster->get_nodes()) {
    node.get_machine().get_disk().get_options() = {};
    if (&node != &get_member(0) && &node != &get_member(1) && &node != &get_member(2)) {
      cluster->get_network().block_link(client->get_machine(), node.get_machine());
    }
  }
  for (int index = 0; index < 64; ++index) start_put(*client, fmt::to_string(index));
  EXPECT_LE(finish_puts(), 2500);
}

// A client gives a node that the monitors list as slow several seconds before it tries a relay.
TEST_F(ServiceDelay, InterruptedHeartbeatsDoNotDelayTheSearchForARelay) {
  options.node_count = 12;
  start_cluster();
  cluster->run_for(2s);
  SimulatedNetwork& network = cluster->get_network();
  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    network.block_link(get_member(0).get_machine(), monitor.get_machine());
  }
  const Epoch epoch = cluster->get_latest_map()->get_epoch();
  cluster->run_for(450ms);
  network.heal_partitions();
  cluster->run_for(1s);
  write_request_rows(1);
  ASSERT_EQ(cluster->get_latest_map()->get_epoch(), epoch);

  network.block_link(client->get_machine(), get_member(0).get_machine());
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 1000);
}

// No server calls the idle primary, so only the client can make them notice its failure.
TEST_F(ServiceDelay, CongestedClientReportsAnUnreachablePrimaryEarly) {
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  ClientContext& context = client->get_core().get_router().get_context();
  ASSERT_TRUE(cluster->wait_for(
      context.messenger.call(get_member(1).get_destination(), PingRequest{}, {1s})));
  for (const size_t rank : {2, 1, 2, 1}) {
    const NodeId id = get_member(rank).get_id();
    const MonotonicTime time = context.scheduler.get_time();
    context.node_health.mark_silent(id, /*is_unreachable=*/false, time);
    context.node_health.mark_packet_lost(id);
    context.node_health.record_delivery(id, time, time);
    context.node_health.record_reply(id, time);
    cluster->run_for(1ms);
  }
  ASSERT_FALSE(context.has_spare_capacity(context.scheduler.get_time()));

  SimulatedNetwork& network = cluster->get_network();
  network.block_port(client->get_machine(), get_member(0).get_machine());
  for (const SimulatedServer* server : cluster->get_servers()) {
    network.block_port(server->get_machine(), get_member(0).get_machine());
  }
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 3750);
}

// The primaries answer the repeated datagrams only when their pgs begin peering.
TEST_F(ServiceDelay, ClientDoesNotTakeAFailoverForPacketLoss) {
  options.node_count = options.rack_count = 8;
  options.pool.pg_count = 64;
  options.monitor.failure_detector.heartbeat_timeout = 1400ms;
  options.monitor.failure_detector.corroborated_report_delay = 1400ms;
  start_cluster();
  const NodeId paused_id{0};
  std::map<NodeId, std::string> keys_by_primary;
  for (int index = 0; index < 256; ++index) {
    const ReplicaSet members = cluster->get_replica_set(cluster->locate_key(fmt::to_string(index)));
    if (members[1] == paused_id || members[2] == paused_id)
      keys_by_primary[members[0]] = fmt::to_string(index);
  }
  write_request_rows(1);
  cluster->get_node(paused_id).get_process().pause();
  for (const auto& [primary, key] : keys_by_primary) start_put(*client, key);
  const ClientContext& context = client->get_core().get_router().get_context();
  EXPECT_FALSE(cluster->run_until(
      [&] { return context.node_health.has_transient_loss(context.scheduler.get_time()); }, 4s));
  EXPECT_LE(finish_puts(), 4000);
}

// The former primary has sent the client its latest reply, with the map in which it is down.
TEST_F(ServiceDelay, ClientPrefersARelayThatIsUp) {
  options.node_count = options.rack_count = 5;
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  const SimulatedMachine& former_primary = get_member(0).get_machine();
  SimulatedNetwork& network = cluster->get_network();
  for (const SimulatedServer* server : cluster->get_servers()) {
    network.block_port(server->get_machine(), former_primary);
  }
  for (const SimulatedNode& node : cluster->get_nodes()) {
    network.block_port(former_primary, node.get_machine());
  }
  network.block_link(client->get_machine(), get_member(1).get_machine());
  size_t relayed_count = 0;
  network.set_frame_filter([&](const SentFrame& sent) {
    relayed_count += sent.frame.type == ForwardRequest::kType &&
                     sent.source == &client->get_machine() && sent.destination == &former_primary;
    return FrameAction::Deliver;
  });
  write_request_rows(1);
  ASSERT_TRUE(cluster->run_until([&] { return &get_member(0).get_machine() != &former_primary; }));
  write_request_rows(1);
  EXPECT_EQ(relayed_count, 0);
  network.set_frame_filter(nullptr);
}

// One node is the primary of many pgs that lose a member, and needs a relay for each other peer.
TEST_F(ServiceDelay, PgsBehindASmallPeeringWindowFindTheirBrokenLinksTogether) {
  options.node_count = options.rack_count = 64;
  options.pool.pg_count = 32;
  options.node.pg.urgent_window = {1ms, 1, 1};
  start_cluster();
  const SetWeightsRequest request{{{NodeId{0}, 10'000 * kUnitWeight},
                                   {NodeId{1}, 1000 * kUnitWeight},
                                   {NodeId{2}, 100 * kUnitWeight}}};
  ASSERT_TRUE(cluster->wait_for(cluster->call_admin(request)));
  cluster->wait_until(check_convergence);
  // A node that only monitors can relay to then stays up.
  get_follower().crash();
  cluster->run_for(1s);
  const SimulatedNode& primary = cluster->get_node(NodeId{0});
  SimulatedNode& failed_node = cluster->get_node(NodeId{1});
  for (const SimulatedNode& node : cluster->get_nodes()) {
    if (node.get_id().value > 2)
      cluster->get_network().block_link(primary.get_machine(), node.get_machine());
  }
  std::map<PgId, std::string> keys;
  for (int index = 0; index < 64; ++index) {
    const PgId pg = cluster->locate_key(fmt::to_string(index));
    const ReplicaSet members = cluster->get_replica_set(pg);
    if (members.front() == primary.get_id() &&
        std::ranges::count(members, failed_node.get_id()) > 0) {
      keys[pg] = fmt::to_string(index);
    }
  }
  ASSERT_GE(keys.size(), 10);
  failed_node.crash();
  for (const auto& [pg, key] : keys) start_put(*client, key);
  EXPECT_LE(finish_puts(), 3500);
}

// An attempt leaves the window while a member is silent. The other pgs join the queue later,
// and a window of 1 lets them take longer than the first one's bound.
TEST_F(ServiceDelay, StagedAttemptCommitsBeforeThePgsThatWaitBehindIt) {
  options.node_count = options.rack_count = 5;
  options.pool.pg_count = 32;
  options.node.pg.urgent_window = {1ms, 1, 1};
  options.node.pg.idle_peering_interval = 1h;
  options.node.pg.max_idle_peering_delay = 1h;
  start_cluster();
  const SetWeightsRequest request{{{NodeId{0}, 10'000 * kUnitWeight},
                                   {NodeId{1}, 1000 * kUnitWeight},
                                   {NodeId{2}, 100 * kUnitWeight}}};
  ASSERT_TRUE(cluster->wait_for(cluster->call_admin(request)));
  std::map<PgId, std::string> keys;
  for (int index = 0; index < 200; ++index) {
    const PgId pg = cluster->locate_key(fmt::to_string(index));
    const ReplicaSet members = cluster->get_replica_set(pg);
    if (members[0] == NodeId{0} && members[1] == NodeId{1}) keys[pg] = fmt::to_string(index);
  }
  ASSERT_GE(keys.size(), 20);
  keys.erase(std::next(keys.begin(), 20), keys.end());
  for (const auto& [pg, key] : keys) start_put(*client, key);
  finish_puts();
  for (const SimulatedNode& node : cluster->get_nodes()) {
    node.get_machine().get_disk().get_options().enqueue_sync = [] { return 200ms; };
  }
  cluster->get_node(NodeId{1}).crash();
  cluster->run_for(1s);
  FrameHolds holds(cluster->get_network());
  holds.hold_messages<StageRequest>().max_frame_count = 1;
  const Future<Result<Version>> first_put;
  client->get_core().put("default", keys.extract(keys.begin()).mapped(), {}, {.timeout = 5s},
                         first_put.get_callback());
  cluster->run_for(900ms);
  for (const auto& [pg, key] : keys) start_put(cluster->add_client(), key, 1, 30s);
  EXPECT_TRUE(cluster->wait_for(first_put));
  EXPECT_LT(finish_puts(), 30'000);
}

// A pg that has lost a member peers when a write waits for it, which takes syncs of the monitors.
TEST_F(ServiceDelay, PeeringOnDemandDoesNotCloseTheWindow) {
  options.pool.pg_count = 128;
  options.node.pg.idle_peering_interval = 1s;
  options.client.uses_datagrams = false;
  start_cluster();
  std::map<PgId, std::string> keys;
  for (int index = 0; keys.size() < options.pool.pg_count; ++index) {
    keys[cluster->locate_key(fmt::to_string(index))] = fmt::to_string(index);
  }
  std::erase_if(keys, [&](const auto& entry) {
    return std::ranges::count(cluster->get_replica_set(entry.first), NodeId{0}) == 0;
  });
  write_request_rows(1);
  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    monitor.get_machine().get_disk().get_options().enqueue_sync = [] { return 200ms; };
  }
  cluster->get_node(NodeId{0}).get_process().pause();
  for (int count = 0; count < 8; ++count) start_put(*client, keys.extract(keys.begin()).mapped());
  EXPECT_LE(finish_puts(), 5000);
  for (const auto& [pg, key] : keys) start_put(*client, key, 1, 5s);
  EXPECT_LE(finish_puts(), 1250);
}

// Late commits close the client's window and raise its latency estimate. Then the pg peers for most
// of the bound, and its refusals provide no latency that would correct either.
TEST_F(ServiceDelay, PutsThatWaitedInTheWindowAreSentOnceThePgServes) {
  options.client.uses_datagrams = false;
  start_cluster();
  write_request_rows(1);
  FrameHolds holds(cluster->get_network());
  for (int count = 0; count < 4; ++count) {
    FrameHold& appends = holds.hold_messages<AppendRequest>();
    start_put(*client, "key");
    cluster->run_for(450ms);
    holds.release_frames(appends);
    ASSERT_LE(finish_puts(), 500);
  }
  FrameHold& stages = holds.hold_messages<StageRequest>();
  get_member(2).crash();
  for (int index = 0; index < 256; ++index) start_put(*client, "key", 1, 5s);
  cluster->run_for(4300ms);
  holds.release_frames(stages);
  EXPECT_LE(finish_puts(), 4500);
}

TEST_F(ServiceDelay, StageThroughARelayCarriesTheRequestRows) {
  options.node.pg.stage_request_row_count = 1;
  start_cluster();
  write_request_rows(10);
  const ReplicaSet members = cluster->get_replica_set(cluster->locate_key("key"));
  for (const SimulatedNode& node : cluster->get_nodes()) {
    if (std::ranges::count(members, node.get_id()) > 0) continue;
    cluster->get_network().partition_machines({&get_member(0).get_machine()},
                                              {&node.get_machine()});
  }
  get_member(2).crash();
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 2000);
  EXPECT_EQ(send_times[FetchRequestRowsRequest::kType].size(), 0);
}

// The fetch outlasts `peering_timeout` and `maintenance_interval`.
TEST_F(ServiceDelay, SubstituteFetchesEachPageOfRequestRowsOnceAndSeveralAtATime) {
  constexpr int kPageCount = 200;
  options.node.pg.request_page_row_count = 50;
  start_cluster();
  write_request_rows(50 * kPageCount);
  set_network_latency(15ms);
  get_member(2).crash();
  const Duration start_time = cluster->get_time();
  start_put(*client, "key");
  EXPECT_LE(finish_puts(), 5000);
  cluster->run_for(10s);
  ASSERT_EQ(send_times[FetchRequestRowsRequest::kType].size(), kPageCount);
  EXPECT_LE((send_times[FetchRequestRowsRequest::kType].back() - start_time) / 1ms, 4500);
}

TEST_F(ServiceDelay, WritesContinueWhileASubstituteFetchesALargeRequestTable) {
  options.node.pg.request_page_row_count = 8;
  start_cluster();
  write_request_rows(10'000);
  set_network_latency(15ms);
  get_member(2).crash();
  start_put(*client, "key", 1, 30s);
  const int64_t latency_ms = finish_puts();
  EXPECT_LT(latency_ms, 30'000);
  EXPECT_LE(latency_ms, 5000);
}

TEST_F(ServiceDelay, MonitorFetchesSeveralPartsOfASnapshotInEachRoundTrip) {
  options.pool.pg_count = 64;
  options.monitor.paxos.max_batch_bytes = 128;
  options.monitor.paxos.snapshot_threshold_bytes = 256;
  start_cluster();
  SimulatedMonitor& follower = get_follower();
  std::vector<Duration> part_times;
  cluster->get_network().set_frame_filter([&](const SentFrame& sent) {
    const auto request = decode_message<paxos::FetchRequest>(sent);
    if (request && request->snapshot_offset > 0) part_times.push_back(cluster->get_time());
    return FrameAction::Deliver;
  });
  set_network_latency(15ms);
  follower.wipe_disk();
  follower.start();
  ASSERT_TRUE(cluster->run_until([&] { return follower.is_voting(); }));
  ASSERT_GT(part_times.size(), 16);
  EXPECT_LE((part_times[16] - part_times[0]) / 30ms, 5);
}

TEST_F(ServiceDelay, FailoverMeetsTheBoundIfTheMajorityNeedsALaggingMonitor) {
  options.monitor.paxos.max_batch_bytes = 128;
  start_cluster();
  write_request_rows(1);
  SimulatedProcess& follower = get_follower().get_process();
  follower.pause();
  for (uint32_t index = 1; index <= 1000; ++index) {
    const SetWeightsRequest request{.weights = {{NodeId{0}, kUnitWeight + index}}};
    ASSERT_TRUE(cluster->wait_for(cluster->call_admin(request)));
  }
  set_network_latency(15ms);
  cluster->find_leader()->crash();
  get_member(2).crash();
  follower.resume();
  start_put(*client, "key");
  const int64_t latency_ms = finish_puts();
  EXPECT_FALSE(send_times[paxos::FetchRequest::kType].empty());
  EXPECT_LE(latency_ms, 5000);
}

TEST_F(ServiceDelay, PutsSucceedIfEachSyncOutlastsTheTimeoutOfAnAppend) {
  options.pool.pg_count = 16;
  start_cluster();
  for (const SimulatedNode& node : cluster->get_nodes()) {
    node.get_machine().get_disk().get_options().enqueue_sync = [] { return 670ms; };
  }
  const Epoch epoch = cluster->get_latest_map()->get_epoch();
  for (int index = 0; index < 400; ++index) {
    start_put(*client, fmt::to_string(index));
    cluster->run_for(50ms);
  }
  EXPECT_LE(finish_puts(), 5000);
  EXPECT_EQ(cluster->get_latest_map()->get_epoch(), epoch);
}

TEST_F(ServiceDelay, PendingLargePutsAreStagedOnceOnASlowLink) {
  options.network.tcp = SimulatedTcpOptions{.max_segment_size = 1400};
  options.node.scheduler.bulk_write.min_window_bytes = 8 * kMiB;
  start_cluster();
  write_request_rows(1);
  get_member(2).get_process().pause();
  for (int index = 0; index < 6; ++index) start_put(*client, fmt::to_string(index), kMiB, 200ms);
  finish_puts();
  ASSERT_EQ(get_member(0).get_store()->get_replica(cluster->locate_key("key")).pending.size(), 6);
  limit_node_links(2.5e6);
  send_times.clear();
  start_put(*client, "key", 1, 30s);
  EXPECT_LT(finish_puts(), 30'000);
  EXPECT_EQ(send_times[StageRequest::kType].size(), 2);
}

// The appends time out, and the probes that follow overtake them on the other connection.
TEST_F(ServiceDelay, LargeAppendsAreSentOnceOnASlowLink) {
  constexpr size_t kPutCount = 6;
  options.node_count = options.rack_count = 3;
  options.network.tcp = SimulatedTcpOptions{.max_segment_size = 1400};
  options.node.scheduler.bulk_write.min_window_bytes = 8 * kMiB;
  start_cluster();
  write_request_rows(1);
  limit_node_links(2.5e6);
  const auto sent_bytes = std::make_shared<size_t>(0);
  cluster->get_network().add_frame_observer([sent_bytes](const SentFrame& sent) {
    if (sent.frame.type == AppendRequest::kType) *sent_bytes += sent.frame.get_body_size();
  });
  for (size_t index = 0; index < kPutCount; ++index) {
    start_put(*client, fmt::to_string(index), kMiB, 30s);
  }
  EXPECT_LT(finish_puts(), 30'000);
  EXPECT_EQ(*sent_bytes / kMiB, 2 * kPutCount);
}

TEST_F(ServiceDelay, LostLargeAppendIsResent) {
  start_cluster();
  write_request_rows(1);
  cluster->get_network().set_frame_filter([is_first = true](const SentFrame& sent) mutable {
    const bool is_large_append =
        sent.frame.type == AppendRequest::kType && sent.frame.get_body_size() > kMiB;
    return is_large_append && std::exchange(is_first, false) ? FrameAction::Drop
                                                             : FrameAction::Deliver;
  });
  start_put(*client, "key", kMiB);
  const int64_t latency_ms = finish_puts();
  EXPECT_GE(latency_ms, options.node.pg.peer_timeout / 1ms);
  EXPECT_LE(latency_ms, options.node.pg.peer_timeout / 1ms + 100);
}

// Without all three, their pg has no copy, so the leader would have to mark them up again.
TEST_F(ServiceDelay, AllSlowDisksOfAPgAreMarkedSlowAndServeItsReads) {
  options.node_count = options.rack_count = 7;
  options.pool.pg_count = 128;
  start_cluster();
  write_request_rows(1);
  const ReplicaSet slow_ids = cluster->get_replica_set(cluster->locate_key("key"));
  for (const NodeId id : slow_ids) {
    cluster->get_node(id).get_disk().get_options().enqueue_sync = [] { return 700ms; };
  }
  const Epoch epoch = cluster->get_latest_map()->get_epoch();
  SimulatedClient& reader = cluster->add_client();
  Duration max_read_latency{};
  size_t read_count = 0;
  constexpr size_t kRoundCount = 1000;
  for (size_t index = 0; index < kRoundCount; ++index) {
    start_put(*client, fmt::to_string(index), 1, 30s);
    reader.get_core().get(
        "default", "key", {}, [&, start_time = cluster->get_time()](const Result<Object>& object) {
          ++read_count;
          EXPECT_TRUE(object);
          max_read_latency = std::max(max_read_latency, cluster->get_time() - start_time);
        });
    cluster->run_for(20ms);
  }
  ASSERT_TRUE(cluster->run_until([&] { return read_count == kRoundCount; }));
  EXPECT_LT(finish_puts(), 30'000);
  EXPECT_LE(max_read_latency / 1ms, 100);
  EXPECT_LE(cluster->get_latest_map()->get_epoch().value, epoch.value + slow_ids.size());
  for (const NodeId id : slow_ids) EXPECT_TRUE(cluster->get_latest_map()->get_liveness(id).is_slow);
}

TEST_F(ServiceDelay, NodeWithoutPeerLinksIsMarkedDownBesideTwoSlowDisks) {
  options.node_count = options.rack_count = 9;
  options.pool.pg_count = 32;
  start_cluster();
  const auto is_up = [&](uint32_t id) {
    return cluster->get_latest_map()->get_liveness(NodeId{id}).is_up;
  };
  const auto run_puts = [&] {
    for (int index = 0; index < 250; ++index) {
      start_put(*client, fmt::to_string(index));
      cluster->run_for(20ms);
    }
  };
  for (const uint32_t id : {0, 1}) {
    cluster->get_node(NodeId{id}).get_disk().get_options().enqueue_sync = [] { return 400ms; };
  }
  run_puts();
  for (const uint32_t id : {0, 1}) {
    ASSERT_TRUE(cluster->get_latest_map()->get_liveness(NodeId{id}).is_slow);
  }
  const SimulatedMachine& machine = cluster->get_node(NodeId{2}).get_machine();
  for (const SimulatedNode& node : cluster->get_nodes()) {
    if (&node.get_machine() != &machine)
      cluster->get_network().partition_machines({&machine}, {&node.get_machine()});
  }
  run_puts();
  EXPECT_FALSE(is_up(2));
  EXPECT_LE(finish_puts(), 5000);
}

// As the last holder of one pg, the node would block the writes of all its others.
TEST_F(ServiceDelay, StalledDiskIsMarkedDownBesideTwoSlowDisks) {
  options.node_count = options.rack_count = 9;
  options.pool.pg_count = 32;
  start_cluster();
  write_request_rows(1);
  const ReplicaSet ids = cluster->get_replica_set(cluster->locate_key("key"));
  FrameHolds holds(cluster->get_network());
  holds.hold_messages<CopyRequest>();
  for (const auto& [rank, latency] : {std::pair(1, 400ms), {2, 400ms}, {0, 600'000ms}}) {
    cluster->get_node(ids[rank]).get_disk().get_options().enqueue_sync = [latency] {
      return latency;
    };
    for (int index = 0; index < 250; ++index) {
      start_put(*client, fmt::to_string(index));
      cluster->run_for(20ms);
    }
    const NodeLiveness liveness = cluster->get_latest_map()->get_liveness(ids[rank]);
    EXPECT_TRUE(rank == 0 ? !liveness.is_up : liveness.is_slow) << "rank " << rank;
  }
  cluster->run_for(10s);
  EXPECT_FALSE(cluster->get_latest_map()->get_liveness(ids[0]).is_up);
  EXPECT_TRUE(cluster->get_latest_map()->get_liveness(ids[1]).is_slow);
  EXPECT_TRUE(cluster->get_latest_map()->get_liveness(ids[2]).is_slow);
  finish_puts();
}

// No pg can stage on them, so their return would only block the writes of their other pgs. The
// substitutes seal them and read through them while they are down.
class StalledDisksOfOnePg : public ServiceDelay, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ServiceDelay, StalledDisksOfOnePg, testing::Bool());

TEST_P(StalledDisksOfOnePg, StayDownAndServeItsReads) {
  const bool is_copy_held = GetParam();
  options.node_count = options.rack_count = 7;
  options.pool.pg_count = 32;
  start_cluster();
  write_request_rows(1);
  const ReplicaSet ids = cluster->get_replica_set(cluster->locate_key("key"));
  const Duration stall_end_time = cluster->get_time() + 30s;
  FrameHolds holds(cluster->get_network());
  if (is_copy_held) holds.hold_messages<CopyRequest>();
  for (const NodeId id : ids) {
    cluster->get_node(id).get_disk().get_options().enqueue_sync = [this, stall_end_time] {
      return std::max<Duration>(stall_end_time - cluster->get_time(), 0s);
    };
  }
  for (int index = 0; index < 200; ++index) {
    start_put(*client, fmt::to_string(index));
    cluster->run_for(20ms);
  }
  const MapPointer map = cluster->get_latest_map();
  for (const NodeId id : ids) ASSERT_FALSE(map->get_liveness(id).is_up);
  const auto read_key = [&] {
    const Future<Result<Object>> object;
    client->get_core().get("default", "key", {.timeout = 1s}, object.get_callback());
    return cluster->wait_for(object).map([](const Object& value) { return value.data.size(); });
  };
  EXPECT_EQ(read_key(), 1);
  if (!is_copy_held) start_put(*client, "key", 2);
  EXPECT_LE(finish_puts(), 5000);
  // An unconditional put does not wait for them if they fall silent.
  for (const NodeId id : ids) cluster->get_node(id).get_process().pause();
  start_put(*client, "key", 2);
  EXPECT_LE(finish_puts(), 100);
  for (const NodeId id : ids) cluster->get_node(id).get_process().resume();
  cluster->run_for(stall_end_time - cluster->get_time());
  EXPECT_EQ(cluster->get_latest_map()->get_epoch().value, map->get_epoch().value);
  EXPECT_EQ(read_key(), 2);
  EXPECT_LE(cluster->get_time() - stall_end_time, 5s);
  cluster->run_for(10s);
  for (const NodeId id : ids) EXPECT_TRUE(cluster->get_latest_map()->get_liveness(id).is_up);
  EXPECT_EQ(read_key(), 2);
}

TEST_F(ServiceDelay, LastCopyOnAStalledDiskIsCopiedWhileItsNodeIsDown) {
  options.node_count = options.rack_count = 7;
  start_cluster();
  write_request_rows(1);
  const ReplicaSet ids = cluster->get_replica_set(cluster->locate_key("key"));
  cluster->get_node(ids[0]).get_disk().get_options().enqueue_sync = [] { return 600s; };
  for (const NodeId id : {ids[1], ids[2]}) cluster->get_node(id).get_process().pause();
  start_put(*client, "other");
  EXPECT_LE(finish_puts(), 5000);
  cluster->run_for(3s);
  ASSERT_FALSE(cluster->get_latest_map()->get_liveness(ids[0]).is_up);
  cluster->get_node(ids[0]).crash();
  const Future<Result<Object>> object;
  client->get_core().get("default", "key", {}, object.get_callback());
  EXPECT_TRUE(cluster->wait_for(object));
}

// Two holders answer pings first, but no copy request.
TEST_F(ServiceDelay, ReadableStalledDiskIsCopiedBesideTwoThatHang) {
  options.network.tcp.emplace();
  options.node_count = options.rack_count = 7;
  start_cluster();
  write_request_rows(1);
  const PgId pg = cluster->locate_key("key");
  const ReplicaSet ids = cluster->get_replica_set(pg);
  FrameHolds holds(cluster->get_network());
  stall_disks({ids.begin(), ids.end()}, holds);
  cluster->get_node(ids[0]).get_machine().set_link(
      std::make_shared<SimulatedLink>(SimulatedLinkOptions{.packets_per_second = 200}));
  start_put(*client, "other");
  ASSERT_LE(finish_puts(), 10'000);
  cluster->run_for(30s);
  const Sequence copied_end = get_member(0).get_store()->get_replica(pg).claims.get_prefix_end();
  EXPECT_GT(copied_end, 0);
}

// SVC-34. Each node starts a write of its map file, and that one stalls too.
TEST_F(ServiceDelay, StalledMembersAnswerASealAfterAChangeOfThePools) {
  options.node_count = options.rack_count = 6;
  start_cluster();
  write_request_rows(1);
  cluster->run_for(1s);
  for (size_t rank = 0; rank < 3; ++rank) {
    SimulatedDiskOptions& disk = get_member(rank).get_disk().get_options();
    disk.min_latency = disk.max_latency = 600s;
  }
  ASSERT_TRUE(cluster->wait_for(cluster->call_admin(CreatePoolRequest{"other", /*pg_count=*/1})));
  start_put(*client, "key");
  EXPECT_LT(finish_puts(), 5000);
}

// Each of the two disks has the only copy of its pgs.
TEST_F(ServiceDelay, ReadableStalledDiskIsCopiedWhileTheDiskOfOtherPgsHangs) {
  constexpr int kKeyCount = 200;
  options.pool.pg_count = 64;
  options.pool.replica_count = 1;
  start_cluster();
  const std::vector<NodeId> ids{NodeId{0}, NodeId{1}};
  std::set<PgId> readable_pgs;
  for (int index = 0; index < kKeyCount; ++index) {
    const PgId pg = cluster->locate_key(fmt::to_string(index));
    if (cluster->get_replica_set(pg)[0] == ids[0]) readable_pgs.insert(pg);
    start_put(*client, fmt::to_string(index));
  }
  ASSERT_LE(finish_puts(), 5000);
  FrameHolds holds(cluster->get_network());
  stall_disks(ids, holds);
  // The pages of the hung disk enter the window first, whichever pg peers first.
  FrameHold& readable_copies =
      holds.hold_messages<CopyRequest>({.destination = &cluster->get_node(ids[0])});
  for (int index = 0; index < kKeyCount; ++index) start_put(*client, fmt::to_string(index));
  cluster->run_for(4s);
  holds.release_frames(readable_copies);
  cluster->run_for(26s);
  for (const NodeId id : ids) ASSERT_FALSE(cluster->get_latest_map()->get_liveness(id).is_up);
  for (const PgId pg : readable_pgs) {
    SimulatedNode& node = cluster->get_node(cluster->get_replica_set(pg)[0]);
    EXPECT_GT(node.get_store()->get_replica(pg).claims.get_prefix_end(), 0);
  }
}

// Those nodes answer pings, but no copy request.
TEST_F(ServiceDelay, DisksThatHangForReadsDoNotStopTheRecoveryOfOtherPgs) {
  constexpr int kKeyCount = 500;
  options.node_count = options.rack_count = 6;
  options.pool.pg_count = 256;
  start_cluster();
  const auto put_keys = [&] {
    for (int index = 0; index < kKeyCount; ++index) start_put(*client, fmt::to_string(index));
    finish_puts();
  };
  put_keys();
  std::set<PgId> single_copy_pgs;
  for (int index = 0; index < kKeyCount; ++index) {
    const PgId pg = cluster->locate_key(fmt::to_string(index));
    const auto is_hung = [](NodeId id) { return id.value < 3; };
    if (std::ranges::count_if(cluster->get_replica_set(pg), is_hung) == 2) {
      single_copy_pgs.insert(pg);
    }
  }
  FrameHolds holds(cluster->get_network());
  FrameHold& early_copies = holds.hold_messages<CopyRequest>();
  for (const uint32_t id : {0, 1, 2}) {
    SimulatedNode& node = cluster->get_node(NodeId{id});
    node.get_disk().get_options().enqueue_sync = [] { return 600s; };
    holds.hold_messages<CopyRequest>({.destination = &node});
  }
  put_keys();
  cluster->run_for(2s);
  early_copies.stop_holding();
  cluster->run_for(10s);
  size_t missing_count = 0;
  for (const PgId pg : single_copy_pgs) {
    for (const NodeId id : cluster->get_replica_set(pg)) {
      const RangeSet& claims = cluster->get_node(id).get_store()->get_replica(pg).claims;
      missing_count += claims.get_prefix_end() == 0 ? 1 : 0;
    }
  }
  EXPECT_EQ(missing_count, 0) << "in " << single_copy_pgs.size() << " pgs";
}

TEST_F(ServiceDelay, ThreeNodesWithSlowDisksAreMarkedSlow) {
  options.node_count = 24;
  options.pool.pg_count = 128;
  start_cluster();
  const std::array slow_ids{NodeId{0}, NodeId{1}, NodeId{2}};
  for (const NodeId id : slow_ids) {
    cluster->get_node(id).get_disk().get_options().enqueue_sync = [] { return 400ms; };
  }
  for (int index = 0; index < 2000; ++index) {
    start_put(*client, fmt::to_string(index));
    cluster->run_for(2ms);
  }
  const MapPointer map = cluster->get_latest_map();
  for (const NodeId id : slow_ids) EXPECT_TRUE(map->get_liveness(id).is_slow);
  finish_puts();
}

}  // namespace
}  // namespace reckon::simulation
