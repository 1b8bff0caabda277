#include "map/slot_placer.h"
#include "protocol/replica_messages.h"
#include "protocol/shard_repair_messages.h"
#include "protocol/slot_messages.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr ErasureProfile kTestProfile{3, 3};

// Nine nodes in three racks, so each rack has two of the six slots and one spare host.
class Slots : public MonitorFixture {
 protected:
  Slots() : MonitorFixture(9) {}

  Result<PoolInfo> set_coding(CodingChange change) {
    return call_leader(UpdatePoolRequest{.pool = kPg.pool, .coding = change});
  }

  const SlotTable* find_committed_table(PgId pg = kPg) {
    for (size_t index = 0; index < kMonitorCount; ++index) {
      if (monitor_machines_[index]->is_running() && monitors_[index]->is_leader()) {
        return monitors_[index]->find_slot_table(pg);
      }
    }
    return nullptr;
  }

  SlotTable wait_for_version(uint64_t version) {
    wait_until(
        [&] { return find_committed_table() && find_committed_table()->version >= version; });
    return call_leader(ReadSlotTablesRequest{{{kPg, 0}}}, Role::Node).value().at(kPg);
  }

  SlotTable enable_coding() {
    activate_pg();
    EXPECT_TRUE(set_coding({kTestProfile}));
    return wait_for_version(1);
  }

  ActivationId get_activation() {
    return call_leader(ReadPgRecordRequest{kPg}, Role::Node).value().writable.id;
  }

  Result<SlotTable> update_table(SlotUpdate update) {
    return call_leader(UpdateSlotTableRequest{kPg, std::move(update)}, Role::Node);
  }

  Result<Epoch> change_node(NodeAction action, NodeId id) {
    return call_leader(ChangeNodesRequest{action, {id}});
  }

  // Returns the slots whose holder is no member, so that its failure needs no new activation.
  std::vector<SlotIndex> list_slots_without_member(const SlotTable& table) {
    const PgRecord record = call_leader(ReadPgRecordRequest{kPg}, Role::Node).value();
    std::vector<SlotIndex> indexes;
    for (size_t index = 0; index < table.slots.size(); ++index) {
      if (!record.find_holder(table.slots[index].holders[0].store_id)) indexes.push_back(index);
    }
    return indexes;
  }

  // `requests` receives what the leader sends to the node's current process.
  void record_notifications(NodeId id, std::vector<NotifySlotChangesRequest>& requests) {
    get_machine(id).get_process().get_messenger().register_handler<NotifySlotChangesRequest>(
        {Role::Monitor}, [&requests](NotifySlotChangesRequest request, const auto& responder) {
          requests.push_back(std::move(request));
          responder.send_reply({});
        });
  }

  // Makes every node answer a survey as a primary that has found `intact_slots`.
  void answer_surveys(const SlotSurvey& survey) {
    for (SimulatedMachine* const machine : node_machines_) {
      if (!machine->is_running()) continue;
      machine->get_process().get_messenger().register_handler<SurveySlotsRequest>(
          {Role::Monitor}, [&survey](const SurveySlotsRequest& /*request*/, const auto& responder) {
            responder.send_reply({{kPg, survey}});
          });
    }
  }

  static NodeId get_holder(const SlotTable& table, SlotIndex index) {
    return table.slots[index].holders[0].node_id;
  }

  ClusterStatus get_status() { return call_leader(GetStatusRequest{}).value(); }
};

TEST_F(Slots, RefusalsGiveTheReason) {
  const auto expect_refusal = [&](CodingChange change, const std::string& reason) {
    const Result<PoolInfo> pool = set_coding(change);
    ASSERT_THAT(pool, fails_with(ErrorCode::InvalidArgument));
    EXPECT_THAT(pool.error().message, HasSubstr(reason));
  };
  expect_refusal({.encode_after = 1s}, "pass --erasure-code");
  expect_refusal({ErasureProfile{4, 2}}, "at least 3 parity shards");
  expect_refusal({ErasureProfile{8, 3}}, "needs 11 hosts");
  expect_refusal({kTestProfile, -1s}, "--encode-after");
  expect_refusal({kTestProfile, 1s, 0}, "--min-coded-size");
  EXPECT_FALSE(get_map()->find_pool(kPg.pool)->coding);

  ASSERT_TRUE(set_coding({kTestProfile, 1h}));
  expect_refusal({ErasureProfile{4, 3}}, "cannot change");
  EXPECT_EQ(set_coding({.min_coded_size_bytes = 64}).value().coding,
            (PoolCoding{kTestProfile, 1h, 64}));
}

