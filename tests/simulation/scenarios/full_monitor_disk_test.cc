#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

TEST(FullMonitorDisks, IdleMonitorsKeepTheirQuorumAndTheirFreeSpace) {
  CheckedCluster cluster(1, {});
  cluster.run_for(22s);
  for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
    SimulatedDisk& disk = monitor.get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes() + 64 * kKiB;
  }
  cluster.run_for(2min);
  ASSERT_NE(cluster.find_leader(), nullptr);
  EXPECT_EQ(cluster.find_leader()->get_monitor()->get_paxos_status().quorum.size(), 3);
  EXPECT_EQ(cluster.find_leader()->get_disk().get_space().available_bytes, 64 * kKiB);
}

}  // namespace
}  // namespace reckon::simulation
