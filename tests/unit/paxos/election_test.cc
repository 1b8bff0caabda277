#include <gtest/gtest.h>

#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

TEST(PaxosElection, FailsOverWithin600Milliseconds) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestCluster cluster({.monitor_count = seed % 2 == 0 ? 3U : 5U, .seed = seed});
    const uint32_t leader = cluster.wait_for_convergence()[0];
    cluster.get_simulation().run_for(1s + seed * 1ms);
    cluster.get_machine(leader).crash(CrashMode::PowerLoss);
    EXPECT_TRUE(cluster.get_simulation().run_until(
        [&] { return cluster.find_leader().has_value(); }, 600ms))
        << "seed " << seed;
  }
}

TEST(PaxosElection, FollowerThatCannotHearTheLeaderDoesNotDeposeIt) {
  TestCluster cluster;
  const auto ids = cluster.wait_for_convergence();
  const Ballot ballot = cluster.get_history().highest_leader_ballot;
  cluster.get_network().block_link(cluster.get_machine(ids[0]), cluster.get_machine(ids[1]));
  cluster.get_simulation().run_for(20s);
  cluster.commit_command();
  cluster.get_network().heal_partitions();
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.get_history().highest_leader_ballot, ballot);
}

TEST(PaxosElection, StallsOfEveryMonitorCauseNoElection) {
  TestCluster cluster;
  const auto ids = cluster.wait_for_convergence();
  const Ballot ballot = cluster.get_history().highest_leader_ballot;
  for (int count = 0; count < 20; ++count) {
    for (const uint32_t id : ids) cluster.get_machine(id).get_process().pause();
    cluster.get_simulation().run_for(2s);
    for (const uint32_t id : {ids[2], ids[1], ids[0]}) {
      cluster.get_machine(id).get_process().resume();
      cluster.get_simulation().run_for(100ms);
    }
  }
  cluster.commit_command();
  EXPECT_EQ(cluster.get_history().highest_leader_ballot, ballot);
}

TEST(PaxosElection, LeaderThatReceivesNothingIsReplaced) {
  TestCluster cluster;
  const auto ids = cluster.wait_for_convergence();
  for (const uint32_t id : {ids[1], ids[2]}) {
    cluster.get_network().block_link(cluster.get_machine(id), cluster.get_machine(ids[0]));
  }
  EXPECT_TRUE(has_error_code(cluster.get_simulation().wait_for(cluster.propose(ids[0]), 1s),
                             ErrorCode::OutcomeUnknown));
  cluster.commit_command();
  EXPECT_NE(cluster.find_leader(), ids[0]);
}

TEST(PaxosElection, OnlyMonitorThatReachesAMajorityLeadsAlthoughItsLogLags) {
  TestCluster cluster({.monitor_count = 5, .replica = {.snapshot_threshold_bytes = 100}});
  const auto ids = cluster.wait_for_convergence();
  const uint32_t lagging_id = ids[4];
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    return sent.destination == &cluster.get_machine(lagging_id) ? FrameAction::Drop
                                                                : FrameAction::Deliver;
  });
  for (int count = 0; count < 100; ++count) cluster.commit_command();
  cluster.get_machine(ids[0]).crash();
  cluster.get_network().set_frame_filter(nullptr);
  for (const auto& [first, second] : {std::pair(1, 2), {1, 3}, {2, 3}}) {
    cluster.get_network().partition_machines({&cluster.get_machine(ids[first])},
                                             {&cluster.get_machine(ids[second])});
  }
  EXPECT_EQ(cluster.commit_command().epoch, 102);
  EXPECT_EQ(cluster.find_leader(), lagging_id);
}

TEST(PaxosElection, ElectsWhenEveryDiskWriteExceedsTheElectionTimeout) {
  TestCluster cluster({.monitor_count = 5});
  const auto ids = cluster.wait_for_convergence();
  for (const uint32_t id : ids) {
    cluster.get_machine(id).get_disk().get_options() = {.min_latency = 600ms, .max_latency = 900ms};
  }
  cluster.get_machine(ids[0]).crash();
  EXPECT_EQ(cluster.commit_command().epoch, 2);
}

// Safety rule S3 in docs/guarantees.md. The leader has replies from before the election, and must
// not count them.
TEST(PaxosLeaseSafety, DeposedLeaderIsNotConfirmedByRepliesToAnEarlierRound) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  const uint32_t old_leader = cluster.wait_for_convergence()[0];
  SimulatedMachine& machine = cluster.get_machine(old_leader);
  FrameAction action = FrameAction::Hold;
  cluster.get_network().set_frame_filter([&](const SentFrame& sent) {
    return sent.destination == &machine ? action : FrameAction::Deliver;
  });
  const auto early_confirmation = cluster.confirm_leadership(old_leader);
  simulation.run_for(100ms);
  machine.get_process().pause();
  action = FrameAction::Drop;
  ASSERT_TRUE(simulation.run_until([&] { return cluster.find_leader() != old_leader; }, 1s));

  machine.get_process().resume();
  ASSERT_TRUE(cluster.get_replica(old_leader).is_leader());
  const auto late_confirmation = cluster.confirm_leadership(old_leader);
  cluster.get_network().release_held_frames();
  EXPECT_TRUE(simulation.wait_for(early_confirmation));
  EXPECT_TRUE(has_error_code(simulation.wait_for(late_confirmation), ErrorCode::NotLeader));
}

// Safety rule S3 in docs/guarantees.md. The followers have accepted the command, but do not know
// that it is committed.
TEST(PaxosLeaseSafety, NewLeaderIsReadyOnlyAfterApplyingEarlierBallots) {
  TestCluster cluster;
  const auto ids = cluster.wait_for_convergence();
  const TestMap map = cluster.commit_command();
  cluster.get_machine(ids[0]).crash(CrashMode::PowerLoss);
  cluster.get_network().isolate_machine(cluster.get_machine(ids[0]));
  cluster.get_simulation().run_for(100ms);
  for (const uint32_t id : {ids[1], ids[2]}) ASSERT_NE(cluster.get_monitor(id).get_map(), map);
  const auto is_leader = [&](uint32_t id) { return cluster.get_replica(id).is_leader(); };
  ASSERT_TRUE(
      cluster.get_simulation().run_until([&] { return is_leader(ids[1]) || is_leader(ids[2]); }));
  EXPECT_EQ(cluster.get_monitor(is_leader(ids[1]) ? ids[1] : ids[2]).get_map(), map);
}

}  // namespace
}  // namespace reckon::paxos
