#include "unit/known_bug.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNode{0};

class LivenessTest : public MonitorFixture {
 protected:
  // Kills and restarts the node, and returns how long it was held down.
  Duration flap_node(NodeId id) {
    kill_nodes_until_down({id});
    restart_node(id);
    return wait_until([&] { return is_up(id); }, 2min);
  }

  // Nodes 1 and 2 are in two racks.
  void report_silent_node() {
    nodes_[1]->report.link_faults =
        nodes_[2]->report.link_faults = {{kNode, LinkFault::PeerSilent}};
  }
};

TEST_F(LivenessTest, KilledNodeIsDownAsItsLeaseExpires) {
  get_machine(kNode).crash();
  const Duration delay = wait_until([&] { return !is_up(kNode); });
  EXPECT_GT(delay, options_.lease_duration - 100ms);
  EXPECT_LT(delay, options_.lease_duration + 100ms);
}

TEST_F(LivenessTest, SilentNodeIsDownAfterTheTimeoutAndReturnsWithItsBootId) {
  get_machine(kNode).get_process().pause();
  const Duration delay = wait_until([&] { return !is_up(kNode); });
  EXPECT_GT(delay, 550ms);
  EXPECT_LT(delay, 800ms);
  get_machine(kNode).get_process().resume();
  EXPECT_LT(wait_until([&] { return get_node(kNode).has_lease(); }), 300ms);
  EXPECT_EQ(get_map()->get_liveness(kNode).boot_id, BootId{1});
}

TEST_F(LivenessTest, MonitorFailuresCauseNoFalseFailure) {
  const size_t leader = wait_for_leader();
  for (const size_t index : {(leader + 1) % 3, leader}) {
    monitor_machines_[index]->get_process().pause();
    EXPECT_THAT(collect_down_nodes(3s), IsEmpty());
    monitor_machines_[index]->get_process().resume();
    EXPECT_THAT(collect_down_nodes(3s), IsEmpty());
  }
  monitor_machines_[wait_for_leader()]->crash();
  EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
}

TEST_F(LivenessTest, PauseOfEveryMonitorCausesNoFalseFailure) {
  for (SimulatedMachine* machine : monitor_machines_) machine->get_process().pause();
  simulation_.run_for(10s);
  for (SimulatedMachine* machine : monitor_machines_) machine->get_process().resume();
  EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
}

TEST_F(LivenessTest, LateHeartbeatsInEveryRackWidenTheTimeout) {
  for (SimulatedMachine* machine : node_machines_) machine->get_process().pause();
  EXPECT_THAT(collect_down_nodes(2s), IsEmpty());
  EXPECT_EQ(collect_down_nodes(2s).size(), kNodeCount);
}

TEST_F(LivenessTest, SilenceInEveryRackOnlyDoublesTheTimeoutIfNoHeartbeatIsDelayed) {
  for (const uint32_t id : {0, 1, 2}) get_machine(NodeId{id}).get_process().pause();
  EXPECT_THAT(collect_down_nodes(1200ms), IsEmpty());
  EXPECT_THAT(collect_down_nodes(400ms), ElementsAre(0, 1, 2));
}

TEST_F(LivenessTest, DelayedHeartbeatsInEveryRackQuadrupleTheTimeoutOfSilentNodes) {
  for (SimulatedMachine* machine : node_machines_) machine->get_process().pause();
  simulation_.run_for(600ms);
  for (const uint32_t id : {3, 4, 5}) get_machine(NodeId{id}).get_process().resume();
  EXPECT_THAT(collect_down_nodes(2s), IsEmpty());
  EXPECT_THAT(collect_down_nodes(400ms), ElementsAre(0, 1, 2));
}

TEST_F(LivenessTest, ReportsFromTwoRacksMarkTheNodeSlowAfterItsLeaseEnds) {
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  EXPECT_LT(wait_until([&] { return is_slow(kNode); }), 1s);
  EXPECT_FALSE(get_node(kNode).has_lease());
  EXPECT_THAT(collect_slow_nodes(10s), ElementsAre(0));
}

