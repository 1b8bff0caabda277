// A rack and its monitor are down, and a second of three monitors restarts with an intact disk. See
// journal/absent-rack.md.

#include <gmock/gmock.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

class AbsentRack : public testing::Test {
 protected:
  void crash_rack(uint32_t rack) {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.get_id().value % 3 == rack) node.crash(CrashMode::PowerLoss);
    }
  }

  void start_racks(const std::set<uint32_t>& racks) {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (racks.contains(node.get_id().value % 3)) node.start();
    }
  }

  bool put_object() {
    return cluster_.wait_for(cluster_.get_history().put_object(client_, {"key"})).has_value();
  }

  bool elects_leader() {
    cluster_.run_for(20s);
    return cluster_.find_leader() != nullptr;
  }

  CheckedCluster cluster_{1, {.node_count = 9}};
  SimulatedClient& client_ = cluster_.add_client();
  std::deque<SimulatedMonitor>& monitors_ = cluster_.get_monitors();
};

TEST_F(AbsentRack, QuorumReturnsUnattendedOnceTheRackIsMarkedDown) {
  crash_rack(0);
  monitors_[0].crash(CrashMode::PowerLoss);
  ASSERT_TRUE(put_object());
  monitors_[1].crash();
  monitors_[1].start();
  EXPECT_TRUE(elects_leader());
  EXPECT_TRUE(put_object());
}

// Monitors 1 and 2 and the reporting nodes are in the state that an intact restart directly after
// the rack's failure would leave.
TEST_F(AbsentRack, ColdStartWaitsForARackThatMayHaveServedAlone) {
  cluster_.run_for(5s);
  const DiskSnapshot old_disk = monitors_[1].get_disk().take_snapshot();
  monitors_[2].crash();
  crash_rack(1);
  crash_rack(2);
  ASSERT_TRUE(put_object());

  crash_rack(0);
  monitors_[0].crash(CrashMode::PowerLoss);
  monitors_[1].restore_disk(old_disk);
  monitors_[1].start();
  monitors_[2].start();
  start_racks({1, 2});
  ASSERT_FALSE(elects_leader());
  EXPECT_THAT(monitors_[1].get_monitor()->get_paxos_status().waiting_for,
              testing::HasSubstr("storage nodes [0, 3, 6]"));

  monitors_[0].start();
  start_racks({0});
  cluster_.check_final_state();
}

// Seven racks have one host each, with three nodes.
class AbsentHosts : public testing::TestWithParam<uint32_t> {};

TEST_P(AbsentHosts, ColdStartNeedsAllHostsButTwo) {
  const uint32_t absent_host_count = GetParam();
  CheckedCluster cluster(1, {.node_count = 21, .rack_count = 7, .nodes_per_host = 3});
  SimulatedClient& client = cluster.add_client();
  ASSERT_TRUE(cluster.wait_for(cluster.get_history().put_object(client, {"key"})));
  for (SimulatedServer* const server : cluster.get_servers()) server->crash(CrashMode::PowerLoss);
  cluster.get_monitors()[1].start();
  cluster.get_monitors()[2].start();
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_id().value % 7 >= absent_host_count) node.start();
  }
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_leader() != nullptr, absent_host_count <= 2);

  for (SimulatedServer* const server : cluster.get_servers()) {
    if (!server->is_running()) server->start();
  }
  cluster.check_final_state();
}

INSTANTIATE_TEST_SUITE_P(HostCounts, AbsentHosts, testing::Values(1, 2, 3));

}  // namespace
}  // namespace reckon::simulation
