#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNode{0};

// Three racks of four nodes, of which two may be slow.
class SlowNodeTest : public MonitorFixture {
 protected:
  explicit SlowNodeTest(uint32_t node_count = 12) : MonitorFixture(node_count) {
    for (uint32_t id = 0; id < node_count; ++id) set_stalled_percent(id, 2);
    simulation_.run_for(1s);
  }

  void set_stalled_percent(uint32_t id, uint32_t percent) {
    nodes_[id]->report.cpu = {.stalled_percent = percent, .busy_percent = 15, .has_traffic = true};
  }

  Duration mark_slow(uint32_t id) {
    set_stalled_percent(id, 45);
    return wait_until([&] { return is_slow(NodeId{id}); });
  }

  // Returns for how long a node is slow that shows no symptom without load.
  Duration measure_slow_period() {
    mark_slow(0);
    set_stalled_percent(0, 2);
    return wait_until([&] { return !is_slow(kNode); }, 10min);
  }
};

TEST_F(SlowNodeTest, StalledNodeIsMarkedSlowWhenItsLeaseHasExpired) {
  EXPECT_LT(mark_slow(0), 700ms);
  EXPECT_FALSE(
      simulation_.run_until([&] { return get_node(kNode).has_lease() || !is_slow(kNode); }, 3min));
  EXPECT_TRUE(get_map()->get_liveness(kNode).is_in);
}

TEST_F(SlowNodeTest, BriefStallsMarkNoNode) {
  set_stalled_percent(0, 45);
  simulation_.run_for(120ms);
  set_stalled_percent(0, 2);
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
  EXPECT_TRUE(get_node(kNode).has_lease());
}

TEST_F(SlowNodeTest, ThresholdIsAMultipleOfTheMedian) {
  for (uint32_t id = 0; id < 12; ++id) set_stalled_percent(id, 15);
  set_stalled_percent(0, 50);
  EXPECT_THAT(collect_slow_nodes(10s), IsEmpty());
  set_stalled_percent(0, 70);
  EXPECT_THAT(collect_slow_nodes(5s), ElementsAre(0));
}

TEST_F(SlowNodeTest, BurstsOf30PercentMarkNoNode) {
  for (uint32_t round = 0; round < 24; ++round) {
    for (uint32_t id = 0; id < 12; ++id) set_stalled_percent(id, (id + round) % 12 < 3 ? 30 : 0);
    EXPECT_THAT(collect_slow_nodes(1s), IsEmpty());
  }
}

TEST_F(SlowNodeTest, SaturationMarksOnlyTheNodeThatRunsForHalfOfTheTime) {
  const std::array percents{4, 5, 7, 9, 10, 11, 11, 14, 17, 25, 40, 49};
  for (uint32_t id = 0; id < 10; ++id) set_stalled_percent(id, percents[id]);
  simulation_.run_for(200ms);
  for (const uint32_t id : {10, 11}) set_stalled_percent(id, percents[id]);
  EXPECT_THAT(collect_slow_nodes(20s), ElementsAre(11));
}

TEST_F(SlowNodeTest, MovingSetIsFollowedWhileTheOtherNodesHaveSomeStalls) {
  for (uint32_t id = 0; id < 12; ++id) set_stalled_percent(id, id < 9 ? 8 : 14);
  for (uint32_t id = 0; id < 8; ++id) {
    set_stalled_percent(id, 38);
    EXPECT_LT(wait_until([&] { return is_slow(NodeId{id}); }), 700ms);
    simulation_.run_for(9s);
    set_stalled_percent(id, 8);
  }
}

TEST_F(SlowNodeTest, RecoveredNodeReturnsEarlyWhenTheOthersBecomeBusy) {
  for (const uint32_t id : {0, 1}) mark_slow(id);
  set_stalled_percent(0, 2);
  for (uint32_t id = 2; id < 12; ++id) nodes_[id]->report.cpu->busy_percent = 85;
  EXPECT_LT(wait_until([&] { return !is_slow(kNode); }), 5s);
  EXPECT_THAT(collect_slow_nodes(5s), ElementsAre(1));
}

TEST_F(SlowNodeTest, NodeWhoseStallsHadOutlastedItsLoadReturnsEarly) {
  for (const Duration period : {30s, 60s}) {
    mark_slow(0);
    simulation_.run_for(5s);
    set_stalled_percent(0, 2);
    EXPECT_NEAR(wait_until([&] { return !is_slow(kNode); }) / 1.0s, period / 8.0s, 0.5);
  }
}

TEST_F(SlowNodeTest, FewerNodesAreMarkedWhileTheOthersAreBusy) {
  for (FakeNode* const node : nodes_) node->report.cpu->busy_percent = 85;
  simulation_.run_for(10s);
  nodes_[0]->report.cpu->stalled_percent = nodes_[1]->report.cpu->stalled_percent = 45;
  EXPECT_EQ(collect_slow_nodes(20s).size(), 1);
}

TEST_F(SlowNodeTest, NodeReturnsWhenTheClusterHasNoTraffic) {
  mark_slow(0);
  for (FakeNode* const node : nodes_) node->report.cpu->has_traffic = false;
  EXPECT_NEAR(wait_until([&] { return !is_slow(kNode); }, 1min) / 1.0s, 30, 1);
}