TEST_F(Slots, CreationMatchesAnExistingPoolOnlyWithTheSameCoding) {
  const auto create_pool = [&](const std::string& name, CodingChange change) {
    return call_leader(CreatePoolRequest{.name = name, .pg_count = 1, .coding = change});
  };
  const PoolInfo pool = create_pool("coded", {kTestProfile, 1h}).value();
  EXPECT_EQ(create_pool("coded", {kTestProfile}), pool);
  EXPECT_THAT(create_pool("coded", {kTestProfile, 2h}), fails_with(ErrorCode::AlreadyExists));
  EXPECT_THAT(create_pool("default", {kTestProfile}), fails_with(ErrorCode::AlreadyExists));
}

TEST_F(Slots, EveryPgGetsItsTargetsWithoutANewEpoch) {
  const PoolInfo pool =
      call_leader(CreatePoolRequest{
                      .name = "coded", .pg_count = 1024, .coding = CodingChange{kTestProfile}})
          .value();
  const MapPointer map = get_map();
  wait_until([&] { return find_committed_table({pool.id, 1023}) != nullptr; });
  const SlotPlacer placer(*map, FailureDomain::Rack, kTestProfile);
  for (PgId pg{pool.id, 0}; pg.index < 1024; ++pg.index) {
    ASSERT_EQ(*find_committed_table(pg),
              create_slot_table(*map, kTestProfile, placer.compute_targets(pg)));
  }
  EXPECT_EQ(get_map()->get_epoch(), map->get_epoch());

  ASSERT_TRUE(call_leader(DeletePoolRequest{pool.id, true}));
  EXPECT_EQ(find_committed_table({pool.id, 0}), nullptr);
}

TEST_F(Slots, ReadOmitsKnownAndAbsentTables) {
  enable_coding();
  const ReadSlotTablesRequest request{{{kPg, 1}, {{kPg.pool, 1}, 0}, {{PoolId{9}, 0}, 0}}};
  EXPECT_THAT(call_leader(request, Role::Node).value(), IsEmpty());
}

TEST_F(Slots, FlapMovesNoSlot) {
  const SlotTable table = enable_coding();
  const NodeId id = table.slots[0].holders[0].node_id;
  kill_nodes_until_down({id});
  simulation_.run_for(5s);
  restart_node(id);
  simulation_.run_for(5s);
  EXPECT_EQ(wait_for_version(1), table);
}

TEST_F(Slots, DrainKeepsTheFormerHolderUntilThePrimaryReleasesIt) {
  const SlotTable first = enable_coding();
  const SlotIndex index = list_slots_without_member(first).front();
  const SlotHolder former = first.slots[index].holders[0];
  std::vector<NotifySlotChangesRequest> to_primary;
  std::vector<NotifySlotChangesRequest> to_former;
  record_notifications(activate_pg().front(), to_primary);
  record_notifications(former.node_id, to_former);

  ASSERT_TRUE(change_node(NodeAction::Drain, former.node_id));
  const SlotTable moving = wait_for_version(2);
  ASSERT_EQ(moving.slots[index].holders.size(), 2);
  EXPECT_EQ(moving.slots[index].holders[1], former);
  wait_until([&] { return !to_primary.empty() && to_primary.back().versions[kPg] == 2; }, 2s);
  EXPECT_THAT(to_former, IsEmpty());

  const SlotUpdate release{get_activation(), 2, {index}};
  const SlotTable released = update_table(release).value();
  EXPECT_TRUE(can_drop_shard_set(released, index, former.store_id, 2));
  EXPECT_EQ(update_table(release), released);
  wait_until([&] { return !to_former.empty() && to_former.back().versions[kPg] == 3; }, 2s);
}

