// Processes that answer under a member's id, but must not count as that member.

#include <gtest/gtest.h>

#include "paxos/messages.h"
#include "unit/paxos/test_cluster.h"

namespace reckon::paxos {
namespace {

// The parameter is whether the damaged monitor has an old disk rather than an empty one.
class PaxosReplacedProcess : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Disks, PaxosReplacedProcess, testing::Bool());

TEST_P(PaxosReplacedProcess, DoesNotCompleteAColdStart) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  cluster.wait_for_convergence();
  Options old_options{.id = {0}, .seed_members = cluster.get_replica(0).get_members()};
  SimulatedMachine& old_machine = cluster.get_machine(0);
  old_machine.crash();
  simulation.run_for(3s);
  const Future<Result<void>> replacement;
  cluster.get_replica(cluster.wait_for_leader())
      .replace_member({0}, cluster.move_monitor(0), replacement.get_callback());
  ASSERT_TRUE(simulation.wait_for(replacement));
  cluster.start_monitor(0);
  cluster.wait_for_convergence();
  const DiskSnapshot old_disk = cluster.get_machine(1).get_disk().take_snapshot();

  TestHistory old_history;
  SimulatedProcess& old_process = old_machine.start_process(make_test_key(Role::Monitor));
  ASSERT_TRUE(
      old_process.get_transport().listen({MonitorId{0}, old_machine.get_address()}, find_test_key));
  Replica& old_replica =
      old_process.create_object<TestMonitor>(old_process, old_options, old_history).get_replica();
  ASSERT_TRUE(old_replica.start());

  cluster.get_machine(2).crash();
  simulation.run_for(3s);
  const TestMap map = cluster.commit_command();
  cluster.get_machine(0).crash(CrashMode::PowerLoss);
  cluster.restart_monitor(1, GetParam() ? old_disk : DiskSnapshot{});
  cluster.start_monitor(2);
  simulation.run_for(30s);
  ASSERT_EQ(cluster.get_status(2).leader, std::nullopt);
  EXPECT_EQ(old_replica.get_status().role, ReplicaRole::Learner);

  cluster.start_monitor(0);
  EXPECT_TRUE(cluster.collect_hashes(cluster.wait_for_convergence()[0]).contains(map.hash));
}

// A delayed call of the leader can make a replaced process begin a recovery.
TEST(PaxosSupersededProcess, RecoversAgain) {
  TestCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  const std::vector<uint32_t> ids = cluster.wait_for_convergence();
  SimulatedProcess& old_process =
      simulation.add_machine("replaced").start_process(make_test_key(Role::Monitor));
  const RecoverRequest request{{ids[2]},
                               {cluster.get_status(ids[0]).promised_ballot.generation, 5}};
  ASSERT_TRUE(simulation.wait_for(
      old_process.get_messenger().call(cluster.get_machine(ids[0]).get_address(), request, {})));
  simulation.run_for(3s);
  EXPECT_EQ(cluster.get_status(ids[0]).quorum.size(), 3);
}

// A removed monitor gets heartbeats, and answers them as a voter until it has fetched its removal.
TEST(PaxosRemovedProcess, ConfirmsNoLeadership) {
  TestCluster cluster({.monitor_count = 5});
  Simulation& simulation = cluster.get_simulation();
  const std::vector<uint32_t> ids = cluster.wait_for_convergence();
  simulation.run_for(1s);
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == FetchRequest::kType ? FrameAction::Hold : FrameAction::Deliver;
  });
  const Future<Result<void>> removal;
  cluster.get_replica(ids[0]).change_members({{ids[4]}}, removal.get_callback());
  ASSERT_TRUE(simulation.wait_for(removal));
  simulation.run_for(200ms);
  ASSERT_EQ(cluster.get_status(ids[4]).role, ReplicaRole::Follower);
  cluster.get_machine(ids[2]).crash();
  cluster.get_machine(ids[3]).crash();
  EXPECT_FALSE(simulation.wait_for(cluster.confirm_leadership(ids[0])));
}

}  // namespace
}  // namespace reckon::paxos
