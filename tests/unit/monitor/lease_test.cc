#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

class LeaseTest : public MonitorFixture {
 protected:
  // Returns how long the leader took to perform the swap.
  Duration measure_activation(const ActivatePgRequest& request) {
    const MonotonicTime start_time = callers_[Role::Node]->get_time();
    EXPECT_EQ(call_leader(request, Role::Node).value().writable, request.activation);
    return callers_[Role::Node]->get_time() - start_time;
  }

  // Removes a node from the replica set while it keeps its lease.
  void drain_node(NodeId id) {
    ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {id}}));
  }
};

TEST_F(LeaseTest, EveryNodeKeepsItsLeaseWithoutInterruption) {
  const auto lacks_lease = [&] { return !std::ranges::all_of(nodes_, &FakeNode::has_lease); };
  EXPECT_FALSE(simulation_.run_until(lacks_lease, 5s));
}

TEST_F(LeaseTest, NoLeaseAndNoNewEpochWithoutAQuorum) {
  const size_t leader = wait_for_leader();
  const Epoch epoch = get_map()->get_epoch();
  monitor_machines_[(leader + 1) % 3]->crash();
  monitor_machines_[(leader + 2) % 3]->crash();
  get_machine(NodeId{0}).crash();

  simulation_.run_for(options_.lease_duration);
  EXPECT_FALSE(simulation_.run_until([&] { return nodes_[1]->has_lease(); }, 5s));
  EXPECT_EQ(get_map()->get_epoch(), epoch);
}

TEST_F(LeaseTest, S3DeposedLeaderGrantsNoLease) {
  const size_t old_leader = wait_for_leader();
  nodes_[0]->fixed_monitor_index = old_leader;
  simulation_.get_network().partition_machines(
      {monitor_machines_[old_leader], node_machines_[0]},
      {monitor_machines_[(old_leader + 1) % 3], monitor_machines_[(old_leader + 2) % 3]});
  monitor_machines_[old_leader]->get_process().pause();
  wait_for_leader(old_leader);
  wait_until([&] { return !is_up(NodeId{0}); });

  monitor_machines_[old_leader]->get_process().resume();
  ASSERT_TRUE(monitors_[old_leader]->is_leader());
  EXPECT_FALSE(simulation_.run_until([&] { return nodes_[0]->has_lease(); }, 3s));
}

TEST_F(LeaseTest, SwapWaitsForTheLeaseOfAnUnsealedMember) {
  const NodeId old_member = activate_pg().back();
  simulation_.get_network().isolate_machine(get_machine(old_member));
  drain_node(old_member);
  const ActivatePgRequest request = make_activation();
  ASSERT_TRUE(get_node(old_member).has_lease());

  measure_activation(request);
  EXPECT_FALSE(get_node(old_member).has_lease());
}

TEST_F(LeaseTest, SwapDoesNotWaitForSealedMembers) {
  const NodeId old_member = activate_pg().back();
  const std::vector<Member> old_members = make_activation().activation.members;
  drain_node(old_member);
  ActivatePgRequest request = make_activation();
  request.sealed_members = old_members;
  EXPECT_LT(measure_activation(request), 50ms);
}

TEST_F(LeaseTest, S11SealByAnotherBootIdDoesNotWaiveTheWait) {
  const NodeId old_member = activate_pg().back();
  std::vector<Member> sealed_members = make_activation().activation.members;
  ++sealed_members.back().boot_id.value;
  drain_node(old_member);
  ActivatePgRequest request = make_activation();
  request.sealed_members = sealed_members;
  EXPECT_GT(measure_activation(request), options_.lease_duration / 2);
}

TEST_F(LeaseTest, S2SwapIgnoresLeasesThatNameTheCurrentEpoch) {
  const NodeId old_member = activate_pg().back();
  drain_node(old_member);
  simulation_.run_for(2 * options_.lease_duration);

  EXPECT_LT(measure_activation(make_activation()), 50ms);
  EXPECT_TRUE(get_node(old_member).has_lease());
}

TEST_F(LeaseTest, S2NodeThatMissedEpochsReceivesEachOfThem) {
  MapHistory history = nodes_[0]->get_history();
  node_machines_[0]->get_process().pause();
  wait_until([&] { return !is_up(NodeId{0}); });
  node_machines_[0]->get_process().resume();
  simulation_.run_for(1s);

  const auto reply = simulation_.wait_for(callers_[Role::Node]->get_messenger().call(
      monitor_addresses_[0], HeartbeatRequest{.map_stamp = history.get_stamp()}, {}));
  const std::vector<MapPointer> maps = history.apply_update(reply.value().map_update).value();
  ASSERT_EQ(maps.size(), 2);
  EXPECT_FALSE(maps[0]->get_liveness(NodeId{0}).is_up);
  EXPECT_TRUE(maps[1]->get_liveness(NodeId{0}).is_up);
}

TEST_F(LeaseTest, NewLeaderAssumesAFullLeasePeriod) {
  const NodeId old_member = activate_pg().back();
  drain_node(old_member);
  const ActivatePgRequest request = make_activation();
  const size_t old_leader = wait_for_leader();
  monitor_machines_[old_leader]->crash();
  wait_for_leader(old_leader);
  EXPECT_GE(measure_activation(request), options_.lease_duration);
}

TEST_F(LeaseTest, S7SwapFailsIfAMemberRestartedAfterStaging) {
  const ActivatePgRequest request = make_activation();
  restart_node(request.activation.members.back().node_id);
  ASSERT_TRUE(is_up(request.activation.members.back().node_id));
  EXPECT_EQ(call_leader(request, Role::Node).value(), PgRecord{});
}

TEST_F(LeaseTest, SwapDoesNotWaitForANodeThatTheLeaderMarkedDown) {
  const NodeId old_member = activate_pg().back();
  std::vector<Member> surviving_members = make_activation().activation.members;
  surviving_members.pop_back();
  kill_nodes_until_down({old_member});
  ActivatePgRequest request = make_activation();
  request.sealed_members = surviving_members;
  EXPECT_LT(measure_activation(request), 50ms);
}

}  // namespace
}  // namespace reckon
