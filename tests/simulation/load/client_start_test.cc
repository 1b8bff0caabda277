// Clients that start while the monitors' cores or links are too slow for their handshakes.

#include <gtest/gtest.h>

#include "datagram/datagram_client.h"
#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

class ClientStart : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 30;

  ClientStart() {
    cluster.start();
    EXPECT_TRUE(measure_convergence_time(cluster, 1min));
  }

  // Returns the time in ms until each of 1,200 new clients has read a key.
  int64_t measure_start_time() {
    constexpr int kClientCount = 1200;
    const Duration start_time = cluster.get_time();
    int reply_count = 0;
    for (int index = 0; index < kClientCount; ++index) {
      cluster.add_client().get_core().get(
          "default", fmt::to_string(index), {}, [&](const Result<Object>& object) {
            EXPECT_TRUE(has_error_code(object, ErrorCode::NotFound));
            ++reply_count;
          });
    }
    EXPECT_TRUE(cluster.run_until([&] { return reply_count == kClientCount; }));
    return (cluster.get_time() - start_time) / 1ms;
  }

  // `handshake_count` connections to the monitor are opened first.
  std::vector<BootstrapRequest::Seed> request_seeds(const AccessKey& key,
                                                    int handshake_count = 20) {
    const Address monitor = cluster.get_latest_map()->get_monitors().front().address;
    for (int count = 0; count < handshake_count; ++count) {
      cluster.add_client().get_process().get_transport().connect(monitor, Channel::Data);
    }
    cluster.run_for(10ms);
    SimulatedProcess& process = cluster.add_machine("requester").start_process(key);
    datagram::DatagramClient client(process, process.get_messenger());
    std::vector<BootstrapRequest::Seed> seeds;
    client.request_seeds(
        monitor, [&](datagram::SeedRequest::Reply reply) { seeds = std::move(reply.seeds); });
    cluster.run_for(1s);
    return seeds;
  }

  SimulatedCluster cluster{/*seed=*/1,
                           {.node_count = kNodeCount,
                            .pool = {.name = "default", .pg_count = 64},
                            .monitor_cpus = {1, {.slowdown = 10}},
                            .store = kLoadStoreOptions,
                            .client = {.uses_datagrams = true}}};
};

TEST_F(ClientStart, StorageNodesTakeOverTheHandshakesOfBusyMonitors) {
  EXPECT_LE(measure_start_time(), 1000);
}

TEST_F(ClientStart, MonitorsServeEveryClientIfUdpIsBlocked) {
  cluster.get_network().get_options().datagrams.loss_probability = 1;
  EXPECT_GT(measure_start_time(), 1000);
}

TEST_F(ClientStart, SeedsAreDistinctNodesThatAreUp) {
  for (uint32_t id = 0; id < kNodeCount; id += 6) cluster.get_node(NodeId{id}).crash();
  cluster.run_for(5s);
  for (int count = 0; count < 10; ++count) {
    std::set<NodeId> ids;
    for (const BootstrapRequest::Seed& seed : request_seeds(make_test_key(Role::Client))) {
      EXPECT_TRUE(cluster.get_node(seed.id).is_running());
      EXPECT_EQ(seed.address, cluster.get_node(seed.id).get_destination().address);
      ids.insert(seed.id);
    }
    EXPECT_EQ(ids.size(), datagram::SeedRequest::kMaxSeedCount);
  }
}

TEST_F(ClientStart, MonitorWithoutABacklogSendsNoSeeds) {
  EXPECT_TRUE(request_seeds(make_test_key(Role::Client), /*handshake_count=*/0).empty());
}

TEST_F(ClientStart, WrongKeyGetsNoSeeds) {
  AccessKey key = make_test_key(Role::Client);
  key.secret.front() ^= 1;
  EXPECT_TRUE(request_seeds(key).empty());
  key = make_test_key(Role::Client);
  key.name = "unknown";
  EXPECT_TRUE(request_seeds(key).empty());
}