TEST_F(LivenessTest, ReportsMarkNoNodeWhoseDiskIsAsSlowAsTheOthers) {
  for (const auto& node : nodes_) node->report.latencies.write_latency = 670ms;
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  EXPECT_THAT(collect_slow_nodes(10s), IsEmpty());
  get_node(kNode).report.latencies.write_latency = 1500ms;
  EXPECT_THAT(collect_slow_nodes(2s), ElementsAre(0));
}

TEST_F(LivenessTest, SilentLinksFromTwoRacksMarkTheNodeDownAfterItsLeaseEnds) {
  report_silent_node();
  EXPECT_LT(wait_until([&] { return !is_up(kNode); }), 1s);
  EXPECT_FALSE(get_node(kNode).has_lease());
  EXPECT_THAT(collect_down_nodes(10s), ElementsAre(0));
}

TEST_F(LivenessTest, SilentLinksMarkASlowNodeDown) {
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  wait_until([&] { return is_slow(kNode); });
  report_silent_node();
  EXPECT_LT(wait_until([&] { return !is_up(kNode); }), 1s);
}

TEST_F(LivenessTest, BrokenLinkMarksOnlyOneEndDown) {
  nodes_[1]->report.link_faults = {{NodeId{2}, LinkFault::PeerSilent}};
  nodes_[2]->report.link_faults = {{NodeId{1}, LinkFault::PeerSilent}};
  EXPECT_THAT(collect_down_nodes(30s), ElementsAre(2));
}

TEST_F(LivenessTest, SlowLinkMarksOnlyOneEndSlow) {
  nodes_[1]->report.failing_peers = {NodeId{2}};
  nodes_[2]->report.failing_peers = {NodeId{1}};
  EXPECT_THAT(collect_slow_nodes(90s), ElementsAre(2));
}

TEST_F(LivenessTest, NodeThatReportsManyPeersIsItselfMarkedSlow) {
  get_node(kNode).report.failing_peers = {NodeId{1}, NodeId{2}, NodeId{4}, NodeId{5}};
  EXPECT_THAT(collect_slow_nodes(30s), ElementsAre(0));
}

TEST_F(LivenessTest, ReporterLosesItsSecondTieBreak) {
  get_node(kNode).report.failing_peers = {NodeId{1}};
  wait_until([&] { return is_slow(NodeId{1}); });
  get_node(kNode).report.failing_peers = {NodeId{2}};
  EXPECT_THAT(collect_slow_nodes(10s), ElementsAre(0, 1));
}

TEST_F(LivenessTest, BriefOrInvalidReportsAreIgnored) {
  get_node(kNode).report.failing_peers = {NodeId{1}};
  simulation_.run_for(500ms);
  get_node(kNode).report.failing_peers = {kNode, NodeId{999}};
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
}

TEST_F(LivenessTest, NodeIsDownWhileItsDiskIsStalled) {
  get_node(kNode).report.is_disk_stalled = true;
  EXPECT_LT(wait_until([&] { return !is_up(kNode); }), 1s);
  EXPECT_FALSE(simulation_.run_until([&] { return is_up(kNode); }, 20s));
  get_node(kNode).report.is_disk_stalled = false;
  EXPECT_LT(wait_until([&] { return is_up(kNode); }), 3s);
}

TEST_F(LivenessTest, ReportsThroughoutTheClusterMarkNoNodeDown) {
  for (FakeNode* node : nodes_) node->report.is_disk_stalled = true;
  EXPECT_THAT(collect_down_nodes(10s), IsEmpty());
  for (FakeNode* node : nodes_) {
    node->report = {};
    for (uint32_t id = 0; id < kNodeCount; ++id) node->report.failing_peers.push_back(NodeId{id});
  }
  EXPECT_THAT(collect_slow_nodes(10s), IsEmpty());
}

