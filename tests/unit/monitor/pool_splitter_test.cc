#include "map/map_editor.h"
#include "map/placement.h"
#include "map/synthetic_map.h"
#include "monitor/rebuild/split_rebuild.h"
#include "monitor/state/pg_record_scan.h"
#include "protocol/slot_messages.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Splitter : public MonitorFixture {
 protected:
  static constexpr PgId kLowerChild = kPg.get_lower_child();
  static constexpr PgId kUpperChild = kPg.get_upper_child();

  explicit Splitter(uint32_t node_count = 12) : MonitorFixture(node_count) {}

  Result<PoolInfo> set_pg_count(uint32_t pg_count) {
    return call_leader(UpdatePoolRequest{.pool = kPg.pool, .pg_count = pg_count});
  }
  PoolInfo get_pool() { return *get_map()->find_pool(kPg.pool); }
  void wait_for_pg_count(uint32_t pg_count) {
    wait_until([&] { return get_pg_count(get_pool()) == pg_count; });
  }
  Result<PgRecord> read_record(PgId pg) { return call_leader(ReadPgRecordRequest{pg}, Role::Node); }
  std::vector<std::string> list_warnings() {
    return call_leader(GetStatusRequest{}).value().warnings;
  }

  // Returns the index of the stopped monitor.
  size_t commit_unconfirmed_limit() {
    const size_t follower_index = (wait_for_leader() + 1) % kMonitorCount;
    monitor_machines_[follower_index]->crash();
    for (FakeNode* const node : nodes_) node->is_witness = false;
    EXPECT_THAT(set_pg_count(2), fails_with(ErrorCode::OutcomeUnknown));
    wait_until([&] { return get_pool().split_limit == 1; });
    return follower_index;
  }
};

TEST_F(Splitter, DoublesAPoolUntilItHasTheTarget) {
  EXPECT_EQ(get_map()->get_settings().min_client_level, 0);
  ASSERT_TRUE(set_pg_count(256));
  EXPECT_EQ(get_map()->get_settings().min_client_level, kRelease05FeatureLevel);
  wait_until([&] { return get_pg_count(get_pool()) > 64; });
  replace_leader();
  wait_for_pg_count(256);
  simulation_.run_for(2s);
  EXPECT_EQ(get_pool().split_depth, 8);
  EXPECT_FALSE(get_pool().is_splitting());
  EXPECT_EQ(call_leader(GetStatusRequest{}).value().pgs.get_total_count(), 256);
}

TEST_F(Splitter, RefusesACountThatNoSplitsLeadTo) {
  ASSERT_TRUE(set_pg_count(4));
  wait_for_pg_count(4);
  for (const uint32_t pg_count : {0U, 2U, 12U, 2 * kMaxPgCount}) {
    EXPECT_THAT(set_pg_count(pg_count), fails_with(ErrorCode::InvalidArgument)) << pg_count;
  }
  EXPECT_THAT(set_pg_count(kMaxPgCount), fails_with(ErrorCode::NoSpace));
  EXPECT_EQ(get_target_pg_count(get_pool()), 4);
}

TEST_F(Splitter, GivesBothChildrenTheRecordAndTheSlotTable) {
  activate_pg();
  ASSERT_TRUE(call_leader(
      UpdatePoolRequest{.pool = kPg.pool, .coding = CodingChange{ErasureProfile{3, 3}}}));
  const auto read_table = [&](PgId pg) {
    return call_leader(ReadSlotTablesRequest{{{pg, 0}}}, Role::Node).value()[pg];
  };
  simulation_.run_for(1s);
  const PgRecord record = read_record(kPg).value();
  const SlotUpdate verification{record.writable.id, read_table(kPg).version, {0, 1, 2, 3, 4, 5}};
  const SlotTable table =
      call_leader(UpdateSlotTableRequest{kPg, verification}, Role::Node).value();

  ASSERT_TRUE(set_pg_count(2));
  wait_for_pg_count(2);
  simulation_.run_for(1s);
  EXPECT_EQ(read_record(kLowerChild), record);
  EXPECT_EQ(read_record(kUpperChild), record);
  EXPECT_EQ(read_table(kLowerChild), table);
  EXPECT_EQ(read_table(kPg).version, 0);
  const SlotTable upper_table = read_table(kUpperChild);
  EXPECT_GT(upper_table.version, table.version);
  for (size_t index = 0; index < table.slots.size(); ++index) {
    EXPECT_THAT(upper_table.slots.at(index).holders, Contains(table.slots[index].holders[0]));
  }
}