TEST_F(Slots, UpdateNeedsTheCurrentActivationAndVersion) {
  const SlotTable table = enable_coding();
  const ActivationId old_activation = get_activation();
  activate_pg();
  EXPECT_THAT(update_table({old_activation, 1, {}, {0}}), fails_with(ErrorCode::ConditionFailed));
  EXPECT_THAT(update_table({get_activation(), 1, {}, {0, 1}}), fails_with(ErrorCode::Unsafe));
  EXPECT_THAT(update_table({get_activation(), 1, {6}}), fails_with(ErrorCode::InvalidArgument));
  EXPECT_EQ(update_table({get_activation(), 0, {}, {0}}), table);
  EXPECT_FALSE(update_table({get_activation(), 1, {}, {0}}).value().slots[0].is_complete);
}

TEST_F(Slots, NewLeaderKeepsTheTablesAndNotifiesEveryNode) {
  const SlotTable table = enable_coding();
  std::vector<NotifySlotChangesRequest> requests;
  record_notifications(NodeId{0}, requests);
  replace_leader();
  wait_until([&] { return !requests.empty() && requests.back().may_omit_changes; });
  EXPECT_EQ(wait_for_version(1), table);
}

TEST_F(Slots, UnconfirmedTableIsNotShown) {
  enable_coding();
  const ActivationId activation = get_activation();
  const size_t follower = (wait_for_leader() + 1) % kMonitorCount;
  monitor_machines_[follower]->crash();
  for (SimulatedMachine* const machine : node_machines_) machine->crash();

  EXPECT_THAT(update_table({activation, 1, {}, {0}}), fails_with(ErrorCode::OutcomeUnknown));
  EXPECT_EQ(find_committed_table()->version, 2);
  EXPECT_THAT(call_leader(ReadSlotTablesRequest{{{kPg, 0}}}, Role::Node),
              fails_with(ErrorCode::OutcomeUnknown));
  start_monitor(follower);
  simulation_.run_for(3s);
  EXPECT_EQ(wait_for_version(2).version, 2);
}

TEST_F(Slots, DeposedLeaderShowsNoTable) {
  enable_coding();
  const size_t leader = wait_for_leader();
  for (size_t index = 0; index < kMonitorCount; ++index) {
    if (index != leader) monitor_machines_[index]->crash();
  }
  EXPECT_FALSE(call_leader(ReadSlotTablesRequest{{{kPg, 0}}}, Role::Node));
}

TEST_F(Slots, StatusCountsSpareShards) {
  const SlotTable table = enable_coding();
  EXPECT_EQ(get_status().health, Health::Ok);
  EXPECT_EQ(get_status().pgs.min_spare_slot_count, 3);

  kill_nodes_until_down({get_holder(table, list_slots_without_member(table).front())});
  EXPECT_EQ(get_status().pgs.get_count(PgState::Degraded), 1);
  EXPECT_EQ(get_status().pgs.min_spare_slot_count, 2);
  EXPECT_EQ(get_status().pgs.min_copy_count, 3);
}

TEST_F(Slots, NodeThatStaysDownLosesItsSlotToAnother) {
  const SlotTable table = enable_coding();
  const SlotIndex index = list_slots_without_member(table).front();
  kill_nodes_until_down({get_holder(table, index)});
  simulation_.run_for(options_.failure_detector.out_timeout);
  EXPECT_NE(get_holder(wait_for_version(2), index), get_holder(table, index));
  EXPECT_EQ(get_status().pgs.get_count(PgState::Degraded), 1);
  ASSERT_TRUE(update_table({get_activation(), 2, {index}}));
  EXPECT_EQ(get_status().pgs.get_count(PgState::Healthy), 1);
}