TEST_F(LivenessTest, ReportsThatMoveThroughTheClusterMarkNoNodeDown) {
  for (FakeNode* node : nodes_) {
    node->report.is_disk_stalled = true;
    simulation_.run_for(150ms);
    node->report.is_disk_stalled = false;
  }
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  EXPECT_THAT(collect_slow_nodes(4s), IsEmpty());
  EXPECT_THAT(collect_slow_nodes(10s), ElementsAre(0));
}

TEST_F(LivenessTest, SlowNodeStaysUpIfWritesNeedItsHost) {
  kill_nodes_until_down({NodeId{3}, NodeId{4}, NodeId{5}});
  get_node(kNode).report.is_disk_stalled = true;
  EXPECT_THAT(collect_down_nodes(10s), ElementsAre(3, 4, 5));
}

TEST_F(LivenessTest, HoldDownDoublesAndIsForgottenAfterAStablePeriod) {
  EXPECT_EQ(flap_node(kNode), 0s);
  for (const Duration expected : {1s, 2s, 4s}) {
    EXPECT_NEAR(flap_node(kNode) / 1ms, expected / 1ms, 100);
  }
  simulation_.run_for(3 * options_.failure_detector.max_hold_down);
  EXPECT_EQ(flap_node(kNode), 0s);
}

TEST_F(LivenessTest, HoldDownAndItsExpirySurviveAnElection) {
  for (int round = 0; round < 3; ++round) flap_node(kNode);
  kill_nodes_until_down({kNode});
  replace_leader();
  restart_node(kNode);
  EXPECT_NEAR(wait_until([&] { return is_up(kNode); }) / 1ms, 4000, 100);

  simulation_.run_for(3 * options_.failure_detector.max_hold_down);
  replace_leader();
  EXPECT_EQ(flap_node(kNode), 0s);
}

TEST_F(LivenessTest, DegradedNodeStaysUpButItsHoldDownDoesNotRun) {
  get_node(kNode).report.latencies.write_latency = 80ms;
  EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
  report_silent_node();
  wait_until([&] { return !is_up(kNode); });
  nodes_[1]->report = nodes_[2]->report = {};
  EXPECT_FALSE(simulation_.run_until([&] { return is_up(kNode); }, 30s));
  get_node(kNode).report.latencies = {};
  EXPECT_NEAR(wait_until([&] { return is_up(kNode); }) / 1ms, 2000, 200);
}

TEST_F(LivenessTest, HoldDownEndsIfAllNodesAreAsSlow) {
  for (FakeNode* node : nodes_) node->report.latencies.round_trip_time = 300ms;
  flap_node(kNode);
  EXPECT_LT(flap_node(kNode), 1200ms);
}

TEST_F(LivenessTest, MeasuredFaultWeighsNoMoreThanACrash) {
  for (int round = 0; round < 3; ++round) {
    get_node(kNode).report.is_disk_stalled = true;
    EXPECT_THAT(collect_down_nodes(5s), ElementsAre(0));
    get_node(kNode).report.is_disk_stalled = false;
    EXPECT_LT(wait_until([&] { return is_up(kNode); }), 2500ms);
  }
}

TEST_F(LivenessTest, ReportedNodeIsSlowWhileItIsStarvedButNotWhileItIsBusy) {
  get_node(kNode).report.latencies.queue_delay = 60ms;
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
  for (FakeNode* node : nodes_) node->report.latencies.queue_delay = 300ms;
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
  for (FakeNode* node : std::span(nodes_).subspan(1)) node->report.latencies = {};
  EXPECT_THAT(collect_slow_nodes(2s), ElementsAre(0));
}

TEST_F(LivenessTest, ReportedNodeStaysUpWhileItsLinkHasAQueue) {
  get_node(kNode).report.latencies.link_delay = 1s;
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
  get_node(kNode).report.latencies = {};
  EXPECT_THAT(collect_down_nodes(7s), ElementsAre(0));
}

TEST_F(LivenessTest, ShortLinkQueueOnlyDelaysTheMarkDownOfAnIsolatedNode) {
  get_node(kNode).report.latencies.link_delay = 75ms;
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(800ms), IsEmpty());
  EXPECT_THAT(collect_down_nodes(600ms), ElementsAre(0));
}

