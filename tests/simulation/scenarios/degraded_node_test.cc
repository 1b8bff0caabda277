#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class DegradedNodeScenario : public Scenario {
 protected:
  DegradedNodeScenario()
      : Scenario([](ClusterOptions& options) {
          options.is_damping_enabled = true;
          options.monitor.failure_detector = {};
        }) {}

  bool is_up(const SimulatedNode& node) const {
    return cluster.get_latest_map()->get_liveness(node.get_id()).is_up;
  }
};

TEST_F(DegradedNodeScenario, NodeStaysDownWhileItsDiskIsSlow) {
  SimulatedDiskOptions& disk = c.get_machine().get_disk().get_options();
  disk = {.min_latency = 600ms, .max_latency = 600ms};
  for (int index = 0; index < 100 && is_up(c); ++index) {
    std::ignore = start_mutation(a, make_put(fmt::to_string(index), "value"));
    cluster.run_for(50ms);
  }
  EXPECT_FALSE(cluster.run_until([&] { return is_up(c); }, 30s));
  disk = {};
  EXPECT_TRUE(cluster.run_until([&] { return is_up(c); }, 4s));
}

TEST_F(DegradedNodeScenario, NodeStaysDownWhileItsDiskIsSlowOnlyUnderLoad) {
  SimulatedDiskOptions& disk = c.get_machine().get_disk().get_options();
  for (int round = 0; round < 2; ++round) {
    disk = {.min_latency = 90ms, .max_latency = 90ms};
    for (int index = 0; index < 300 && is_up(c); ++index) {
      std::ignore = start_mutation(a, make_put(fmt::to_string(index), "value"));
      cluster.run_for(20ms);
    }
    EXPECT_FALSE(cluster.run_until([&] { return is_up(c); }, 30s));
    disk = {};
    EXPECT_TRUE(cluster.run_until([&] { return is_up(c); }, 3s));
  }
}

TEST_F(DegradedNodeScenario, HoldDownEndsOnANetworkWithALongRoundTrip) {
  SimulatedNetworkOptions& network = cluster.get_network().get_options();
  network.min_latency = network.max_latency = 35ms;
  for (int failure_count = 0; failure_count < 3; ++failure_count) {
    c.get_process().pause();
    wait_until([&] { return !is_up(c); });
    c.get_process().resume();
    EXPECT_TRUE(cluster.run_until([&] { return is_up(c); }, 4s));
  }
}

TEST_F(DegradedNodeScenario, NodeWhoseAppendsTimeOutStaysUpIfAllNodesAreSlow) {
  const SimulatedDiskOptions busy_disk{.min_latency = 200ms, .max_latency = 200ms};
  a.get_machine().get_disk().get_options() = b.get_machine().get_disk().get_options() = busy_disk;
  for (const Duration latency : {200ms, 600ms}) {
    c.get_machine().get_disk().get_options() = {.min_latency = latency, .max_latency = latency};
    for (int index = 0; index < 100; ++index) {
      std::ignore = start_mutation(a, make_put(fmt::to_string(index), "value"));
      ASSERT_FALSE(cluster.run_until([&] { return !is_up(c); }, 50ms));
    }
  }
}

TEST_F(DegradedNodeScenario, NodeStaysDownWhileItsHeartbeatsNeedRetransmissions) {
  SimulatedNetwork& network = cluster.get_network();
  for (int failure_count = 0; failure_count < 2; ++failure_count) {
    network.rejoin_machine(c.get_machine());
    wait_until([&] { return is_up(c); });
    network.isolate_machine(c.get_machine());
    wait_until([&] { return !is_up(c); });
  }
  // No gap between heartbeats reaches the timeout.
  for (int round = 0; round < 40; ++round) {
    network.rejoin_machine(c.get_machine());
    cluster.run_for(60ms);
    network.isolate_machine(c.get_machine());
    ASSERT_FALSE(cluster.run_until([&] { return is_up(c); }, 540ms));
  }
  network.rejoin_machine(c.get_machine());
  EXPECT_TRUE(cluster.run_until([&] { return is_up(c); }, 3s));
}

}  // namespace
}  // namespace reckon::simulation