TEST_F(Slots, RemovalWaitsForTheReleaseOfShardSets) {
  const SlotTable table = enable_coding();
  const SlotIndex index = list_slots_without_member(table).front();
  const NodeId id = get_holder(table, index);
  const auto get_node_status = [&] { return call_leader(ListNodesRequest{}).value().nodes.at(id); };
  ASSERT_TRUE(change_node(NodeAction::Drain, id));
  wait_for_version(2);
  EXPECT_EQ(get_status().pgs.get_count(PgState::Recovering), 1);
  EXPECT_EQ(get_node_status().held_pg_count, 1);
  EXPECT_EQ(get_node_status().shard_set_count, 1);
  EXPECT_THAT(change_node(NodeAction::Remove, id), fails_with(ErrorCode::Unsafe));

  ASSERT_TRUE(update_table({get_activation(), 2, {index}}));
  EXPECT_EQ(get_node_status().held_pg_count, 0);
  EXPECT_TRUE(change_node(NodeAction::Remove, id));
}

TEST_F(Slots, DrainThatLeavesTooFewHostsIsRefused) {
  enable_coding();
  const Result<Epoch> epoch = call_leader(
      ChangeNodesRequest{NodeAction::Drain, {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}}});
  ASSERT_THAT(epoch, fails_with(ErrorCode::Unsafe));
  EXPECT_THAT(epoch.error().message, HasSubstr("needs 6 hosts"));
}

TEST_F(Slots, LossNeedsKSlotsThatThePrimaryHasFoundIntact) {
  const SlotTable table = enable_coding();
  const SlotIndex index = list_slots_without_member(table).front();
  const NodeId id = get_holder(table, index);
  const auto get_later_slot = [&](int offset) -> SlotIndex { return (index + offset) % 6; };
  kill_nodes_until_down({id});
  EXPECT_THAT(change_node(NodeAction::DeclareLost, id), fails_with(ErrorCode::Unsafe));

  SlotSurvey survey{1, {index, get_later_slot(1), get_later_slot(2)}};
  answer_surveys(survey);
  EXPECT_THAT(change_node(NodeAction::DeclareLost, id), fails_with(ErrorCode::Unsafe));
  survey.intact_slots.insert(get_later_slot(3));
  survey.table_version = 2;
  EXPECT_THAT(change_node(NodeAction::DeclareLost, id), fails_with(ErrorCode::Unsafe));
  survey.table_version = 1;
  EXPECT_TRUE(change_node(NodeAction::DeclareLost, id));
}

TEST_F(Slots, StopNeedsASpareSlotThatThePrimaryHasFoundIntact) {
  const SlotTable table = enable_coding();
  const SlotIndex index = list_slots_without_member(table).front();
  const auto preview_stop = [&] {
    return call_leader(PreviewStopRequest{{get_holder(table, index)}}).value();
  };
  SlotSurvey survey{1, {0, 1, 2, 3, 4, 5}};
  answer_surveys(survey);
  EXPECT_EQ(preview_stop().min_spare_slot_count, 2);
  EXPECT_THAT(preview_stop().needed_nodes, IsEmpty());

  survey.intact_slots.erase((index + 1) % 6);
  survey.intact_slots.erase((index + 2) % 6);
  EXPECT_EQ(preview_stop().get_unavailable_count(), 0);
  EXPECT_THAT(preview_stop().needed_nodes, testing::ElementsAre(get_holder(table, index)));
  EXPECT_EQ(preview_stop().unverified_nodes.value().size(), 2);

  survey.intact_slots.erase((index + 3) % 6);
  EXPECT_EQ(preview_stop().get_count(PgState::Blocked), 1);
}

// No primary answers the survey, so the leader compares the holders with the members' locators.
class SlotsWithoutPrimary : public Slots {
 protected:
  static constexpr VersionDigest kLocator{1, 1};

  // Makes each running node answer with a replica that has one locator, and with `shard_digests`.
  void answer_summaries() {
    for (NodeId id; id.value < node_machines_.size(); ++id.value) {
      if (!get_machine(id).is_running()) continue;
      const StoreId store_id = get_map()->find_node(id)->store_id;
      get_node(id).replica_summary = make_replica(/*committed=*/2, {0, 2}, kLocator);
      Messenger& messenger = get_machine(id).get_process().get_messenger();
      messenger.register_handler<SummarizeShardSetsRequest>(
          {Role::Monitor}, [this, id, store_id](const auto& request, const auto& responder) {
            responder.send_reply({{request.sets.front(), {store_id, shard_digests[id]}}});
          });
    }
  }

