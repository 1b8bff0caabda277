// Idle pgs peer in the background, and no request waits for that.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class DelayedPeering : public Scenario {
 protected:
  DelayedPeering()
      : Scenario([](ClusterOptions& options) {
          options.node.pg.idle_peering_interval = options.node.pg.max_idle_peering_delay = 2min;
        }) {
    put_value(a, "key", "old");
    wait_until([&] { return get_replica(b).pending.empty() && get_replica(c).pending.empty(); });
  }

  void crash_and_wait_for_delay(SimulatedNode& node) {
    node.crash();
    wait_until([&] { return count_events("pg_peering_delayed") > 0; });
    cluster.run_for(cluster.get_options().monitor.lease_duration);
  }
};

TEST_F(DelayedPeering, ReadsNeedNoPeeringAndAWriteEndsTheDelay) {
  crash_and_wait_for_delay(a);
  EXPECT_EQ(read_value(b, "key"), "old");
  EXPECT_EQ(read_value(c, "key"), "old");
  EXPECT_FALSE(is_recorded({b, c, d}));
  put_value(b, "key", "new");
  EXPECT_TRUE(is_recorded({b, c, d}));
}

TEST_F(DelayedPeering, ReadThatWaitsAtAnotherMemberEndsTheDelay) {
  holds.hold_messages<CommitNotice>();
  put_value(a, "key", "new");
  crash_and_wait_for_delay(a);
  ASSERT_FALSE(is_recorded({b, c, d}));
  EXPECT_EQ(read_value(c, "key"), "new");
}

TEST_F(DelayedPeering, ReadThatAJoiningPrimaryRefusesEndsTheDelay) {
  crash_and_wait_for_delay(a);
  a.start();
  wait_until([&] { return count_events("pg_peering_delayed") > 1; });
  EXPECT_EQ(read_value(a, "key"), "unavailable");
  EXPECT_TRUE(cluster.run_until([&] { return is_recorded({a, b, c}); }, 100ms));
}

TEST_F(DelayedPeering, SecondFailureEndsTheDelay) {
  crash_and_wait_for_delay(a);
  c.crash();
  EXPECT_TRUE(cluster.run_until([&] { return is_recorded({b, d, e}); }, 1s));
}

// 64 pgs on 8 nodes. The change of one node fits into the limit of eager peering, and that of three
// does not. The other pgs peer after about 1 s each.
class EagerPeering : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 8, .rack_count = 8, .is_damping_enabled = false};
    options.pool.pg_count = 64;
    options.node.pg.idle_peering_interval = 40ms;
    return options;
  }

  void write_all_pgs() {
    std::set<PgId> pgs;
    for (int index = 0; pgs.size() < 64; ++index) {
      const std::string key = std::to_string(index);
      if (!pgs.insert(cluster.locate_key(key)).second) continue;
      Future<Result<Version>> version;
      client.get_core().put("default", key, Bytes::copy_from("value"), {}, version.get_callback());
      ASSERT_TRUE(cluster.wait_for(version));
    }
  }

  // Returns the number of pgs that have not peered 100 ms after the change.
  size_t change_nodes(NodeAction action, std::set<NodeId> node_ids) {
    EXPECT_TRUE(
        cluster.wait_for(cluster.call_admin(ChangeNodesRequest{action, std::move(node_ids)})));
    cluster.run_for(100ms);
    const MapPointer map = cluster.get_latest_map();
    return std::ranges::count_if(list_all_pgs(*map), [&](PgId pg) {
      return cluster.find_pg_record(pg)->writable.members !=
             get_members(*map, compute_replica_set(*map, pg));
    });
  }

  void SetUp() override {
    cluster.start();
    cluster.run_for(15s);
  }

  SimulatedCluster cluster{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)), make_options()};
  SimulatedClient& client = cluster.add_client();
};

