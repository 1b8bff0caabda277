// `reckon pg reset`. A reset discards acknowledged writes, which a CheckedCluster would report.

#include <gtest/gtest.h>

#include "protocol/pg_reset_messages.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/scenarios/frame_holds.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

class PgReset : public testing::Test {
 protected:
  PgReset() {
    cluster.start();
    old_version = put_value("old").value();
    for (const NodeId id : cluster.get_replica_set(pg)) members.insert(id);
    cluster.run_for(100ms);
  }

  Result<Version> put_value(const std::string& value, const std::string& key = "key") {
    const Future<Result<Version>> result;
    get_client().put("default", key, Bytes::copy_from(value), {}, result.get_callback());
    return cluster.wait_for(result);
  }

  // Returns the value or the name of the error.
  std::string read_value(const std::string& key = "key") {
    const Future<Result<Object>> result;
    get_client().get("default", key, {}, result.get_callback());
    const Result<Object> object = cluster.wait_for(result);
    return std::string(object ? object->data.view() : get_error_name(object.error().code));
  }

  ClientCore& get_client() { return cluster.add_client().get_core(); }

  void change_nodes(NodeAction action, const std::set<NodeId>& ids) {
    cluster.run_for(3s);
    const auto epoch = cluster.wait_for(cluster.call_admin(
        ChangeNodesRequest{.action = action, .node_ids = ids, .accepts_data_loss = true}));
    ASSERT_TRUE(epoch) << epoch.error().message;
  }

  void destroy_members() {
    for (const NodeId id : members) cluster.get_node(id).crash();
    change_nodes(NodeAction::DeclareLost, members);
  }

  Result<Epoch> reset_pg() { return cluster.wait_for(cluster.call_admin(ResetPgsRequest{{pg}})); }

  bool has_old_object(NodeId id) {
    return cluster.get_node(id).get_store()->get_contents(pg).usage.size_bytes == 3;
  }

  SimulatedCluster cluster{
      1, {.node_count = 8, .rack_count = 8, .pool = {.name = "default", .pg_count = 1}}};
  const PgId pg{PoolId{1}, 0};
  Version old_version = 0;
  std::set<NodeId> members;
};

TEST_F(PgReset, PgServesAboveItsOldVersionsAndFailsOverAgain) {
  EXPECT_EQ(reset_pg().error().code, ErrorCode::Unsafe);
  destroy_members();
  ASSERT_TRUE(reset_pg());
  EXPECT_EQ(read_value(), "not_found");
  EXPECT_GT(put_value("newer").value(), old_version + 1'000'000);

  const NodeId primary = cluster.get_replica_set(pg).front();
  cluster.get_node(primary).crash(CrashMode::PowerLoss);
  change_nodes(NodeAction::DeclareLost, {primary});
  EXPECT_EQ(read_value(), "newer");
  EXPECT_EQ(read_value("absent"), "not_found");
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_pg_record(pg)->holders.size() == 3; }));
}

TEST_F(PgReset, StoreThatWasReleasedEarlierBringsNoObjectBack) {
  const NodeId former_id = *members.begin();
  // The next entry makes the watermark of the first one durable.
  ASSERT_TRUE(put_value("", "other"));
  cluster.get_node(former_id).crash();
  change_nodes(NodeAction::Drain, {former_id});
  cluster.run_for(10s);
  const ReplicaSet replica_set = cluster.get_replica_set(pg);
  members = {replica_set.begin(), replica_set.end()};
  destroy_members();
  ASSERT_TRUE(reset_pg());
  change_nodes(NodeAction::CancelDrain, {former_id});
  cluster.get_node(former_id).start();
  cluster.run_for(3s);
  ASSERT_EQ(std::ranges::count(cluster.get_replica_set(pg), former_id), 1);
  EXPECT_FALSE(has_old_object(former_id));
  EXPECT_EQ(read_value(), "not_found");
}

TEST_F(PgReset, HolderThatStillRunsKeepsItsDataAndStaysDown) {
  SimulatedNetwork& network = cluster.get_network();
  for (const NodeId id : members) network.isolate_machine(cluster.get_node(id).get_machine());
  change_nodes(NodeAction::DeclareLost, members);
  ASSERT_TRUE(reset_pg());
  ASSERT_TRUE(put_value("newer"));
  for (const NodeId id : members) network.rejoin_machine(cluster.get_node(id).get_machine());
  cluster.run_for(1min);
  for (const NodeId id : members) {
    EXPECT_FALSE(cluster.get_latest_map()->get_liveness(id).is_up);
    EXPECT_TRUE(has_old_object(id));
  }
  EXPECT_EQ(read_value(), "newer");
}

TEST_F(PgReset, AbandonedDiskIsRefusedAfterARestartOfTheMonitors) {
  destroy_members();
  ASSERT_TRUE(reset_pg());
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash(CrashMode::PowerLoss);
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.start();
  SimulatedNode& node = cluster.get_node(*members.begin());
  node.start();
  EXPECT_TRUE(cluster.run_until([&] { return !node.is_running(); }));
  EXPECT_TRUE(cluster.get_latest_map()->get_liveness(node.get_id()).is_lost);
  EXPECT_EQ(read_value(), "not_found");
}

TEST_F(PgReset, PgWhoseHistoryIsLostDuringAMoveCanBeReset) {
  FrameHolds holds(cluster.get_network());
  holds.hold_messages<CopyRequest>();
  change_nodes(NodeAction::Drain, members);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_pg_record(pg)->holders.size() == 6; }));
  destroy_members();
  holds.stop_all_holds();
  cluster.run_for(10s);
  ASSERT_EQ(read_value(), "unavailable");
  expect_known_bug("OPS-83", [&] { EXPECT_TRUE(reset_pg()); });
}

TEST_F(PgReset, HolderThatReturnsFirstPreventsIt) {
  destroy_members();
  for (const NodeId id : members) cluster.get_node(id).start();
  cluster.run_for(1s);
  EXPECT_EQ(reset_pg().error().code, ErrorCode::Unsafe);
  EXPECT_EQ(read_value(), "old");
}

}  // namespace
}  // namespace reckon::simulation