  ReplicaSummary make_replica(Sequence committed, SequenceRange claims, VersionDigest locators) {
    return {.pg = kPg,
            .activation = get_activation(),
            .pending = {committed, committed},
            .claims = {{claims}},
            .intact_claims = {{claims}},
            .locator_digest = locators};
  }

  const SlotTable table = enable_coding();
  const std::vector<SlotIndex> outer_slots = list_slots_without_member(table);
  const NodeId failed_node = get_holder(table, outer_slots.at(0));
  std::map<NodeId, VersionDigest> shard_digests;
};

// OPS-82. The rebuild of an index removes the claims of the rows that it has lost.
TEST_F(SlotsWithoutPrimary, HigherWatermarkHidesNoLocatorThatItsMemberHasLost) {
  const NodeId member = activate_pg().back();
  kill_nodes_until_down({failed_node});
  answer_summaries();
  get_node(member).replica_summary = make_replica(/*committed=*/3, {1, 3}, /*locators=*/{});
  EXPECT_THAT(change_node(NodeAction::DeclareLost, failed_node), fails_with(ErrorCode::Unsafe));

  for (SlotIndex slot = 0; slot < 6; ++slot) shard_digests[get_holder(table, slot)] = kLocator;
  EXPECT_TRUE(change_node(NodeAction::DeclareLost, failed_node));
}

// OPS-82. It may have returned with an empty disk.
TEST_F(SlotsWithoutPrimary, RestartOfAFormerHolderInvalidatesTheSurvey) {
  const NodeId former_holder = get_holder(table, outer_slots.at(1));
  ASSERT_TRUE(change_node(NodeAction::Drain, former_holder));
  ASSERT_EQ(wait_for_version(2).slots[outer_slots[1]].holders.size(), 2);
  const std::vector<NodeId> members = activate_pg();
  kill_nodes_until_down({failed_node});
  for (SlotIndex slot = 0; slot < 6; ++slot) shard_digests[get_holder(table, slot)] = kLocator;
  answer_summaries();
  std::optional<Responder<CompareShardSetsRequest::Reply>> comparison;
  for (const NodeId id : members) {
    get_machine(id).get_process().get_messenger().register_handler<CompareShardSetsRequest>(
        {Role::Monitor},
        [&](const auto& /*request*/, auto responder) { comparison.emplace(std::move(responder)); });
  }

  TaskScope tasks;
  const auto reply = start_task(
      tasks, connections_.at(Role::Admin)
                 ->call_leader(ChangeNodesRequest{NodeAction::DeclareLost, {failed_node}}, {}));
  wait_until([&] { return comparison.has_value(); });
  restart_node(former_holder);
  comparison.value().send_reply({0, 1, 2, 3, 4, 5});
  const auto result = simulation_.wait_for(reply);
  ASSERT_THAT(result, fails_with(ErrorCode::Unsafe));
  EXPECT_THAT(result.error().message, HasSubstr("restarted"));
}

TEST_F(Slots, RelabelledHostsAreReportedUntilTheirSlotsHaveMoved) {
  const SlotTable table = enable_coding();
  for (size_t index = 0; index < table.slots.size(); ++index) {
    const NodeId id = get_holder(table, index);
    if (id.value % 3 != 1) continue;
    kill_nodes_until_down({id});
    RegisterNodeRequest registration = make_registration(id);
    registration.node.rack = "rack0";
    nodes_[id.value] = &start_node(get_machine(id), registration);
    wait_until([&] { return is_up(id); });
  }
  simulation_.run_for(1s);
  activate_pg();
  EXPECT_EQ(get_status().pgs.misplaced_pg_count, 1);
  EXPECT_THAT(get_status().warnings, testing::Contains(HasSubstr("may not survive")));

  const SlotTable moving = wait_for_version(2);
  ASSERT_TRUE(update_table({get_activation(), moving.version, {0, 1, 2, 3, 4, 5}}));
  EXPECT_EQ(get_status().pgs.misplaced_pg_count, 0);
}

}  // namespace
}  // namespace reckon
