#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class UnmountedDisk : public Scenario {
 protected:
  // Returns whether `server` keeps running after a restart on an empty directory.
  bool restart_on_mount(auto& server, const MountPoint& mount_point) {
    server.wipe_disk();
    server.get_options().mount_point = mount_point;
    server.start();
    cluster.run_for(10s);
    return server.is_running();
  }

  void check_refusal(auto& server) {
    put_value(a, "key", "value");
    EXPECT_TRUE(restart_on_mount(server, {"/srv/disk"}));
    EXPECT_FALSE(restart_on_mount(server, {"/"}));
    EXPECT_FALSE(restart_on_mount(server, {"/"}));
    EXPECT_TRUE(restart_on_mount(server, {"/srv/disk"}));
    EXPECT_TRUE(restart_on_mount(server, {.path = "/", .is_explicit = true}));
    EXPECT_TRUE(restart_on_mount(server, {"/"}));
  }
};

TEST_F(UnmountedDisk, StopsANode) { check_refusal(c); }

TEST_F(UnmountedDisk, StopsAMonitor) { check_refusal(cluster.get_monitors().front()); }

TEST_F(UnmountedDisk, StopsANodeBehindABindMount) {
  EXPECT_TRUE(restart_on_mount(c, {.path = "/data", .root = "/reckon"}));
  EXPECT_FALSE(restart_on_mount(c, {.path = "/data", .root = "/srv/disk/reckon"}));
  EXPECT_TRUE(restart_on_mount(c, {.path = "/data", .root = "/reckon"}));
}

TEST_F(UnmountedDisk, StopsAMonitorBehindABindMount) {
  SimulatedMonitor& monitor = cluster.get_monitors().front();
  EXPECT_TRUE(restart_on_mount(monitor, {.path = "/data", .root = "/reckon"}));
  const bool is_running = restart_on_mount(monitor, {.path = "/data", .root = "/srv/disk/reckon"});
  EXPECT_FALSE(is_running);
  EXPECT_TRUE(restart_on_mount(monitor, {.path = "/data", .root = "/reckon"}));
}

TEST_F(UnmountedDisk, StopsAMonitorBehindABindMountWithoutALeader) {
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  for (SimulatedMonitor& monitor : monitors) {
    ASSERT_TRUE(restart_on_mount(monitor, {.path = "/data", .root = "/reckon"}));
  }
  monitors[1].crash();
  EXPECT_FALSE(restart_on_mount(monitors[0], {.path = "/data", .root = "/srv/disk/reckon"}));
  monitors[0].get_options().mount_point.root = "/reckon";
}

TEST_F(UnmountedDisk, StopsAMonitorWhoseRootAnEarlierLeaderDidNotRecord) {
  SimulatedMonitor& leader = *cluster.find_leader();
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  SimulatedMonitor& monitor = &leader == &monitors[0] ? monitors[1] : monitors[0];
  ASSERT_TRUE(restart_on_mount(monitor, {.path = "/data", .root = "/reckon"}));
  // What a leader of release 0.3 records.
  const LeaderRequest<RegisterMonitorRequest> request{
      {monitor.get_options().id, {.path = "/data", .is_explicit = true}}};
  SimulatedProcess& process =
      cluster.add_machine("script").start_process(make_test_key(Role::Monitor));
  ASSERT_TRUE(
      cluster.wait_for(process.get_messenger().call(leader.get_destination(), request, {})));
  leader.crash();
  cluster.run_for(3s);
  leader.start();
  cluster.run_for(3s);
  EXPECT_FALSE(restart_on_mount(monitor, {.path = "/data", .root = "/srv/disk/reckon"}));
  monitor.get_options().mount_point.root = "/reckon";
}

TEST_F(UnmountedDisk, StopsMonitorsThatHaveNoLeader) {
  std::deque<SimulatedMonitor>& monitors = cluster.get_monitors();
  for (SimulatedMonitor& monitor : monitors) ASSERT_TRUE(restart_on_mount(monitor, {"/srv/disk"}));
  monitors[1].crash();
  EXPECT_FALSE(restart_on_mount(monitors[0], {"/"}));
  monitors[0].get_options().mount_point = {"/srv/disk"};
}

}  // namespace
}  // namespace reckon::simulation
