#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using RegistrationTest = MonitorFixture;

constexpr NodeId kNode{0};

TEST_F(RegistrationTest, RepeatedRequestChangesNothing) {
  const Epoch epoch = get_map()->get_epoch();
  const auto reply = call_leader(get_node(kNode).get_registration(), Role::Node).value();
  EXPECT_TRUE(reply.is_registered);
  EXPECT_EQ(reply.boot_id, get_node(kNode).get_boot_id());
  EXPECT_EQ(get_map()->get_epoch(), epoch);
}

TEST_F(RegistrationTest, DelayedRequestDoesNotSupersedeANewerProcess) {
  const RegisterNodeRequest old_request = get_node(kNode).get_registration();
  restart_node(kNode);
  // A paused process does not answer the probe, so only the boot id comparison protects it.
  get_machine(kNode).get_process().pause();
  EXPECT_FALSE(call_leader(old_request, Role::Node).value().is_registered);
  EXPECT_EQ(get_map()->get_liveness(kNode).boot_id, BootId{2});
}

TEST_F(RegistrationTest, DelayedRequestDoesNotUndoALossOrARemoval) {
  kill_nodes_until_down({kNode});
  // The second declaration does not change the map.
  for (const NodeAction action : {NodeAction::Replace, NodeAction::DeclareLost,
                                  NodeAction::DeclareLost, NodeAction::Remove}) {
    const RegisterNodeRequest first_request = make_registration(kNode);
    RegisterNodeRequest second_request = first_request;
    second_request.previous_boot_id = call_leader(first_request, Role::Node).value().boot_id;

    const Epoch epoch = call_leader(ChangeNodesRequest{action, {kNode}}).value();
    EXPECT_FALSE(call_leader(first_request, Role::Node).value().is_registered);
    EXPECT_FALSE(call_leader(second_request, Role::Node).value().is_registered);
    ASSERT_EQ(get_map()->get_epoch(), epoch);
  }
}

TEST_F(RegistrationTest, RequestThatAwaitsItsProbeDoesNotUndoALoss) {
  get_machine(kNode).get_process().pause();
  wait_until([&] { return !is_up(kNode); });
  SimulatedMachine& machine = simulation_.add_machine("new");
  start_node(machine, make_registration(kNode));
  simulation_.run_for(options_.probe_timeout / 2);
  machine.crash(CrashMode::PowerLoss);

  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kNode}}));
  simulation_.run_for(2s);
  EXPECT_TRUE(get_map()->get_liveness(kNode).is_lost);
}

TEST_F(RegistrationTest, LostNodeReturnsWhenItIsStarted) {
  kill_nodes_until_down({kNode});
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kNode}}));
  restart_node(kNode);
  EXPECT_TRUE(is_up(kNode));
  EXPECT_FALSE(get_map()->get_liveness(kNode).is_lost);
}

TEST_F(RegistrationTest, RefusesASecondLiveProcess) {
  const FakeNode& duplicate = start_node(simulation_.add_machine("copy"), make_registration(kNode));
  wait_until([&] { return duplicate.get_registration_error().has_value(); });
  EXPECT_EQ(duplicate.get_registration_error().value().code, ErrorCode::AlreadyExists);
  EXPECT_FALSE(duplicate.has_lease());
  EXPECT_TRUE(get_node(kNode).has_lease());
}

TEST_F(RegistrationTest, SupersededProcessGetsNoLease) {
  get_machine(kNode).get_process().pause();
  const FakeNode& successor = start_node(simulation_.add_machine("new"), make_registration(kNode));
  wait_until([&] { return successor.has_lease(); });
  get_machine(kNode).get_process().resume();
  EXPECT_FALSE(simulation_.run_until([&] { return get_node(kNode).has_lease(); }, 2s));
}

TEST_F(RegistrationTest, RefusesAStoreOfAnotherClusterOrNode) {
  RegisterNodeRequest request = make_registration(kNode);
  request.cluster_id = ClusterId{8};
  EXPECT_THAT(call_leader(request, Role::Node), fails_with(ErrorCode::InvalidArgument));
  request = make_registration(kNode);
  request.node.id = NodeId{40};
  EXPECT_THAT(call_leader(request, Role::Node), fails_with(ErrorCode::InvalidArgument));
}

TEST_F(RegistrationTest, RestartKeepsTheWeightAndTheDrain) {
  ASSERT_TRUE(call_leader(SetWeightsRequest{.weights = {{kNode, 3 * kUnitWeight}}}));
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {kNode}}));
  restart_node(kNode);
  EXPECT_EQ(get_map()->find_node(kNode)->weight, 3 * kUnitWeight);
  EXPECT_TRUE(is_up(kNode));
  EXPECT_FALSE(get_map()->get_liveness(kNode).is_in);
}

TEST_F(RegistrationTest, BootIdIncreasesAcrossARemoval) {
  kill_nodes_until_down({kNode});
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kNode}}));
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Remove, {kNode}}));
  restart_node(kNode);
  EXPECT_GT(get_node(kNode).get_boot_id(), BootId{1});
}

TEST_F(RegistrationTest, GracefulRestartsAreImmediateAndNotDamped) {
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(call_leader(StopNodeRequest{kNode, get_node(kNode).get_boot_id()}, Role::Node));
    // The stopping process still sends heartbeats.
    EXPECT_FALSE(simulation_.run_until([&] { return is_up(kNode); }, 1s));
    restart_node(kNode);
    EXPECT_TRUE(is_up(kNode));
  }
}

}  // namespace
}  // namespace reckon
