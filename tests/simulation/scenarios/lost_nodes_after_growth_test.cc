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
// then start on disks from before that, with `started_node_ids` of the nodes that saw the growth.
// The checkers would abort, so the cluster has none.
bool is_read_stale_after_cold_start(const std::vector<uint32_t>& started_node_ids) {
  SimulatedCluster cluster(1, {.node_count = 3});
  History history(cluster);
  cluster.start();
  auto& monitors = cluster.get_monitors();
  auto& nodes = cluster.get_nodes();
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
  const Version version =
      cluster.wait_for(history.put_object(cluster.add_client(), {"key"})).value();

  for (SimulatedMonitor& monitor : monitors) monitor.crash(CrashMode::PowerLoss);
  for (const uint32_t id : {2, 3, 4}) nodes[id].crash(CrashMode::PowerLoss);
  cluster.get_network().heal_partitions();
  for (const uint32_t id : {0, 1}) {
    nodes[id].get_process().resume();
    monitors[id].restore_disk(old_disk);
    monitors[id].start();
  }
  for (const uint32_t id : started_node_ids) nodes[id].start();
  cluster.run_for(20s);
  const Result<ObjectStat> stat =
      cluster.wait_for(history.stat_object(cluster.add_client(), {"key"}));
  return stat && stat->version != version;
}

TEST(LostNodesAfterGrowth, OneIntactWitnessPreventsAColdStartOfTwoOldDisks) {
  EXPECT_FALSE(is_read_stale_after_cold_start({2}));
}

TEST(LostNodesAfterGrowth, NodeThatTheOldDisksDoNotListPreventsTheirColdStart) {
  EXPECT_FALSE(is_read_stale_after_cold_start({3}));
}

TEST(LostNodesAfterGrowth, DoNotWitnessAColdStartOfTwoOldDisks) {
  const bool is_stale = is_read_stale_after_cold_start({});
  expect_known_bug("MON-6", [&] { EXPECT_FALSE(is_stale); });
}

}  // namespace
}  // namespace reckon::simulation
