// The heartbeats of a large cluster stay divided between the monitors.

#include <gmock/gmock.h>

#include "simulation/checks/call_observer.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

TEST(HeartbeatBalance, NewLeaderEndsUpWithHalfOfAShare) {
  ClusterOptions options{.node_count = 12};
  options.node.min_balanced_node_count = options.node_count;
  CheckedCluster cluster(1, options);
  std::map<const SimulatedMachine*, std::set<NodeId>> senders;
  cluster.get_network().add_frame_observer([&](const SentFrame& sent) {
    if (const auto heartbeat = decode_message<HeartbeatRequest>(sent)) {
      senders[sent.destination].insert(heartbeat->node_id);
    }
  });
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  SimulatedMonitor& leader = *cluster.find_leader();
  leader.crash(CrashMode::PowerLoss);
  cluster.run_for(20s);
  senders.clear();
  cluster.run_for(1s);
  // Two nodes prefer the new leader. It also gets two or three of the five that prefer the old one.
  EXPECT_THAT(senders[&cluster.find_leader()->get_machine()].size(), testing::AnyOf(4, 5));

  leader.start();
  cluster.run_for(30s);

  senders.clear();
  cluster.run_for(1s);
  for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
    EXPECT_THAT(senders[&monitor.get_machine()],
                testing::SizeIs(&monitor == cluster.find_leader() ? 2 : 5));
  }
  EXPECT_EQ(cluster.get_latest_map()->get_epoch(), epoch);
}

}  // namespace
}  // namespace reckon::simulation
