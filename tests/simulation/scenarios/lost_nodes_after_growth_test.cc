#include <gtest/gtest.h>

#include "protocol/membership_messages.h"
#include "simulation/checks/history.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

template <typename Request>
void repeat_until_success(SimulatedCluster& cluster, const Request& request) {
  for (int count = 0; !cluster.wait_for(cluster.call_admin(request)); ++count) {
    ASSERT_LT(count, 100);
    cluster.run_for(100ms);
  }
}

// Two of three nodes are declared lost while they run, and the monitors grow to five. Two monitors
// then start on disks from before that, and every process that saw the growth is stopped. The
// checkers would abort, so the cluster has none.
class LostNodesAfterGrowth : public testing::Test {
 protected:
  LostNodesAfterGrowth() {
    cluster.start();
    EXPECT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key"})));
    cluster.run_for(3s);
    for (const uint32_t id : {0, 1}) nodes[id].get_process().pause();
    cluster.run_for(3s);
    const DiskSnapshot old_disk = monitors[0].get_disk().take_snapshot();
    for (const uint32_t id : {0, 1}) cluster.get_network().isolate_machine(nodes[id].get_machine());

    cluster.add_node();
    cluster.add_node();
    repeat_until_success(cluster, ChangeNodesRequest{NodeAction::DeclareLost, {{0}, {1}}});
    for (const uint32_t id : {3, 4}) {
      repeat_until_success(
          cluster,
          ChangeMonitorsRequest{{id}, cluster.add_spare_monitor().get_options().listen_address});
    }
    version = cluster.wait_for(history.put_object(cluster.add_client(), {"key"})).value();

    for (SimulatedMonitor& monitor : monitors) monitor.crash(CrashMode::PowerLoss);
    for (const uint32_t id : {2, 3, 4}) nodes[id].crash(CrashMode::PowerLoss);
    cluster.get_network().heal_partitions();
    for (const uint32_t id : {0, 1}) {
      nodes[id].get_process().resume();
      monitors[id].restore_disk(old_disk);
      monitors[id].start();
    }
  }

  bool is_read_stale() {
    cluster.run_for(20s);
    const Result<ObjectStat> stat = stat_object();
    return stat && stat->version != version;
  }

  Result<ObjectStat> stat_object() {
    return cluster.wait_for(history.stat_object(cluster.add_client(), {"key"}));
  }

  SimulatedCluster cluster{1, {.node_count = 3}};
  History history{cluster};
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  std::deque<SimulatedNode>& nodes = cluster.get_nodes();
  // Of the overwrite.
  Version version{};
};

TEST_F(LostNodesAfterGrowth, OneIntactWitnessPreventsAColdStartOfTwoOldDisks) {
  nodes[2].start();
  EXPECT_FALSE(is_read_stale());
}

TEST_F(LostNodesAfterGrowth, NodeThatTheOldDisksDoNotListPreventsTheirColdStart) {
  nodes[3].start();
  EXPECT_FALSE(is_read_stale());
}

TEST_F(LostNodesAfterGrowth, DoNotWitnessAColdStartOfTwoOldDisks) {
  const bool is_stale = is_read_stale();
  expect_known_bug("MON-6", [&] { EXPECT_FALSE(is_stale); });
}

// The parameter lists the processes that meet the two monitors after their cold start.
class ColdStartOfTwoOldDisks
    : public LostNodesAfterGrowth,
      public testing::WithParamInterface<std::pair<std::vector<uint32_t>, std::vector<uint32_t>>> {
};
INSTANTIATE_TEST_SUITE_P(MonitorAndNodeIds, ColdStartOfTwoOldDisks,
                         testing::ValuesIn(std::vector<ColdStartOfTwoOldDisks::ParamType>{
                             {{2, 3, 4}, {2, 3, 4}}, {{2, 3, 4}, {}}, {{}, {2, 3, 4}}}));

TEST_P(ColdStartOfTwoOldDisks, ReplacesNoAcknowledgedWrite) {
  cluster.run_for(20s);
  for (const uint32_t id : GetParam().first) monitors[id].start();
  for (const uint32_t id : GetParam().second) nodes[id].start();
  cluster.run_for(30s);

  // The remedy in docs/monitors.md.
  for (SimulatedServer* const server : cluster.get_servers()) server->crash();
  for (const uint32_t id : {0, 1}) monitors[id].wipe_disk();
  for (SimulatedMonitor& monitor : monitors) monitor.start();
  for (const uint32_t id : {2, 3, 4}) nodes[id].start();
  cluster.run_for(20s);
  const Result<ObjectStat> stat = stat_object();
  ASSERT_TRUE(stat) << stat.error().message;
  EXPECT_EQ(stat->version, version);
  for (const uint32_t id : {2, 3, 4}) EXPECT_TRUE(nodes[id].is_running()) << id;
}

TEST_F(LostNodesAfterGrowth, RunningMonitorsAdoptNoLogOfTwoOldDisks) {
  SimulatedNetwork& network = cluster.get_network();
  const auto isolate_old_side = [&](const SimulatedServer& server) {
    for (const uint32_t id : {0, 1}) {
      network.partition_machines({&server.get_machine()},
                                 {&monitors[id].get_machine(), &nodes[id].get_machine()});
    }
  };
  for (const uint32_t id : {2, 3, 4}) {
    isolate_old_side(monitors[id]);
    isolate_old_side(nodes[id]);
    monitors[id].start();
    nodes[id].start();
  }
  cluster.run_for(20s);
  // The two old monitors begin the later generation.
  for (int count = 0; count < 3; ++count) {
    for (const uint32_t id : {0, 1}) {
      monitors[id].crash();
      monitors[id].start();
    }
    cluster.run_for(10s);
  }
  monitors[2].crash();
  network.heal_partitions();
  // Without a leader, the two take part in an election of the others.
  network.partition_machines({&monitors[0].get_machine()}, {&monitors[1].get_machine()});
  for (int count = 0; count < 30; ++count) {
    cluster.run_for(1s);
    for (const uint32_t id : {3, 4}) {
      if (const MapPointer map = monitors[id].get_map()) ASSERT_EQ(map->get_monitors().size(), 5);
    }
  }
}

}  // namespace
}  // namespace reckon::simulation