TEST_F(LivenessTest, BurstOfLinkDelayHidesAnIsolationForThreeExtensions) {
  get_node(kNode).report.latencies.link_delay = 95ms;
  simulation_.run_for(300ms);
  get_node(kNode).report.latencies = {};
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(1500ms), IsEmpty());
  EXPECT_THAT(collect_down_nodes(1s), ElementsAre(0));
}

TEST_F(LivenessTest, IsolatedNodeWithLongRoundTripsHasTimeToReportItsLinkDelay) {
  get_node(kNode).report.latencies.round_trip_time = 700ms;
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(1200ms), IsEmpty());
  get_node(kNode).report.latencies.link_delay = 400ms;
  EXPECT_THAT(collect_down_nodes(3s), IsEmpty());
}

TEST_F(LivenessTest, RoundTripTimeDelaysTheMarkDownOfAnIsolatedNodeByAtMostOneSecond) {
  get_node(kNode).report.latencies.round_trip_time = 1min;
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(1900ms), ElementsAre(0));
}

TEST_F(LivenessTest, ExitIsDetectedOnACongestedLinkThatDelaysTheProbe) {
  get_node(kNode).report.latencies.link_delay = 1s;
  simulation_.run_for(200ms);
  for (const SimulatedMachine* monitor : monitor_machines_) {
    simulation_.get_network().block_link(*monitor, get_machine(kNode));
  }
  get_machine(kNode).crash();
  simulation_.run_for(600ms);
  simulation_.get_network().heal_partitions();
  EXPECT_LT(wait_until([&] { return !is_up(kNode); }), 300ms);
}

TEST_F(LivenessTest, ConnectTimeoutOnACongestedLinkIsNoExit) {
  get_node(kNode).report.latencies.link_delay = 1s;
  simulation_.run_for(200ms);
  get_machine(kNode).get_process().get_transport().reset_connections();
  for (const SimulatedMachine* monitor : monitor_machines_) {
    simulation_.get_network().block_link(*monitor, get_machine(kNode));
  }
  EXPECT_THAT(collect_down_nodes(7s), IsEmpty());
}

TEST_F(LivenessTest, LinkDelayWidensTheHeartbeatTimeoutOfItsNode) {
  get_node(kNode).report.latencies.link_delay = 525ms;
  simulation_.run_for(200ms);
  get_machine(kNode).get_process().pause();
  EXPECT_NEAR(wait_until([&] { return !is_up(kNode); }) / 1ms, 4700, 150);
}

TEST_F(LivenessTest, QueueDelayWidensTheHeartbeatTimeoutOfItsNode) {
  get_node(kNode).report.latencies.queue_delay = 100ms;
  simulation_.run_for(200ms);
  get_machine(kNode).get_process().pause();
  EXPECT_NEAR(wait_until([&] { return !is_up(kNode); }) / 1ms, 1500, 150);
}

TEST_F(LivenessTest, EndOfALinkThatLacksAMonitorMajorityIsDownUntilTheLinkWorks) {
  for (const auto [fault, down_id] :
       {std::pair(LinkFault::PeerIsolated, 1U), std::pair(LinkFault::SenderIsolated, 0U)}) {
    get_node(kNode).report.link_faults = {{NodeId{1}, fault}};
    EXPECT_THAT(collect_down_nodes(10s), ElementsAre(down_id));
    EXPECT_FALSE(is_up(NodeId{down_id}));
    get_node(kNode).report.link_faults = {{NodeId{1}, LinkFault::RelayedByNode}};
    simulation_.run_for(300ms);
    EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
  }
}

TEST_F(LivenessTest, NodeWithAHandshakeBacklogIsNotIsolated) {
  get_node(kNode).report.latencies.queue_delay = 2s;
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(5s), IsEmpty());
}