TEST_F(Splitter, ChildThatPeersOnOtherNodesLeavesTheClusterAvailable) {
  const std::vector<NodeId> members = activate_pg();
  ASSERT_TRUE(set_pg_count(2));
  wait_for_pg_count(2);
  ASSERT_TRUE(call_leader(ChangeNodesRequest{NodeAction::Drain, {members.begin(), members.end()}}));
  const ReplicaSet new_members = compute_replica_set(*get_map(), kUpperChild);
  NodeReport& report = get_node(new_members[0]).report;
  report.peering_pgs = {kUpperChild};
  for (const bool is_overdue : {false, true}) {
    report.has_overdue_peering = is_overdue;
    simulation_.run_for(1s);
    EXPECT_EQ(call_leader(GetStatusRequest{}).value().health,
              is_overdue ? Health::Unavailable : Health::Degraded);
  }
}

TEST_F(Splitter, RefusesASwapOfTheParent) {
  const ActivatePgRequest request = make_activation();
  ASSERT_TRUE(set_pg_count(2));
  wait_for_pg_count(2);
  EXPECT_THAT(call_leader(request, Role::Node), fails_with(ErrorCode::NotFound));
  EXPECT_EQ(read_record(kLowerChild), PgRecord{});
}

TEST_F(Splitter, KeepsTheCursorUntilTheLimitIsConfirmed) {
  const size_t follower_index = commit_unconfirmed_limit();
  simulation_.run_for(5s);
  EXPECT_EQ(get_pg_count(get_pool()), 1);
  EXPECT_FALSE(set_pg_count(1));
  start_monitor(follower_index);
  wait_for_pg_count(2);
}

TEST_F(Splitter, AdvancesToTheLimitWhateverTheHealth) {
  const std::vector<NodeId> members = activate_pg();
  const size_t follower_index = commit_unconfirmed_limit();
  kill_nodes_until_down(members);
  monitor_machines_[wait_for_leader()]->crash();
  for (size_t index = 0; index < kMonitorCount; ++index) {
    if (index == follower_index || !monitor_machines_[index]->is_running()) start_monitor(index);
  }
  wait_for_pg_count(2);
}

TEST_F(Splitter, WaitsForAFullMemberAndForTwoMembersThatAreDown) {
  const std::vector<NodeId> members = activate_pg();
  get_node(members[0]).report.usage.is_full = true;
  simulation_.run_for(1s);
  ASSERT_TRUE(set_pg_count(2));
  simulation_.run_for(2s);
  EXPECT_THAT(list_warnings(),
              Contains(HasSubstr("1 of 2 pgs; that waits while pg 1.0 is on a full")));

  kill_nodes_until_down({members[1], members[2]});
  get_node(members[0]).report.usage.is_full = false;
  simulation_.run_for(2s);
  EXPECT_THAT(list_warnings(), Contains(HasSubstr("pg 1.0 has too few copies")));
  EXPECT_FALSE(get_pool().is_splitting());

  restart_node(members[1]);
  wait_for_pg_count(2);
}

TEST_F(Splitter, SplitsAChildOnlyOnceItsDataHasMoved) {
  activate_pg();
  ASSERT_TRUE(set_pg_count(4));
  wait_for_pg_count(3);
  simulation_.run_for(2s);
  ASSERT_THAT(list_warnings(), Contains(HasSubstr("pg 1.1d1 is moving data")));

  const MapPointer map = get_map();
  ASSERT_TRUE(call_leader(
      ActivatePgRequest{.pg = kUpperChild,
                        .expected_activation = read_record(kUpperChild).value().writable.id,
                        .activation = {{map->get_epoch(), 1},
                                       get_members(*map, compute_replica_set(*map, kUpperChild))},
                        .member_ranges = std::vector<RangeSet>(3)},
      Role::Node));
  wait_for_pg_count(4);
}

class PacedSplitter : public Splitter {
 protected:
  PacedSplitter() : Splitter(32) {}

  void report_write_latency(Duration latency, bool has_traffic = true) {
    for (FakeNode* const node : nodes_) {
      node->report.latencies.write_latency = latency;
      node->report.cpu = CpuReport{.has_traffic = has_traffic};
    }
    simulation_.run_for(500ms);
  }
};

