// P5 with an even number of members, and with running monitors that are not members.

#include <gtest/gtest.h>

#include "protocol/membership_messages.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

// Only QuorumChecker notices a lease that half of the members have granted.
TEST(MonitorMajority, HalfOfFourMembersAndARemovedMonitorGrantNothing) {
  CheckedCluster cluster(/*seed=*/1, {.monitor_count = 5});
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  const uint32_t leader_id = cluster.find_leader()->get_options().id.value;
  const auto get_machine = [&](uint32_t offset) {
    return &monitors[(leader_id + offset) % 5].get_machine();
  };
  ChangeMonitorsRequest removal{MonitorId{(leader_id + 1) % 5}};
  removal.origin.id = *cluster.wait_for(cluster.call_admin(BeginChangeRequest{}));
  ASSERT_TRUE(cluster.wait_for(cluster.call_admin(removal)));
  cluster.run_for(1s);

  cluster.get_network().partition_machines({get_machine(0), get_machine(1), get_machine(2)},
                                           {get_machine(3), get_machine(4)});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.wait_for(cluster.get_history().put_object(cluster.add_client(), {"key"})));
  cluster.get_network().heal_partitions();
  cluster.check_final_state();
}

}  // namespace
}  // namespace reckon::simulation
