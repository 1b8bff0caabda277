// Clients that start while the monitors' cores are too slow for their handshakes.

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

}  // namespace
}  // namespace reckon::simulation