TEST_F(PacedSplitter, WaitsWhileNodesWithClientTrafficAreSlowerThanBefore) {
  report_write_latency(1ms);
  ASSERT_TRUE(set_pg_count(1024));
  wait_for_pg_count(2);
  report_write_latency(80ms);
  const uint32_t pg_count = get_pg_count(get_pool());
  simulation_.run_for(10s);
  EXPECT_EQ(get_pg_count(get_pool()), pg_count);
  EXPECT_THAT(list_warnings(), Contains(HasSubstr("the latency of the nodes is high")));

  report_write_latency(80ms, /*has_traffic=*/false);
  simulation_.run_for(10s);
  EXPECT_EQ(get_pg_count(get_pool()), 1024);
}

// Such a scan decides whether a drained node may be removed.
TEST(PgRecordScan, CoversThePgsThatSplitDuringIt) {
  const MapPointer map = make_synthetic_map({.node_count = 6, .pg_count = 1024}).value();
  ReplicatedState state;
  ASSERT_TRUE(state.apply_command(StateChange{.map_delta = make_full_delta(*map)}));
  MapEditor editor(map);
  PoolInfo pool = map->get_pools().front();
  pool.split_depth = pool.target_split_depth = 1;
  ASSERT_TRUE(editor.set_feature_level(kRelease05FeatureLevel));
  ASSERT_TRUE(editor.raise_min_client_level(kRelease05FeatureLevel));
  ASSERT_TRUE(editor.update_pool(pool));

  std::vector<uint32_t> counts_by_depth(2);
  const auto visit = [&](PgId pg, const PgRecord& /*record*/) {
    if (++counts_by_depth[pg.get_split_depth()] == 24 && pg.get_split_depth() == 0) {
      EXPECT_TRUE(state.apply_command(StateChange{.map_delta = editor.build_delta()}));
    }
  };
  Simulation simulation;
  SimulatedProcess& process = simulation.add_machine("monitor").start_process();
  TaskScope scope;
  scope.spawn(scan_pg_records(process, state, map->get_pools(), visit, ScanPriority::Foreground));
  simulation.run_for(1s);
  EXPECT_THAT(counts_by_depth, testing::ElementsAre(24, 2000));
}

TEST(SplitRebuild, AdoptsTheSplitThatAChildProves) {
  PoolInfo pool{.id = {1}, .pg_count = 4, .target_split_depth = 1, .split_limit = 3};
  adopt_split(pool, PgId::make({1}, 2, 1));
  EXPECT_EQ(pool.split_cursor, 2);
  EXPECT_EQ(pool.split_limit, 3);
  const PoolInfo former_pool = pool;
  for (const PgId pg : {PgId::make({1}, 3), PgId::make({1}, 1, 1), PgId::make({1}, 8, 1)}) {
    adopt_split(pool, pg);
    EXPECT_EQ(pool, former_pool);
  }
  adopt_split(pool, PgId::make({1}, 1, 3));
  EXPECT_EQ(pool, (PoolInfo{.id = {1},
                            .pg_count = 4,
                            .target_split_depth = 3,
                            .split_depth = 2,
                            .split_cursor = 1,
                            .split_limit = 1}));
}

TEST(UsageSamples, AreHalvedInEachSplit) {
  MapEditor editor(ClusterId{1});
  ASSERT_TRUE(editor.set_initial_feature_level(kRelease05FeatureLevel));
  ASSERT_TRUE(editor.create_pool({.name = "pool",
                                  .pg_count = 1,
                                  .target_split_depth = 2,
                                  .split_depth = 1,
                                  .split_cursor = 1,
                                  .split_limit = 1}));
  PgUsageTable table{{PoolId{1}, {{0, {.size_bytes = 400}}}}};
  split_usage_samples(table, *editor.build_map());
  std::map<std::string, uint64_t> sizes;
  for (const auto& [index, usage] : table.at({1})) {
    sizes[fmt::format("{}", PgId{{1}, index})] = usage.size_bytes;
  }
  EXPECT_EQ(sizes, (decltype(sizes){{"1.1d1", 200}, {"1.0d2", 100}, {"1.1d2", 100}}));
}

}  // namespace
}  // namespace reckon