TEST_F(SlowNodeTest, NodeWithoutTrafficOrWithAHotKeyIsNotMarked) {
  nodes_[0]->report.cpu = {.stalled_percent = 45};
  nodes_[1]->report.cpu = {.stalled_percent = 45, .busy_percent = 50, .has_traffic = true};
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
}

TEST_F(SlowNodeTest, NoNodeIsMarkedWhileASubstituteMayBeFull) {
  nodes_[3]->report.usage.is_full = true;
  set_stalled_percent(0, 45);
  EXPECT_THAT(collect_slow_nodes(5s), IsEmpty());
}

TEST_F(SlowNodeTest, AtMostAFifthIsMarkedWorstFirst) {
  for (uint32_t id = 0; id < 5; ++id) set_stalled_percent(id, 30 + 10 * id);
  // The first evaluation may precede some of the reports.
  const std::set<uint32_t> ids = collect_slow_nodes(1min);
  EXPECT_EQ(ids.size(), 2);
  EXPECT_TRUE(ids.contains(4));
}

TEST_F(SlowNodeTest, RecoveredNodeReturnsEarlyOnlyAtTheLimit) {
  for (const uint32_t id : {0, 1}) mark_slow(id);
  set_stalled_percent(0, 2);
  EXPECT_FALSE(simulation_.run_until([&] { return !is_slow(kNode); }, 10s));
  EXPECT_LT(mark_slow(2), 700ms);
  EXPECT_THAT(collect_slow_nodes(1s), ElementsAre(1, 2));
}

TEST_F(SlowNodeTest, PeriodDoublesWithEachRecurrenceAndSurvivesAnElection) {
  for (const Duration period : {30s, 60s, 120s}) {
    EXPECT_NEAR(measure_slow_period() / 1.0s, period / 1.0s, 1);
    replace_leader();
  }
  simulation_.run_for(250s);
  EXPECT_NEAR(measure_slow_period() / 1.0s, 30, 1);
}

TEST_F(SlowNodeTest, OccasionalStallsOnlyDelayTheReturn) {
  mark_slow(0);
  for (int round = 0; round < 10 && is_slow(kNode); ++round) {
    set_stalled_percent(0, 20);
    simulation_.run_for(3s);
    set_stalled_percent(0, 2);
    simulation_.run_for(10s);
  }
  EXPECT_FALSE(is_slow(kNode));
}

TEST_F(SlowNodeTest, ReportedNodeStaysSlowWhileItsDiskIsSlow) {
  get_node(kNode).report.latencies.write_latency = 80ms;
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  wait_until([&] { return is_slow(kNode); });
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {};
  EXPECT_FALSE(simulation_.run_until([&] { return !is_slow(kNode); }, 2min));
  get_node(kNode).report.latencies = {};
  EXPECT_NEAR(wait_until([&] { return !is_slow(kNode); }, 1min) / 1.0s, 30, 1);
}

TEST_F(SlowNodeTest, SlowNodeIsDownOnlyAfterALongerSilence) {
  mark_slow(0);
  get_machine(kNode).get_process().pause();
  EXPECT_NEAR(wait_until([&] { return !is_up(kNode); }) / 1ms, 2100, 150);
  EXPECT_FALSE(is_slow(kNode));
}

// Three racks of two nodes.
class SmallClusterSlowNodeTest : public SlowNodeTest {
 protected:
  SmallClusterSlowNodeTest() : SlowNodeTest(6) {}
};

TEST_F(SmallClusterSlowNodeTest, LastNodeOfARackReturnsInTheEpochOfTheFailure) {
  mark_slow(0);
  kill_nodes_until_down({NodeId{3}});
  EXPECT_FALSE(is_slow(kNode));
  EXPECT_LT(wait_until([&] { return get_node(kNode).has_lease(); }), 400ms);
  EXPECT_FALSE(simulation_.run_until([&] { return is_slow(kNode); }, 10s));
}

TEST_F(SmallClusterSlowNodeTest, ReportedNodeReturnsInTheEpochThatNeedsItsHost) {
  nodes_[1]->report.failing_peers = nodes_[2]->report.failing_peers = {kNode};
  wait_until([&] { return is_slow(kNode); });
  kill_nodes_until_down({NodeId{3}});
  kill_nodes_until_down({NodeId{4}});
  EXPECT_TRUE(is_slow(kNode));
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {NodeId{5}}}));
  EXPECT_FALSE(is_slow(kNode));
  EXPECT_FALSE(simulation_.run_until([&] { return is_slow(kNode); }, 10s));
}

TEST_F(SmallClusterSlowNodeTest, NodeReturnsForANewPoolThatNeedsIt) {
  kill_nodes_until_down({NodeId{5}});
  mark_slow(0);
  ASSERT_TRUE(call_leader(CreatePoolRequest{.name = "wide", .pg_count = 1, .replica_count = 5}));
  EXPECT_FALSE(is_slow(kNode));
}

}  // namespace
}  // namespace reckon
