// The commands that stop, drain or give up a node count only the copies that exist.

#include <gmock/gmock.h>

#include "map/movement.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class Retirement : public Scenario {
 protected:
  Retirement() : Scenario([](ClusterOptions& options) { options.pool.replica_count = 2; }) {
    put_value(a, "key", "the data of the object");
    // Replay would take corruption of the last write for a torn write.
    for (int count = 0; count < 3; ++count) put_value(a, "other", "later");
    cluster.run_for(3s);
  }

  // Returns "ok" or the name of an error.
  std::string request_change(const ChangeNodesRequest& request) {
    const Result<Epoch> epoch = cluster.wait_for(cluster.call_admin(request));
    return std::string(epoch ? "ok" : get_error_name(epoch.error().code));
  }

  PgSummary preview_stop(const SimulatedNode& node) {
    return cluster.wait_for(cluster.call_admin(PreviewStopRequest{{node.get_id()}})).value();
  }

  // Restarts `node` with every occurrence of `text` corrupted.
  void damage_log(SimulatedNode& node, const std::string& text) {
    DiskSnapshot files = node.get_disk().take_snapshot();
    for (auto& [name, contents] : files) {
      for (size_t offset = 0; (offset = contents.find(text)) != std::string::npos;)
        ++contents[offset];
    }
    node.restore_disk(std::move(files));
    node.start();
    cluster.run_for(3s);
  }
};

TEST_F(Retirement, CorruptCopyDoesNotCount) {
  EXPECT_EQ(preview_stop(a).get_unavailable_count(), 0);
  holds.hold_messages<LookupRequest>();
  damage_log(b, "the data");
  b.get_process().defer([this] { b.get_store()->start_scrub(); });
  wait_until([&] { return !b.get_store()->get_corrupt_keys().empty(); });
  EXPECT_EQ(preview_stop(a).get_count(PgState::Blocked), 1);

  a.crash();
  cluster.run_for(2s);
  EXPECT_EQ(request_change({NodeAction::Replace, {a.get_id()}}), "unsafe");
  EXPECT_EQ(request_change({NodeAction::DeclareLost, {a.get_id()}}), "unsafe");
  EXPECT_EQ(
      request_change(
          {.action = NodeAction::Replace, .node_ids = {a.get_id()}, .accepts_data_loss = true}),
      "ok");
}

TEST_F(Retirement, PgWithAnIrreparableObjectIsNotHealthy) {
  holds.hold_messages<LookupRequest>();
  for (SimulatedNode& node : Nodes{a, b}) damage_log(node, "the data");
  holds.stop_all_holds();
  ASSERT_EQ(read_value(a, "key"), "corrupt");
  cluster.run_for(5s);
  const auto status = cluster.wait_for(cluster.call_admin(GetStatusRequest{}));
  EXPECT_EQ(status.value().pgs.get_count(PgState::Healthy), 0);
  put_value(a, "key", "replacement");
}

TEST_F(Retirement, TruncatedLogDoesNotCount) {
  crash_nodes({a, b});
  // This corrupts the header of a record, and its summary.
  damage_log(b, make_object_key("key"));
  ASSERT_TRUE(get_replica(b).is_truncated());
  EXPECT_EQ(request_change({NodeAction::DeclareLost, {a.get_id()}}), "unsafe");
}

TEST_F(Retirement, FormerMemberThatMissedItsLastEntryCountsForTheOthers) {
  holds.hold_messages<CopyRequest>();
  put_unreplicated_value(a, "last", "value");
  b.crash();
  wait_until([&] { return is_recorded({a, c}); });
  crash_nodes({a, c});
  start_nodes({b, c});
  cluster.run_for(3s);
  ASSERT_LT(get_replica(b).get_end(), 5);
  EXPECT_EQ(request_change({NodeAction::DeclareLost, {a.get_id()}}), "ok");
}

TEST_F(Retirement, FormerStoreWithTheLastCopyKeepsItsNode) {
  crash_nodes({a, b});
  a.wipe_disk();
  a.start();
  cluster.run_for(3s);
  change_nodes(NodeAction::Drain, {a});
  const auto listing = cluster.wait_for(cluster.call_admin(ListNodesRequest{}));
  EXPECT_EQ(listing.value().nodes.at(a.get_id()).held_pg_count, 1);
  EXPECT_EQ(request_change({NodeAction::Remove, {a.get_id()}}), "unsafe");
  a.crash();
  cluster.run_for(2s);
  EXPECT_EQ(request_change({NodeAction::Replace, {a.get_id()}}), "unsafe");
}

TEST_F(Retirement, DrainLeavesEnoughHostsThatAreUp) {
  change_nodes(NodeAction::Drain, {d, e, f});
  EXPECT_EQ(request_change({NodeAction::Drain, {b.get_id(), c.get_id()}}), "unsafe");
  c.crash();
  cluster.run_for(2s);
  EXPECT_EQ(request_change({NodeAction::Drain, {b.get_id()}}), "unsafe");
  EXPECT_FALSE(cluster.wait_for(cluster.call_admin(SetWeightsRequest{{{b.get_id(), 0}}})));
  EXPECT_EQ(request_change({NodeAction::Drain, {c.get_id()}}), "ok");
}

TEST_F(Retirement, DrainThatWasPlannedBeforeAnotherIsRefused) {
  const uint64_t placement = hash_placement(*cluster.get_latest_map());
  EXPECT_EQ(request_change({.node_ids = {e.get_id()}, .expected_placement = placement}), "ok");
  EXPECT_EQ(request_change({.node_ids = {f.get_id()}, .expected_placement = placement}),
            "condition_failed");
}

TEST_F(Retirement, StopWithAFullSubstituteMakesThePgReadOnly) {
  // A store without a segment is never full.
  change_nodes(NodeAction::Drain, {b});
  wait_for_activation({a, c});
  change_nodes(NodeAction::CancelDrain, {b});
  wait_for_convergence();
  c.crash();
  c.get_store_options().capacity_bytes = 1;
  c.start();
  cluster.run_for(5s);
  ASSERT_TRUE(c.get_store()->get_usage().is_full);
  EXPECT_EQ(preview_stop(a).get_count(PgState::ReadOnly), 1);
  c.crash();
  c.get_store_options().capacity_bytes = 0;
}

}  // namespace
}  // namespace reckon::simulation