TEST_F(LivenessTest, LaterHandshakeBacklogDoesNotReturnAnIsolatedNode) {
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  EXPECT_THAT(collect_down_nodes(2s), ElementsAre(0));
  get_node(kNode).report.latencies.queue_delay = 30ms;
  EXPECT_FALSE(simulation_.run_until([&] { return is_up(kNode); }, 5s));
  nodes_[1]->report.link_faults = {};
  EXPECT_LT(wait_until([&] { return is_up(kNode); }), 500ms);
}

// The timeout extension of this delay exceeds the age of the isolation.
TEST_F(LivenessTest, LaterBurstOfLinkDelayDoesNotReturnAnIsolatedNode) {
  nodes_[1]->report.link_faults = {{kNode, LinkFault::PeerIsolated}};
  ASSERT_TRUE(simulation_.run_until([&] { return !is_up(kNode); }, 2s));
  get_node(kNode).report.latencies.link_delay = 200ms;
  simulation_.run_for(300ms);
  get_node(kNode).report.latencies = {};
  const bool has_returned = simulation_.run_until([&] { return is_up(kNode); }, 5s);
  expect_known_bug("SVC-37", [&] { EXPECT_FALSE(has_returned); });
  simulation_.run_until([&] { return !is_up(kNode); }, 10s);
  EXPECT_FALSE(is_up(kNode));
}

TEST_F(LivenessTest, FirstIsolatedEndOfALinkStaysDownWhenTheOtherEndReports) {
  nodes_[1]->report.link_faults = {{kNode, LinkFault::SenderIsolated}};
  EXPECT_THAT(collect_down_nodes(2s), ElementsAre(1));
  const Epoch epoch = get_map()->get_epoch();
  get_node(kNode).report.link_faults = {{NodeId{1}, LinkFault::SenderIsolated}};
  simulation_.run_for(5s);
  EXPECT_EQ(get_map()->get_epoch(), epoch);
}

TEST_F(LivenessTest, NodeThatFindsAllPeersIsolatedIsItselfMarkedDown) {
  for (uint32_t id = 1; id < kNodeCount; ++id) {
    get_node(kNode).report.link_faults[NodeId{id}] = LinkFault::PeerIsolated;
  }
  EXPECT_THAT(collect_down_nodes(5s), ElementsAre(0));
}

TEST_F(LivenessTest, NoHoldDownWithDampingOff) {
  ASSERT_TRUE(call_leader(UpdateSettingsRequest{.is_damping_enabled = false}));
  for (int round = 0; round < 5; ++round) EXPECT_EQ(flap_node(kNode), 0s);
}

TEST_F(LivenessTest, HoldDownEndsWhenAPgNeedsTheNode) {
  const std::vector<NodeId> members = activate_pg();
  for (int round = 0; round < 5; ++round) flap_node(members[0]);
  restart_node(members[0]);
  ASSERT_FALSE(simulation_.run_until([&] { return is_up(members[0]); }, 3s));

  kill_nodes_until_down({members[1], members[2]});
  EXPECT_LT(wait_until([&] { return is_up(members[0]); }), 500ms);
}

// A disk that waits for space is reported as stalled too, but can serve a read-only activation.
TEST_F(LivenessTest, NeededNodeWithAStalledDiskReturnsOnlyIfItIsFull) {
  const std::vector<NodeId> members = activate_pg();
  get_node(members[0]).report.is_disk_stalled = true;
  wait_until([&] { return !is_up(members[0]); });
  kill_nodes_until_down({members[1], members[2]});
  EXPECT_FALSE(simulation_.run_until([&] { return is_up(members[0]); }, 10s));
  get_node(members[0]).report.usage.is_full = true;
  EXPECT_LT(wait_until([&] { return is_up(members[0]); }), 600ms);
}

TEST_F(LivenessTest, ReleasedNodeIsDownAgainAsSoonAsItsDiskStalls) {
  const std::vector<NodeId> members = activate_pg();
  for (int round = 0; round < 5; ++round) flap_node(members[0]);
  restart_node(members[0]);
  kill_nodes_until_down({members[1], members[2]});
  wait_until([&] { return is_up(members[0]); });
  get_node(members[0]).report.is_disk_stalled = true;
  EXPECT_LT(wait_until([&] { return !is_up(members[0]); }), 1s);
}

