#include "map/slot_placer.h"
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
  Slots() : MonitorFixture(9) {
    options_.allows_erasure_coding = true;
    for (size_t index = 0; index < kMonitorCount; ++index) {
      monitor_machines_[index]->crash();
      start_monitor(index);
      simulation_.run_for(3s);
    }
  }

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
};

class SlotGate : public MonitorFixture {};

TEST_F(SlotGate, RefusesCodingByDefault) {
  const auto pool =
      call_leader(UpdatePoolRequest{.pool = kPg.pool, .coding = CodingChange{kTestProfile}});
  ASSERT_THAT(pool, fails_with(ErrorCode::InvalidArgument));
  EXPECT_THAT(pool.error().message, HasSubstr("cannot be enabled"));
  EXPECT_FALSE(get_map()->find_pool(kPg.pool)->coding);
}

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

}  // namespace
}  // namespace reckon