// 20,000 clients and 600 nodes, on 5 monitors whose machines carry 15,000 packets a second in each
// direction, all divided by 20.
class ClientBurst : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 30;
  static constexpr size_t kClientCount = 1000;

  void start_cluster(uint32_t contact_count) {
    ClusterOptions options{
        .monitor_count = 5,
        .node_count = kNodeCount,
        .rack_count = 15,
        .pool = {.name = "default", .pg_count = 64},
        .network = {.min_latency = 500us, .max_latency = 1ms, .tcp = SimulatedTcpOptions()},
        .store = kLoadStoreOptions};
    for (uint32_t id = 0; id < contact_count; ++id) {
      options.client.contact_addresses.push_back(fmt::format("node{}:7000", id));
    }
    cluster.emplace(GTEST_FLAG_GET(random_seed), options);
    cluster->start();
    ASSERT_TRUE(measure_convergence_time(*cluster, 1min));
    for (SimulatedMonitor& monitor : cluster->get_monitors()) {
      monitor.get_machine().set_link(std::make_shared<SimulatedLink>(
          SimulatedLinkOptions{.packets_per_second = 750, .burst_duration = 10ms}));
    }
  }

  // Returns that of the first 1.5 s, in which each client has 40 operations a second.
  Duration measure_read_p99() {
    OpenLoopLoad load(*cluster, kClientCount);
    const Epoch epoch = cluster->get_latest_map()->get_epoch();
    load.run_at_rate(40 * kClientCount, 1500ms);
    load.finish_operations();
    const LoadSummary summary = load.summarize_interval(0s, 1500ms);
    EXPECT_EQ(summary.failure_count, 0U);
    EXPECT_EQ(cluster->get_latest_map()->get_epoch(), epoch);
    return summary.read_p99;
  }

  // Returns how long a new client takes to read a key.
  Duration measure_first_read() {
    const Duration start_time = cluster->get_time();
    const Future<Result<Object>> object;
    cluster->add_client().get_core().get("default", "key", {}, object.get_callback());
    EXPECT_TRUE(has_error_code(cluster->wait_for(object), ErrorCode::NotFound));
    return cluster->get_time() - start_time;
  }

  std::optional<SimulatedCluster> cluster;
};

TEST_F(ClientBurst, MonitorsReferTheClientsToStorageNodes) {
  start_cluster(/*contact_count=*/0);
  EXPECT_LE(measure_read_p99() / 1ms, 500);
}

TEST_F(ClientBurst, ContactNodesKeepTheClientsOffTheMonitors) {
  start_cluster(/*contact_count=*/10);
  EXPECT_LE(measure_read_p99() / 1ms, 50);
  for (const SimulatedClient& client : cluster->get_clients()) {
    EXPECT_EQ(client.get_counters().monitor_request_count, 0U);
  }
}

TEST_F(ClientBurst, SingleClientWaitsForNoTimeout) {
  start_cluster(/*contact_count=*/0);
  EXPECT_LT(measure_first_read(), durations::kSeedTimeout);
  EXPECT_EQ(cluster->get_clients().back().get_counters().monitor_request_count, 1U);
}

TEST_F(ClientBurst, BlockedUdpCostsOneTimeout) {
  start_cluster(/*contact_count=*/0);
  cluster->get_network().get_options().datagrams.loss_probability = 1;
  const Duration start_time = cluster->get_time();
  const Future<Result<void>> result;
  cluster->add_client().get_core().refresh_map(durations::kServiceBound, result.get_callback());
  EXPECT_TRUE(cluster->wait_for(result));
  EXPECT_LT(cluster->get_time() - start_time,
            durations::kMonitorSeedTimeout + durations::kSeedTimeout);
}

TEST_F(ClientBurst, DeadMonitorCostsOneTimeout) {
  start_cluster(/*contact_count=*/0);
  cluster->get_monitors().front().crash();
  cluster->run_for(5s);
  for (int count = 0; count < 20; ++count) {
    EXPECT_LT(measure_first_read(), 2 * durations::kSeedTimeout);
    cluster->run_for(1s);
  }
}

TEST_F(ClientBurst, DeadContactNodeCostsOneTimeout) {
  start_cluster(/*contact_count=*/1);
  cluster->get_node(NodeId{0}).crash();
  cluster->run_for(5s);
  EXPECT_LT(measure_first_read(), 2 * durations::kSeedTimeout);
}

TEST_F(ClientBurst, ContactNodeWithoutMonitorsNamesNoSeeds) {
  start_cluster(/*contact_count=*/1);
  for (const SimulatedMonitor& monitor : cluster->get_monitors()) {
    cluster->get_network().block_link(cluster->get_node(NodeId{0}).get_machine(),
                                      monitor.get_machine());
  }
  cluster->run_for(5s);
  EXPECT_LT(measure_first_read(), durations::kSeedTimeout);
  EXPECT_EQ(cluster->get_clients().back().get_counters().monitor_request_count, 1U);
}

TEST_F(ClientBurst, ClientWhoseSeedsFailAsksAMonitor) {
  start_cluster(/*contact_count=*/1);
  const SimulatedClient& client = cluster->add_client();
  for (uint32_t id = 1; id < kNodeCount; ++id) {
    cluster->get_network().block_link(client.get_machine(),
                                      cluster->get_node(NodeId{id}).get_machine());
  }
  const Future<Result<void>> result;
  client.get_core().refresh_map(durations::kServiceBound, result.get_callback());
  EXPECT_TRUE(cluster->wait_for(result));
}

}  // namespace
}  // namespace reckon::simulation
