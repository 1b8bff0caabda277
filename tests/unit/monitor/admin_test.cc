#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::UnorderedElementsAreArray;

class AdminTest : public MonitorFixture {
 protected:
  ClusterStatus get_status() { return call_leader(GetStatusRequest{}).value(); }

  Result<Epoch> change_nodes(NodeAction action, const std::vector<NodeId>& ids) {
    return call_leader(ChangeNodesRequest{action, {ids.begin(), ids.end()}});
  }

  // Reports that every member of kPg has copied the whole history.
  void complete_recovery() {
    const Activation activation = call_leader(ReadPgRecordRequest{kPg}, Role::Node)->writable;
    for (const Member& member : activation.members) {
      const RangeSet history{{{0, activation.start_after}}};
      ASSERT_TRUE(call_leader(UpdateHolderRequest{kPg, activation.id, member.store_id, history},
                              Role::Node));
    }
  }
};

TEST_F(AdminTest, HealthIsOkOnlyWhileThePgServes) {
  EXPECT_EQ(get_status().health, Health::Unavailable);
  const NodeId primary = activate_pg().front();
  EXPECT_EQ(get_status().health, Health::Ok);

  get_node(primary).report.peering_pgs = {kPg};
  simulation_.run_for(200ms);
  EXPECT_THAT(get_status().pgs.counts, ElementsAre(Pair(PgState::Peering, 1)));

  // A list of the maximum size says nothing about higher pgs.
  std::vector<PgId>& peering_pgs = get_node(primary).report.peering_pgs;
  peering_pgs.clear();
  for (uint32_t index = 0; index < NodeReport::kMaxPeeringPgCount; ++index) {
    peering_pgs.push_back({PoolId{kPg.pool.value - 1}, index});
  }
  simulation_.run_for(200ms);
  EXPECT_THAT(get_status().pgs.counts, ElementsAre(Pair(PgState::Peering, 1)));
}

TEST_F(AdminTest, PgIsDegradedUntilTheSubstituteHasTheHistory) {
  const NodeId failed_node = activate_pg().back();
  kill_nodes_until_down({failed_node});
  activate_pg(10);
  ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::Degraded);
  EXPECT_EQ(status.pgs.min_copy_count, 2);
  EXPECT_THAT(status.warnings, Contains(HasSubstr(fmt::format("node {} is down", failed_node))));

  ASSERT_TRUE(change_nodes(NodeAction::DeclareLost, {failed_node}));
  complete_recovery();
  status = get_status();
  EXPECT_EQ(status.health, Health::Ok);
  EXPECT_EQ(status.pgs.min_copy_count, 3);
}

TEST_F(AdminTest, BlockedPgNamesTheNodesThatPeeringNeeds) {
  const std::vector<NodeId> members = activate_pg();
  kill_nodes_until_down(members);
  restart_node(members[0]);
  const ClusterStatus status = get_status();
  EXPECT_THAT(status.pgs.counts, ElementsAre(Pair(PgState::Blocked, 1)));
  EXPECT_THAT(status.pgs.needed_nodes, UnorderedElementsAreArray({members[1], members[2]}));
}

TEST_F(AdminTest, RefusesToDeclareARunningNodeOrTheLastCopyLost) {
  const std::vector<NodeId> members = activate_pg();
  EXPECT_THAT(change_nodes(NodeAction::DeclareLost, {members[0]}), fails_with(ErrorCode::Unsafe));
  kill_nodes_until_down(members);
  EXPECT_THAT(change_nodes(NodeAction::DeclareLost, {members[0]}), fails_with(ErrorCode::Unsafe));
  EXPECT_THAT(change_nodes(NodeAction::Replace, members), fails_with(ErrorCode::Unsafe));

  restart_node(members[2]);
  EXPECT_TRUE(change_nodes(NodeAction::DeclareLost, {members[0]}));
  EXPECT_TRUE(change_nodes(NodeAction::Replace, {members[1]}));
  EXPECT_FALSE(get_map()->get_liveness(members[0]).is_in);
  EXPECT_TRUE(get_map()->get_liveness(members[1]).is_in);
  EXPECT_EQ(get_status().pgs.get_count(PgState::Blocked), 0);
}

TEST_F(AdminTest, DeclaresAMemberLostThatHasReportedMoreThanTheOthers) {
  const NodeId node = activate_pg().front();
  const Activation activation = monitors_[wait_for_leader()]->find_pg_record(kPg)->writable;
  const UpdateHolderRequest report{kPg, activation.id, activation.members[0].store_id, {{{0, 28}}}};
  ASSERT_TRUE(call_leader(report, Role::Node));
  kill_nodes_until_down({node});
  EXPECT_TRUE(change_nodes(NodeAction::DeclareLost, {node}));
}

TEST_F(AdminTest, DelayedHeartbeatDoesNotBringALostNodeBack) {
  const NodeId node{0};
  simulation_.get_network().set_frame_filter([&](const SentFrame& sent) {
    return sent.source == &get_machine(node) ? FrameAction::Hold : FrameAction::Deliver;
  });
  wait_until([&] { return !is_up(node); });
  ASSERT_TRUE(change_nodes(NodeAction::DeclareLost, {node}));
  get_machine(node).crash(CrashMode::PowerLoss);
  simulation_.get_network().release_held_frames();
  simulation_.run_for(2s);
  EXPECT_TRUE(get_map()->get_liveness(node).is_lost);
}

