// One of three monitors answers from memory, but completes no write.

#include <gmock/gmock.h>

#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

class PaxosStalledDisk : public testing::Test {
 protected:
  PaxosStalledDisk() { cluster_.start_witnesses(); }

  void fill_disk(uint32_t id) {
    SimulatedDisk& disk = cluster_.get_machine(id).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }

  void expect_commits_after(Duration delay) {
    simulation_.run_for(delay);
    const std::optional<uint32_t> leader = cluster_.find_leader();
    ASSERT_TRUE(leader);
    cluster_.propose(*leader,
                     [this](const Result<TestMap>& map) { has_committed_ = map.has_value(); });
    EXPECT_TRUE(simulation_.run_until([this] { return has_committed_; }, 100ms));
  }

  bool has_committed_ = false;
  TestCluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
  const std::vector<uint32_t> ids_ = cluster_.wait_for_convergence();
};

TEST_F(PaxosStalledDisk, LeavesTheQuorumUntilItHasSpace) {
  fill_disk(ids_[2]);
  cluster_.commit_command();
  simulation_.run_for(3s);
  EXPECT_EQ(cluster_.get_status(ids_[0]).quorum.size(), 2);
  EXPECT_THAT(cluster_.get_status(ids_[2]).waiting_for, testing::HasSubstr("full or stalled"));
  cluster_.get_machine(ids_[2]).get_disk().get_options() = {};
  simulation_.run_for(3s);
  EXPECT_EQ(cluster_.get_status(ids_[0]).quorum.size(), 3);
}

TEST_F(PaxosStalledDisk, OthersCommitAfterAFollowerRestarts) {
  fill_disk(ids_[2]);
  cluster_.restart_monitor(ids_[1]);
  expect_commits_after(7s);
}

TEST_F(PaxosStalledDisk, OthersCommitBesideAFrozenDisk) {
  cluster_.get_machine(ids_[2]).get_disk().get_options() = {.min_latency = 1h, .max_latency = 1h};
  cluster_.restart_monitor(ids_[1]);
  expect_commits_after(7s);
}

TEST_F(PaxosStalledDisk, FollowersOfAStalledLeaderCommitAfterOneRestarts) {
  fill_disk(ids_[0]);
  cluster_.restart_monitor(ids_[1]);
  expect_commits_after(7s);
}

TEST_F(PaxosStalledDisk, OthersCommitAfterAllRestart) {
  fill_disk(0);
  for (const uint32_t id : ids_) cluster_.restart_monitor(id);
  expect_commits_after(7s);
}

TEST_F(PaxosStalledDisk, LeadershipIsConfirmedWhileEveryDiskIsFull) {
  for (const uint32_t id : ids_) fill_disk(id);
  std::ignore = cluster_.propose(ids_[0]);
  simulation_.run_for(10s);
  EXPECT_TRUE(simulation_.wait_for(cluster_.confirm_leadership(ids_[0])));
}

}  // namespace
}  // namespace reckon::paxos
