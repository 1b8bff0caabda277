// A node that leaves its replica sets because its process often waits for a CPU.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class SlowMember : public Scenario {
 protected:
  explicit SlowMember(void (*change_options)(ClusterOptions&) = [](ClusterOptions&) {})
      : Scenario(change_options) {}

  void SetUp() override {
    put_value(a, "old", "value");
    cluster.run_for(2s);
  }

  bool is_slow(const SimulatedNode& node) const {
    return cluster.get_latest_map()->get_liveness(node.get_id()).is_slow;
  }

  // Pauses `node` for half of the time, while it has traffic. Returns as soon as it is marked slow.
  bool stall_until_slow(SimulatedNode& node) {
    const auto is_marked = [&] { return is_slow(node); };
    for (int round = 0; round < 50; ++round) {
      if (round % 20 == 0) std::ignore = read_value(node, "old");
      node.get_process().pause();
      std::ignore = cluster.run_until(is_marked, 40ms);
      node.get_process().resume();
      if (cluster.run_until(is_marked, 40ms)) return true;
    }
    return false;
  }

  // Returns how long the first put of the new replica set takes.
  Duration measure_put(SimulatedNode& primary) {
    wait_until(
        [&] { return primary.get_map()->get_epoch() == cluster.get_latest_map()->get_epoch(); });
    const Duration start_time = cluster.get_time();
    put_value(primary, "old", "newer value");
    return cluster.get_time() - start_time;
  }
};

TEST_F(SlowMember, SubstituteCopiesNothingAndTheNodeCopiesOnlyWhatItMissed) {
  ASSERT_TRUE(stall_until_slow(c));
  wait_for_activation({a, b, d});
  put_value(a, "new", "value");
  cluster.run_for(10s);
  EXPECT_EQ(read_value(d, "old"), "value");
  EXPECT_EQ(count_events("pg_page_copied"), 0);
  EXPECT_EQ(get_stored_version(c, "new"), 0);

  wait_for_convergence();
  EXPECT_TRUE(is_recorded({a, b, c}));
  EXPECT_EQ(c.get_store()->get_statistics().copied_bytes, std::string_view("value").size());
  EXPECT_EQ(count_events("monitor_node_marked_down"), 0);
}

TEST_F(SlowMember, LeavesTheHealthOk) {
  ASSERT_TRUE(stall_until_slow(c));
  wait_for_activation({a, b, d});
  cluster.run_for(1s);
  const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  EXPECT_EQ(status.health, Health::Ok);
  ASSERT_EQ(status.warnings.size(), 1);
  EXPECT_TRUE(status.warnings[0].starts_with(fmt::format("node {} is slow", c.get_id())));
}

TEST_F(SlowMember, ServesTheHistoryAfterTheOtherHoldersFail) {
  ASSERT_TRUE(stall_until_slow(c));
  wait_for_activation({a, b, d});
  put_value(a, "new", "value");
  crash_nodes({a, b});
  wait_for_activation({d, e, f});
  EXPECT_EQ(read_value(d, "old"), "value");
  EXPECT_EQ(read_value(d, "new"), "value");
}

TEST_F(SlowMember, DrainCopiesTheHistory) {
  ASSERT_TRUE(stall_until_slow(c));
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return get_record().find_holder(c.get_store()->get_store_id()) == nullptr; });
  EXPECT_GT(get_stored_version(d, "old"), 0);
}

TEST_F(SlowMember, SuccessorWaitsNeitherForItsSealNorForItsLease) {
  ASSERT_TRUE(stall_until_slow(a));
  a.get_process().pause();
  EXPECT_LT(measure_put(b), cluster.get_options().node.pg.optional_seal_timeout / 2);
  EXPECT_EQ(count_events("monitor_activation_waited_for_lease"), 0);
  a.get_process().resume();
}

TEST_F(SlowMember, ThatMissesItsEpochServesNoOldVersion) {
  holds.hold_replies<WatchMapRequest>({.destination = &c});
  ASSERT_TRUE(stall_until_slow(c));
  holds.hold_replies<HeartbeatRequest>({.destination = &c});
  holds.hold_messages<SealRequest>({.destination = &c});
  measure_put(a);
  EXPECT_NE(read_value(c, "old"), "value");
}

class LastingSlowMember : public SlowMember {
 protected:
  LastingSlowMember()
      : SlowMember([](ClusterOptions& options) {
          options.monitor.slow_nodes.initial_period = 5min;
          options.node.pg.slow_holder_timeout = 1min;
          options.node.pg.purge_interval = 10s;
        }) {}
};

TEST_F(LastingSlowMember, IsReplacedSoThatDeletedDataIsFreed) {
  put_value(a, "kept", "value");
  ASSERT_TRUE(stall_until_slow(c));
  wait_for_activation({a, b, d});
  ASSERT_EQ(run_mutation(a, make_delete("old")), "applied");
  cluster.run_for(50s);
  EXPECT_EQ(count_events("pg_page_copied"), 0);

  cluster.run_for(1min);
  ASSERT_TRUE(is_slow(c));
  EXPECT_GT(get_stored_version(d, "kept"), 0);
  EXPECT_EQ(get_record().find_holder(c.get_store()->get_store_id()), nullptr);
  EXPECT_EQ(get_stored_version(c, "old"), 0);
  EXPECT_GT(get_record().purge_floor, get_record().writable.start_after);
}

class SlowMemberBeforeFinalization : public SlowMember {
 protected:
  SlowMemberBeforeFinalization()
      : SlowMember(
            [](ClusterOptions& options) { options.feature_level = kRelease04FeatureLevel; }) {}
};

TEST_F(SlowMemberBeforeFinalization, StaysAMember) {
  EXPECT_FALSE(stall_until_slow(c));
  EXPECT_TRUE(is_recorded({a, b, c}));
}

}  // namespace
}  // namespace reckon::simulation
