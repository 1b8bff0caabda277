#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using RegistrationTest = MonitorFixture;

constexpr NodeId kFirstNode{0};

TEST_F(RegistrationTest, RepeatedRequestChangesNothing) {
  const Epoch epoch = get_map()->get_epoch();
  const auto reply = call_leader(get_node(kFirstNode).get_registration(), Role::Node).value();
  EXPECT_TRUE(reply.is_registered);
  EXPECT_EQ(reply.boot_id, get_node(kFirstNode).get_boot_id());
  EXPECT_EQ(get_map()->get_epoch(), epoch);
}

TEST_F(RegistrationTest, DelayedRequestDoesNotSupersedeANewerProcess) {
  const RegisterNodeRequest old_request = get_node(kFirstNode).get_registration();
  restart_node(kFirstNode);
  // A paused process does not answer the probe, so only the boot id comparison protects it.
  get_machine(kFirstNode).get_process().pause();
  EXPECT_FALSE(call_leader(old_request, Role::Node).value().is_registered);
  EXPECT_EQ(get_map()->get_liveness(kFirstNode).boot_id, BootId{2});
}

TEST_F(RegistrationTest, DelayedRequestDoesNotUndoALossOrARemoval) {
  kill_nodes_until_down({kFirstNode});
  // The second declaration does not change the map.
  for (const NodeAction action : {NodeAction::Replace, NodeAction::DeclareLost,
                                  NodeAction::DeclareLost, NodeAction::Remove}) {
    const RegisterNodeRequest first_request = make_registration(kFirstNode);
    RegisterNodeRequest second_request = first_request;
    second_request.previous_boot_id = call_leader(first_request, Role::Node).value().boot_id;

    const Epoch epoch = call_leader(ChangeNodesRequest{action, {kFirstNode}}).value();
    EXPECT_FALSE(call_leader(first_request, Role::Node).value().is_registered);
    EXPECT_FALSE(call_leader(second_request, Role::Node).value().is_registered);
    ASSERT_EQ(get_map()->get_epoch(), epoch);
  }
}

TEST_F(RegistrationTest, RequestThatAwaitsItsProbeDoesNotUndoALoss) {
  get_machine(kFirstNode).get_process().pause();
  wait_until([&] { return !is_up(kFirstNode); });
  SimulatedMachine& machine = simulation_.add_machine("new");
  start_node(machine, make_registration(kFirstNode));
  simulation_.run_for(options_.probe_timeout / 2);
  machine.crash(CrashMode::PowerLoss);

  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kFirstNode}}));
  simulation_.run_for(2s);
  EXPECT_TRUE(get_map()->get_liveness(kFirstNode).is_lost);
}

TEST_F(RegistrationTest, LostNodeReturnsWhenItIsStarted) {
  kill_nodes_until_down({kFirstNode});
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kFirstNode}}));
  restart_node(kFirstNode);
  EXPECT_TRUE(is_up(kFirstNode));
  EXPECT_FALSE(get_map()->get_liveness(kFirstNode).is_lost);
}

TEST_F(RegistrationTest, RefusesASecondLiveProcess) {
  const FakeNode& duplicate =
      start_node(simulation_.add_machine("copy"), make_registration(kFirstNode));
  wait_until([&] { return duplicate.get_registration_error().has_value(); });
  EXPECT_EQ(duplicate.get_registration_error().value().code, ErrorCode::AlreadyExists);
  EXPECT_FALSE(duplicate.has_lease());
  EXPECT_TRUE(get_node(kFirstNode).has_lease());
}

TEST_F(RegistrationTest, SupersededProcessGetsNoLease) {
  get_machine(kFirstNode).get_process().pause();
  const FakeNode& successor =
      start_node(simulation_.add_machine("new"), make_registration(kFirstNode));
  wait_until([&] { return successor.has_lease(); });
  get_machine(kFirstNode).get_process().resume();
  EXPECT_FALSE(simulation_.run_until([&] { return get_node(kFirstNode).has_lease(); }, 2s));
}

TEST_F(RegistrationTest, RefusesAnotherServerUntilTheSilentNodeIsReplaced) {
  kill_nodes_until_down({kFirstNode});
  RegisterNodeRequest request = make_registration(kFirstNode);
  request.node.store_id = StoreId{999};
  const FakeNode& duplicate = start_node(simulation_.add_machine("duplicate"), request);
  wait_until([&] { return duplicate.get_registration_error().has_value(); });
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Replace, {kFirstNode}}));
  const FakeNode& replacement = start_node(simulation_.add_machine("replacement"), request);
  wait_until([&] { return replacement.has_lease(); });
}

TEST_F(RegistrationTest, RefusesOneOfTwoConcurrentRacksOfAHost) {
  std::vector<const FakeNode*> nodes;
  for (const uint32_t id : {40, 41}) {
    RegisterNodeRequest request = make_registration(kFirstNode);
    request.node = {.id = NodeId{id},
                    .rack = fmt::format("rack{}", id),
                    .host = "shared",
                    .weight = kUnitWeight,
                    .store_id = StoreId{id}};
    nodes.push_back(&start_node(simulation_.add_machine(request.node.rack), request));
  }
  simulation_.run_for(3s);
  EXPECT_NE(nodes[0]->has_lease(), nodes[1]->has_lease());
}

TEST_F(RegistrationTest, RefusesAStoreOfAnotherClusterOrNode) {
  RegisterNodeRequest request = make_registration(kFirstNode);
  request.cluster_id = ClusterId{8};
  EXPECT_THAT(call_leader(request, Role::Node), fails_with(ErrorCode::InvalidArgument));
  request = make_registration(kFirstNode);
  request.node.id = NodeId{40};
  EXPECT_THAT(call_leader(request, Role::Node), fails_with(ErrorCode::InvalidArgument));
}

TEST_F(RegistrationTest, RestartKeepsTheWeightAndTheDrain) {
  ASSERT_TRUE(call_leader(SetWeightsRequest{.weights = {{kFirstNode, 3 * kUnitWeight}}}));
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {kFirstNode}}));
  restart_node(kFirstNode);
  EXPECT_EQ(get_map()->find_node(kFirstNode)->weight, 3 * kUnitWeight);
  EXPECT_TRUE(is_up(kFirstNode));
  EXPECT_FALSE(get_map()->get_liveness(kFirstNode).is_in);
}

TEST_F(RegistrationTest, BootIdIncreasesAcrossARemoval) {
  kill_nodes_until_down({kFirstNode});
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {kFirstNode}}));
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Remove, {kFirstNode}}));
  restart_node(kFirstNode);
  EXPECT_GT(get_node(kFirstNode).get_boot_id(), BootId{1});
}

TEST_F(RegistrationTest, GracefulRestartsAreImmediateAndNotDamped) {
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(
        call_leader(StopNodeRequest{kFirstNode, get_node(kFirstNode).get_boot_id()}, Role::Node));
    // The stopping process still sends heartbeats.
    EXPECT_FALSE(simulation_.run_until([&] { return is_up(kFirstNode); }, 1s));
    restart_node(kFirstNode);
    EXPECT_TRUE(is_up(kFirstNode));
  }
}

}  // namespace
}  // namespace reckon
