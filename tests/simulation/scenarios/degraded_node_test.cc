#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

void enable_reports(ClusterOptions& options) {
  options.is_damping_enabled = true;
  options.monitor.failure_detector = {};
}

class DegradedNodeScenario : public Scenario {
 protected:
  explicit DegradedNodeScenario(void (*change_options)(ClusterOptions&) = enable_reports)
      : Scenario(change_options) {}

  bool is_eligible(const SimulatedNode& node) const {
    return cluster.get_latest_map()->is_eligible(node.get_id(), Eligibility::UpAndIn);
  }

  void slow_down_disk_until_excluded(Duration latency) {
    c.get_disk().get_options() = {.min_latency = latency, .max_latency = latency};
    for (int index = 0; index < 250 && is_eligible(c); ++index) {
      std::ignore = start_mutation(a, make_put(fmt::to_string(index), "value"));
      cluster.run_for(20ms);
    }
  }

  bool is_up(const SimulatedNode& node) const {
    return cluster.get_latest_map()->get_liveness(node.get_id()).is_up;
  }
};

TEST_F(DegradedNodeScenario, NodeIsUpAndSlowWhileItsDiskIsSlow) {
  for (const Duration latency : {600ms, 90ms}) {
    slow_down_disk_until_excluded(latency);
    EXPECT_FALSE(cluster.run_until([&] { return is_eligible(c) || !is_up(c); }, 1min));
    c.get_disk().get_options() = {};
    EXPECT_TRUE(cluster.run_until([&] { return is_eligible(c); }, 64s));
  }
}

class DegradedNodeBeforeFinalization : public DegradedNodeScenario {
 protected:
  DegradedNodeBeforeFinalization()
      : DegradedNodeScenario([](ClusterOptions& options) {
          enable_reports(options);
          options.feature_level = kRelease04FeatureLevel;
        }) {}
};

TEST_F(DegradedNodeBeforeFinalization, StaysDownWhileItsDiskIsSlow) {
  slow_down_disk_until_excluded(600ms);
  EXPECT_FALSE(cluster.run_until([&] { return is_up(c); }, 30s));
  c.get_disk().get_options() = {};
  EXPECT_TRUE(cluster.run_until([&] { return is_up(c); }, 4s));
}

TEST_F(DegradedNodeBeforeFinalization, StaysDownWhileItsDiskIsSlowOnlyUnderLoad) {
  for (int round = 0; round < 2; ++round) {
    slow_down_disk_until_excluded(90ms);
    EXPECT_FALSE(cluster.run_until([&] { return is_up(c); }, 30s));
    c.get_disk().get_options() = {};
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

TEST_F(DegradedNodeScenario, NodeWhoseAppendsTimeOutStaysAMemberIfAllNodesAreSlow) {
  const SimulatedDiskOptions busy_disk{.min_latency = 200ms, .max_latency = 200ms};
  a.get_machine().get_disk().get_options() = b.get_machine().get_disk().get_options() = busy_disk;
  for (const Duration latency : {200ms, 600ms}) {
    c.get_machine().get_disk().get_options() = {.min_latency = latency, .max_latency = latency};
    for (int index = 0; index < 100; ++index) {
      std::ignore = start_mutation(a, make_put(fmt::to_string(index), "value"));
      ASSERT_FALSE(cluster.run_until([&] { return !is_eligible(c); }, 50ms));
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
