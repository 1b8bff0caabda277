#include "paxos/cold_start.h"

#include <gmock/gmock.h>

#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

using testing::HasSubstr;

class PaxosColdStart : public testing::Test {
 protected:
  // Commits a map on the leader and one follower, stops the leader and rolls that follower back.
  // The running monitors then have no trace of the commit.
  std::pair<TestMap, CommitStamp> commit_and_roll_back() {
    const DiskSnapshot old_disk = cluster_.get_machine(ids_[1]).get_disk().take_snapshot();
    cluster_.get_network().block_link(cluster_.get_machine(ids_[0]), cluster_.get_machine(ids_[2]));
    const TestMap map = cluster_.commit_command();
    const CommitStamp stamp = cluster_.get_replica(ids_[0]).get_commit_stamp();
    simulation_.run_for(100ms);
    cluster_.get_machine(ids_[0]).crash(CrashMode::PowerLoss);
    cluster_.restart_monitor(ids_[1], old_disk);
    return {map, stamp};
  }

  void restart_old_leader() {
    cluster_.get_network().heal_partitions();
    cluster_.start_monitor(ids_[0]);
    cluster_.wait_for_convergence();
  }

  void expect_waiting_for(const std::string& reason) {
    simulation_.run_for(20s);
    ASSERT_EQ(cluster_.find_leader(), std::nullopt);
    EXPECT_THAT(cluster_.get_status(ids_[2]).waiting_for, HasSubstr(reason));
  }

  TestCluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
  const std::vector<uint32_t> ids_ = cluster_.wait_for_convergence();
};

TEST_F(PaxosColdStart, AllMonitorsRecoverFromAPowerLossWithoutWitnesses) {
  const TestMap map = cluster_.commit_command();
  for (const uint32_t id : ids_) cluster_.get_machine(id).crash(CrashMode::PowerLoss);
  for (const uint32_t id : ids_) cluster_.start_monitor(id);
  EXPECT_EQ(cluster_.get_monitor(cluster_.wait_for_convergence()[0]).get_map(), map);
}

TEST_F(PaxosColdStart, SurvivorAndRestartedMonitorResumeOnceEnoughWitnessesReport) {
  const TestMap map = cluster_.commit_command();
  cluster_.get_machine(ids_[0]).crash();
  cluster_.get_machine(ids_[1]).crash();
  expect_waiting_for("1 of 3 are reachable");
  cluster_.start_monitor(ids_[1]);
  cluster_.start_witnesses(2);
  expect_waiting_for("storage nodes [2, 3, 4]");
  cluster_.start_witnesses(3);
  EXPECT_TRUE(cluster_.collect_hashes(cluster_.wait_for_convergence()[0]).contains(map.hash));
}

TEST_F(PaxosColdStart, WitnessOfALaterCommitBlocksRolledBackMonitors) {
  const auto [map, stamp] = commit_and_roll_back();
  ASSERT_TRUE(cluster_.get_witness(4).state.admit_stamp(stamp));
  cluster_.start_witnesses();
  expect_waiting_for("storage node 4 has seen commit");
  Replica& survivor = cluster_.get_replica(ids_[2]);
  EXPECT_FALSE(survivor.declare_member_lost(MonitorId{ids_[0]}));
  ASSERT_TRUE(survivor.declare_member_lost(MonitorId{ids_[0]}, /*waives_witnesses=*/true));
  expect_waiting_for("storage node 4 has seen commit");
  restart_old_leader();
  EXPECT_EQ(cluster_.get_monitor(ids_[1]).get_map(), map);
}

