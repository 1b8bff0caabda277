#include <gtest/gtest.h>

#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

class PaxosMembership : public testing::Test {
 protected:
  // Proposes the removal of `ids_[4]`, directly after `unreachable_ids` are cut off.
  Future<Result<void>> start_removal(const std::vector<uint32_t>& unreachable_ids) {
    simulation_.run_for(1s);
    for (const uint32_t id : unreachable_ids) {
      cluster_.get_network().isolate_machine(cluster_.get_machine(id));
    }
    const Future<Result<void>> result;
    cluster_.get_replica(ids_[0]).change_members({{ids_[4]}}, result.get_callback());
    return result;
  }

  TestCluster cluster_{{.monitor_count = 5}};
  Simulation& simulation_ = cluster_.get_simulation();
  const std::vector<uint32_t> ids_ = cluster_.wait_for_convergence();
};

TEST_F(PaxosMembership, RemovedMonitorCountsTowardNoCommit) {
  ASSERT_TRUE(simulation_.wait_for(start_removal({})));
  cluster_.get_machine(ids_[2]).crash();
  cluster_.get_machine(ids_[3]).crash();
  EXPECT_FALSE(simulation_.wait_for(cluster_.propose(ids_[0])));
}

TEST_F(PaxosMembership, UncommittedChangeIsInEffectUntilItIsOverwritten) {
  EXPECT_FALSE(simulation_.wait_for(start_removal({ids_[0]})));
  EXPECT_EQ(cluster_.get_replica(ids_[0]).get_members().size(), 4);
  simulation_.run_for(3s);
  cluster_.commit_command();
  cluster_.get_network().heal_partitions();
  cluster_.wait_for_convergence();
  EXPECT_EQ(cluster_.get_replica(ids_[0]).get_members().size(), 5);
}

TEST_F(PaxosMembership, ColdStartDoesNotWaitForAMonitorThatAloneHasItsRemoval) {
  simulation_.run_for(1s);
  std::map<uint32_t, DiskSnapshot> old_disks;
  for (const uint32_t id : std::span(ids_).first(4)) {
    old_disks[id] = cluster_.get_machine(id).get_disk().take_snapshot();
  }
  ASSERT_TRUE(simulation_.wait_for(start_removal({})));
  simulation_.run_for(1s);
  ASSERT_EQ(cluster_.get_replica(ids_[4]).get_members().size(), 4);
  for (const auto& [id, disk] : old_disks) cluster_.restart_monitor(id, disk);
  cluster_.restart_monitor(ids_[4]);
  EXPECT_EQ(cluster_.wait_for_convergence().size(), 4);
}

}  // namespace
}  // namespace reckon::paxos