TEST_F(LivenessTest, HoldDownEndsIfTheNodeCanReplaceAStalledDisk) {
  for (int round = 0; round < 6; ++round) flap_node(kNode);
  kill_nodes_until_down({NodeId{4}, NodeId{5}});
  restart_node(kNode);
  ASSERT_FALSE(simulation_.run_until([&] { return is_up(kNode); }, 2s));
  get_node(NodeId{1}).report.is_disk_stalled = true;
  EXPECT_LT(wait_until([&] { return is_up(kNode) && !is_up(NodeId{1}); }, 1min), 2s);
}

TEST_F(LivenessTest, AbsentNodeIsMarkedOutAndReturnsIn) {
  kill_nodes_until_down({kNode});
  const Duration delay = wait_until([&] { return !get_map()->get_liveness(kNode).is_in; }, 2min);
  EXPECT_NEAR(delay / 1ms, options_.failure_detector.out_timeout / 1ms, 100);
  restart_node(kNode);
  EXPECT_TRUE(get_map()->get_liveness(kNode).is_in);
}

TEST_F(LivenessTest, OutTimeoutContinuesAfterAnElection) {
  const FailureDetectorOptions& options = options_.failure_detector;
  kill_nodes_until_down({kNode});
  simulation_.run_for(options.out_timeout - 5s);
  replace_leader();
  const Duration delay = wait_until([&] { return !get_map()->get_liveness(kNode).is_in; }, 2min);
  EXPECT_GE(delay, 5s);
  EXPECT_LT(delay, 6s + options.node_state_save_interval);

  restart_node(kNode);
  kill_nodes_until_down({kNode});
  replace_leader();
  simulation_.run_for(options.out_timeout - 5s);
  EXPECT_TRUE(get_map()->get_liveness(kNode).is_in);
}

TEST_F(LivenessTest, WholeRackIsMarkedOutLaterAndOnlyIfTheOthersHaveTheSpace) {
  const auto set_used_percent = [this](uint64_t percent) {
    for (const uint32_t id : {1, 2, 4, 5}) {
      get_node(NodeId{id}).report.usage = {.capacity_bytes = 100 * kMiB,
                                           .used_bytes = percent * kMiB};
    }
  };
  const auto count_nodes_in = [this] {
    return get_map()->get_liveness(NodeId{0}).is_in + get_map()->get_liveness(NodeId{3}).is_in;
  };
  const Duration out_timeout = options_.failure_detector.out_timeout;
  set_used_percent(50);
  kill_nodes_until_down({NodeId{0}, NodeId{3}});
  simulation_.run_for(3 * out_timeout - 1s);
  EXPECT_EQ(count_nodes_in(), 2);
  set_used_percent(55);
  simulation_.run_for(out_timeout);
  EXPECT_EQ(count_nodes_in(), 2);

  const Epoch epoch = get_map()->get_epoch();
  set_used_percent(50);
  wait_until([&] { return count_nodes_in() == 0; }, 1s);
  EXPECT_EQ(get_map()->get_epoch().value, epoch.value + 1);
}

TEST_F(LivenessTest, RackIsNotMarkedOutIfTooFewHostsRemain) {
  for (FakeNode* const node : nodes_) node->report.usage.capacity_bytes = kMiB;
  kill_nodes_until_down({NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}});
  simulation_.run_for(4 * options_.failure_detector.out_timeout);
  for (const uint32_t id : {0, 1, 3, 4}) EXPECT_TRUE(get_map()->get_liveness(NodeId{id}).is_in);
}

TEST_F(LivenessTest, MaintenanceModeSuppressesOut) {
  ASSERT_TRUE(call_leader(UpdateSettingsRequest{.is_in_maintenance = true}));
  kill_nodes_until_down({kNode});
  simulation_.run_for(2 * options_.failure_detector.out_timeout);
  EXPECT_TRUE(get_map()->get_liveness(kNode).is_in);
}

}  // namespace
}  // namespace reckon
