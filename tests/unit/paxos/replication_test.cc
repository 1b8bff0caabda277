#include <gtest/gtest.h>

#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

TEST(PaxosReplication, CommitsWithOneThreeOrFiveMonitors) {
  for (const uint32_t monitor_count : {1, 3, 5}) {
    TestCluster cluster({.monitor_count = monitor_count});
    const TestMap map = cluster.commit_command();
    EXPECT_EQ(map.epoch, 2);
    const auto ids = cluster.wait_for_convergence();
    EXPECT_EQ(cluster.get_monitor(ids.back()).get_map(), map);
    EXPECT_TRUE(cluster.get_simulation().wait_for(cluster.confirm_leadership(ids[0])));
  }
}

TEST(PaxosReplication, FollowerRefusesProposalsAndConfirmations) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  const uint32_t follower = cluster.wait_for_convergence()[1];
  EXPECT_TRUE(has_error_code(simulation.wait_for(cluster.propose(follower)), ErrorCode::NotLeader));
  EXPECT_TRUE(has_error_code(simulation.wait_for(cluster.confirm_leadership(follower)),
                             ErrorCode::NotLeader));
}

TEST(PaxosReplication, RefusesOversizedCommandsAndBoundsUncommittedBytes) {
  TestCluster cluster({.replica = {.max_uncommitted_bytes = kKiB}});
  Simulation& simulation = cluster.get_simulation();
  const uint32_t leader = cluster.wait_for_leader();
  EXPECT_TRUE(has_error_code(simulation.wait_for(cluster.propose(leader, kMaxCommandSize + 1)),
                             ErrorCode::InvalidArgument));
  const auto admitted = cluster.propose(leader, kKiB);
  EXPECT_TRUE(has_error_code(simulation.wait_for(cluster.propose(leader)), ErrorCode::Overloaded));
  EXPECT_TRUE(simulation.wait_for(admitted));
  EXPECT_EQ(cluster.commit_command().epoch, 3);
}

TEST(PaxosReplication, CommitWaitsForAMajorityOfDisksButConfirmationDoesNot) {
  TestCluster cluster;
  const auto ids = cluster.wait_for_convergence();
  for (const uint32_t id : {ids[0], ids[1]}) {
    cluster.get_machine(id).get_disk().get_options() = {.min_latency = 1s, .max_latency = 1s};
  }
  const auto proposal = cluster.propose(ids[0]);
  EXPECT_TRUE(cluster.get_simulation().wait_for(cluster.confirm_leadership(ids[0]), 5ms));
  cluster.get_simulation().run_for(900ms);
  EXPECT_FALSE(proposal.is_ready());
  EXPECT_TRUE(cluster.get_simulation().wait_for(proposal));
}

TEST(PaxosReplication, BatchesABurstOf30000Commands) {
  TestCluster cluster;
  const uint32_t leader = cluster.wait_for_convergence()[0];
  size_t frame_count = 0;
  cluster.get_network().add_frame_observer([&](const SentFrame&) { ++frame_count; });
  for (int count = 1; count < 30'000; ++count) std::ignore = cluster.propose(leader, 100);
  EXPECT_EQ(cluster.get_simulation().wait_for(cluster.propose(leader), 20ms)->epoch, 30'001);
  EXPECT_LT(frame_count, 100);
}

TEST(PaxosReplication, PipelinesCommandsOverASlowNetwork) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  const uint32_t leader = cluster.wait_for_convergence()[0];
  cluster.get_network().get_options() = {.min_latency = 10ms, .max_latency = 10ms};
  for (int count = 0; count < 500; ++count) {
    std::ignore = cluster.propose(leader);
    simulation.run_for(2ms);
  }
  EXPECT_EQ(simulation.wait_for(cluster.propose(leader), 25ms)->epoch, 502);
}

TEST(PaxosReplication, DiskUseStaysFlatWithAMonitorDown) {
  TestCluster cluster({.replica = {.snapshot_threshold_bytes = 4 * kKiB}});
  const auto ids = cluster.wait_for_convergence();
  cluster.get_machine(ids[2]).crash();
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(cluster.get_simulation().wait_for(cluster.propose(ids[0], 100)));
    ASSERT_LT(cluster.get_machine(ids[0]).get_disk().get_used_bytes(), 16 * kKiB);
  }
  cluster.start_monitor(ids[2]);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.get_monitor(ids[2]).get_map().epoch, 10'001);
}

TEST(PaxosReplication, TransfersASnapshotLargerThanAFrame) {
  std::string padding;
  while (padding.size() < 30 * kMiB) padding += std::to_string(padding.size());
  TestCluster cluster({.padding = Bytes::copy_from(padding)});
  const uint32_t follower = cluster.wait_for_convergence()[1];
  cluster.get_network().add_frame_observer(
      [](const SentFrame& sent) { EXPECT_LT(sent.frame.body.size(), kMiB); });
  cluster.restart_monitor(follower, DiskSnapshot{});
  cluster.wait_for_convergence();
  EXPECT_TRUE(cluster.get_monitor(follower).get_padding().view() == padding);
}

TEST(PaxosReplacement, MovesEveryMonitorToANewAddress) {
  TestCluster cluster;
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.commit_command();
    cluster.wait_for_convergence();
    cluster.get_machine(id).crash(CrashMode::PowerLoss);
    cluster.get_simulation().run_for(1s);
    Future<Result<void>> replaced;
    cluster.get_replica(cluster.wait_for_leader())
        .replace_member(MonitorId{id}, cluster.move_monitor(id), replaced.get_callback());
    ASSERT_TRUE(cluster.get_simulation().wait_for(replaced));
    cluster.start_monitor(id);
  }
  cluster.wait_for_convergence();
  for (uint32_t id = 0; id < 3; ++id) cluster.restart_monitor(id);
  EXPECT_EQ(cluster.commit_command().epoch, 5);
}

TEST(PaxosReplacement, RefusesAVotingMonitorAnUnknownIdAndAUsedAddress) {
  TestCluster cluster;
  const uint32_t leader = cluster.wait_for_convergence()[0];
  const auto get_error_code = [&](uint32_t id, const Address& address) {
    Future<Result<void>> replaced;
    cluster.get_replica(leader).replace_member(MonitorId{id}, address, replaced.get_callback());
    return cluster.get_simulation().wait_for(replaced).error().code;
  };
  cluster.get_simulation().run_for(100ms);
  EXPECT_EQ(get_error_code(1, "new:7000"), ErrorCode::Unsafe);
  EXPECT_EQ(get_error_code(3, "new:7000"), ErrorCode::NotFound);
  EXPECT_EQ(get_error_code(1, cluster.get_machine(2).get_address()), ErrorCode::InvalidArgument);
}

}  // namespace
}  // namespace reckon::paxos