TEST_F(EagerPeering, PgsWithRecentWritesPeerAtOnceWhenANodeLeavesOrJoins) {
  for (const NodeAction action : {NodeAction::Drain, NodeAction::CancelDrain}) {
    write_all_pgs();
    EXPECT_EQ(change_nodes(action, {NodeId{0}}), 0);
    cluster.run_for(1s);
  }
}

TEST_F(EagerPeering, PgsWithoutRecentWritesArePaced) {
  write_all_pgs();
  cluster.run_for(3s);
  EXPECT_GT(change_nodes(NodeAction::Drain, {NodeId{0}}), 12);
}

TEST_F(EagerPeering, PgsOfALargeChangeArePaced) {
  write_all_pgs();
  EXPECT_GT(change_nodes(NodeAction::Drain, {NodeId{0}, NodeId{1}, NodeId{2}}), 12);
}

enum class FlapFault : uint8_t { Kill, Pause, Link };

class RackFlap : public testing::TestWithParam<FlapFault> {
 protected:
  static constexpr uint32_t kRackCount = 5;
  static constexpr int kKeyCount = 500;

  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 20, .rack_count = kRackCount, .is_damping_enabled = false};
    options.pool.pg_count = 64;
    // Gives the delays of a cluster with 32,768 pgs.
    options.node.pg.idle_peering_interval = 100ms;
    return options;
  }

  void set_fault(bool is_active) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.get_id().value % kRackCount != 0) continue;
      is_active ? inject_fault(node) : remove_fault(node);
    }
  }

  void run_load(Duration duration) {
    for (const Duration end_time = cluster.get_time() + duration; cluster.get_time() < end_time;) {
      const ObjectName name{std::to_string(draw_number(kKeyCount))};
      History& history = cluster.get_history();
      track_operation(history.get_object(client_, name));
      track_operation(draw_number(4) == 0 ? history.remove_object(client_, name)
                                          : history.put_object(client_, name));
      cluster.run_for(20ms);
    }
  }

  uint64_t draw_number(uint64_t limit) { return client_.get_process().generate_random() % limit; }

  CheckedCluster cluster{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)), make_options(), 0.1};
  Duration max_latency{};

 private:
  void inject_fault(SimulatedNode& node) {
    if (GetParam() == FlapFault::Kill) return node.crash();
    if (GetParam() == FlapFault::Pause) return node.get_process().pause();
    cluster.get_network().partition_machines({&node.get_machine()}, {&client_.get_machine()});
    for (const SimulatedServer* const server : cluster.get_servers()) {
      cluster.get_network().partition_machines({&node.get_machine()}, {&server->get_machine()});
    }
  }

  void remove_fault(SimulatedNode& node) {
    if (GetParam() == FlapFault::Kill) return node.start();
    if (GetParam() == FlapFault::Pause) return node.get_process().resume();
    cluster.get_network().heal_partitions();
  }

  template <typename T>
  void track_operation(Future<Result<T>> result) {
    client_.get_tasks().spawn(measure_latency(std::move(result)));
  }

  template <typename T>
  Task<void> measure_latency(Future<Result<T>> future) {
    const Duration start_time = cluster.get_time();
    const Result<T> result = co_await future;
    EXPECT_TRUE(result || result.error().code == ErrorCode::NotFound) << result.error().message;
    max_latency = std::max(max_latency, cluster.get_time() - start_time);
  }

  SimulatedClient& client_ = cluster.add_client();
};

// A lost wake-up, or a wait for a timeout, would exceed the target for the pause of a node.
TEST_P(RackFlap, StallsNoOperationForLongerThanOneFailover) {
  run_load(1s);
  for (int change_index = 0; change_index < 40; ++change_index) {
    set_fault(/*is_active=*/change_index % 2 == 0);
    run_load(20ms + draw_number(2000) * 1ms);
  }
  cluster.check_final_state();
  EXPECT_LT(max_latency / 1ms, 1200);
}

INSTANTIATE_TEST_SUITE_P(EachFault, RackFlap,
                         testing::Values(FlapFault::Kill, FlapFault::Pause, FlapFault::Link));

}  // namespace
}  // namespace reckon::simulation