TEST_F(AdminTest, HeartbeatThatArrivesWhileALossCommitsDoesNotUndoIt) {
  const NodeId node{0};
  kill_nodes_until_down({node});
  // Every monitor must have synced that epoch, or the command would start after the heartbeat.
  simulation_.run_for(100ms);
  const HeartbeatRequest heartbeat{
      .node_id = node, .boot_id = BootId{1}, .map_stamp = get_map()->get_stamp()};
  for (SimulatedMachine* machine : monitor_machines_) {
    machine->get_disk().get_options() = {.min_latency = 100ms, .max_latency = 100ms};
  }
  Timer timer(*callers_[Role::Node]);
  timer.start(20ms, [&] {
    std::ignore = callers_[Role::Node]->get_messenger().call(monitor_addresses_[0], heartbeat, {});
  });
  ASSERT_TRUE(change_nodes(NodeAction::DeclareLost, {node}));
  simulation_.run_for(2s);
  EXPECT_TRUE(get_map()->get_liveness(node).is_lost);
}

TEST_F(AdminTest, RemovesANodeOnlyAfterItsDataHasMoved) {
  const NodeId node = activate_pg().back();
  EXPECT_THAT(change_nodes(NodeAction::Remove, {node}), fails_with(ErrorCode::Unsafe));
  ASSERT_TRUE(change_nodes(NodeAction::Drain, {node}));
  activate_pg(10);
  EXPECT_THAT(get_status().pgs.counts, ElementsAre(Pair(PgState::Recovering, 1)));
  EXPECT_THAT(change_nodes(NodeAction::Remove, {node}), fails_with(ErrorCode::Unsafe));

  complete_recovery();
  EXPECT_TRUE(change_nodes(NodeAction::Remove, {node}));
  EXPECT_EQ(get_map()->find_node(node), nullptr);
  EXPECT_EQ(get_status().health, Health::Ok);
}

TEST_F(AdminTest, PreviewsTheEffectOfStoppingNodes) {
  const std::vector<NodeId> members = activate_pg();
  const PgSummary summary = call_leader(PreviewStopRequest{{members[0], members[1]}}).value();
  EXPECT_EQ(summary.get_unavailable_count(), 0);
  EXPECT_EQ(summary.min_copy_count, 1);
  EXPECT_THAT(call_leader(PreviewStopRequest{{members.begin(), members.end()}}).value().counts,
              ElementsAre(Pair(PgState::Blocked, 1)));
}

TEST_F(AdminTest, RequestWithAnUnknownNodeChangesNothing) {
  const Epoch epoch = get_map()->get_epoch();
  EXPECT_THAT(change_nodes(NodeAction::Drain, {NodeId{0}, NodeId{99}}),
              fails_with(ErrorCode::NotFound));
  EXPECT_THAT(call_leader(SetWeightsRequest{.weights = {{NodeId{0}, 5}, {NodeId{99}, 5}}}),
              fails_with(ErrorCode::NotFound));
  EXPECT_EQ(get_map()->get_epoch(), epoch);
}

TEST_F(AdminTest, PoolCreationIsIdempotentAndDeletionDropsTheRecords) {
  EXPECT_EQ(call_leader(CreatePoolRequest{.name = "default"}).value().id, kPg.pool);
  EXPECT_THAT(call_leader(CreatePoolRequest{.name = "default", .pg_count = 2}),
              fails_with(ErrorCode::AlreadyExists));
  EXPECT_THAT(call_leader(CreatePoolRequest{.name = "other", .pg_count = 3}),
              fails_with(ErrorCode::InvalidArgument));
  ASSERT_TRUE(call_leader(DeletePoolRequest{.pool = kPg.pool, .deletes_objects = true}));
  EXPECT_THAT(call_leader(ReadPgRecordRequest{kPg}, Role::Node),
              fails_with(ErrorCode::PoolNotFound));
}

TEST_F(AdminTest, ClientAndNodeKeysCannotActInOtherRoles) {
  for (const Role role : {Role::Client, Role::Node}) {
    EXPECT_THAT(call_leader(DeletePoolRequest{kPg.pool}, role),
                fails_with(ErrorCode::AccessDenied));
  }
  EXPECT_THAT(call_leader(make_activation(), Role::Client), fails_with(ErrorCode::AccessDenied));
  EXPECT_THAT(simulation_.wait_for(callers_[Role::Client]->get_messenger().call(
                  monitor_addresses_[0], HeartbeatRequest{}, {})),
              fails_with(ErrorCode::AccessDenied));
}

TEST_F(AdminTest, KeyChangesReachNodesAndCloseConnections) {
  const AccessKey key{.name = "transcoder", .secret = std::string(AccessKey::kSecretSize, 's')};
  Messenger& messenger = simulation_.add_machine("transcoder").start_process(key).get_messenger();
  const auto request_addresses = [&] {
    return simulation_.wait_for(messenger.call(monitor_addresses_[1], BootstrapRequest{}, {}));
  };
  ASSERT_TRUE(call_leader(CreateKeyRequest{key}));
  for (const FakeNode* node : nodes_) EXPECT_THAT(node->get_access_keys().keys, Contains(key));
  EXPECT_TRUE(request_addresses());

  ASSERT_TRUE(call_leader(RevokeKeyRequest{key.name}));
  for (const FakeNode* node : nodes_) {
    EXPECT_THAT(node->get_access_keys().keys, testing::Not(Contains(key)));
  }
  EXPECT_THAT(request_addresses(), fails_with(ErrorCode::AccessDenied));
}

TEST_F(AdminTest, ProtectsSecretsAndTheLastKeyOfARole) {
  EXPECT_THAT(call_leader(ListKeysRequest{}).value(), Each(testing::Field(&AccessKey::secret, "")));
  for (const Role role : {Role::Node, Role::Monitor, Role::Admin}) {
    EXPECT_THAT(call_leader(RevokeKeyRequest{make_test_key(role).name}),
                fails_with(ErrorCode::Unsafe));
  }
}

}  // namespace
}  // namespace reckon