TEST_F(PaxosColdStart, EpochSeenOnlyByAnAbsentNodeIsNotReused) {
  const auto [lost_map, stamp] = commit_and_roll_back();
  ASSERT_TRUE(cluster_.get_witness(4).state.admit_stamp(stamp));
  cluster_.start_witnesses(4);
  const TestMap map = cluster_.commit_command();
  EXPECT_GT(map.epoch, kIdentifiersPerGeneration);
  // A node that has reported refuses a delayed reply with the lost commit.
  EXPECT_FALSE(cluster_.get_witness(0).state.admit_stamp(stamp));

  // The old leader discards the commit that it had applied.
  cluster_.start_witnesses();
  restart_old_leader();
  EXPECT_EQ(cluster_.get_monitor(ids_[0]).get_map(), map);
}

TEST_F(PaxosColdStart, DeclaringTheAbsentMonitorLostReplacesTheWitnesses) {
  const TestMap map = cluster_.commit_command();
  Replica& survivor = cluster_.get_replica(ids_[2]);
  EXPECT_TRUE(
      has_error_code(survivor.declare_member_lost(MonitorId{ids_[0]}), ErrorCode::InvalidArgument));
  cluster_.get_machine(ids_[0]).crash();
  cluster_.restart_monitor(ids_[1]);
  expect_waiting_for("reckon monitor lost");
  EXPECT_THAT(survivor.declare_member_lost(MonitorId{ids_[0]}).error().message,
              HasSubstr("storage nodes [0, 1, 2, 3, 4]"));
  expect_waiting_for("reckon monitor lost");
  ASSERT_TRUE(survivor.declare_member_lost(MonitorId{ids_[0]}, /*waives_witnesses=*/true));
  EXPECT_TRUE(cluster_.collect_hashes(cluster_.wait_for_convergence()[0]).contains(map.hash));
}

TEST_F(PaxosColdStart, EmptyMajorityWaitsUntilDeclaredLost) {
  const TestMap map = cluster_.commit_command();
  cluster_.wait_for_convergence();
  cluster_.start_witnesses();
  for (const uint32_t id : {ids_[0], ids_[1]}) cluster_.restart_monitor(id, DiskSnapshot{});
  for (const uint32_t id : {ids_[0], ids_[1]}) {
    expect_waiting_for("2 monitors with state");
    ASSERT_TRUE(cluster_.get_replica(id).declare_member_lost(MonitorId{id}));
  }
  EXPECT_TRUE(cluster_.collect_hashes(cluster_.wait_for_convergence()[0]).contains(map.hash));
}

// An operator who sees a monitor vote may erase the next monitor's disk.
TEST_F(PaxosColdStart, EmptyMonitorVotesOnlyOnceItsStateIsOnDisk) {
  const TestMap map = cluster_.commit_command();
  cluster_.get_machine(0).get_disk().get_options() = {.min_latency = 400ms, .max_latency = 400ms};
  cluster_.restart_monitor(0, DiskSnapshot{});
  cluster_.restart_monitor(1);
  ASSERT_TRUE(
      simulation_.run_until([&] { return cluster_.get_status(0).role != ReplicaRole::Learner; }));
  cluster_.get_machine(0).crash(CrashMode::PowerLoss);
  cluster_.start_monitor(0);
  EXPECT_TRUE(cluster_.collect_hashes(0).contains(map.hash));
}

TEST_F(PaxosColdStart, EmptyDirectoriesNeverFormANewCluster) {
  for (const uint32_t id : ids_) cluster_.restart_monitor(id, DiskSnapshot{});
  expect_waiting_for("reckon cluster init");
}

TEST(PaxosGeneration, NoTwoMonitorsChooseTheSame) {
  const Members members = {{MonitorId{0}, "a:1"}, {MonitorId{3}, "b:1"}, {MonitorId{4}, "c:1"}};
  std::map<uint64_t, MonitorId> owners;
  for (uint64_t highest_generation = 0; highest_generation < 10; ++highest_generation) {
    for (const auto& [id, address] : members) {
      const uint64_t generation = choose_generation(id, highest_generation);
      EXPECT_GT(generation, highest_generation);
      EXPECT_EQ(owners.emplace(generation, id).first->second, id);
    }
  }
}

}  // namespace
}  // namespace reckon::paxos
