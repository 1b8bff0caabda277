#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class SmallSegments : public Scenario {
 protected:
  SmallSegments()
      : Scenario([](ClusterOptions& options) { options.store.min_segment_bytes = 8 * kKiB; }) {}
};

TEST_F(SmallSegments, BurstOfOverwritesWaitsInMemoryInsteadOfOnDisk) {
  constexpr size_t kObjectCount = 300;
  const std::string value(4 * kKiB, 'x');
  for (size_t count = 0; count < kObjectCount * 3 / 2; ++count) {
    put_value(a, std::to_string(count < kObjectCount ? count : count * 7 % kObjectCount), value);
  }

  std::vector<MutateFuture> puts(kObjectCount);
  for (size_t index = 0; index < kObjectCount; ++index) {
    puts[index] = start_mutation(a, make_put(std::to_string(index), value));
  }
  uint64_t max_used_bytes = 0;
  wait_until([&] {
    max_used_bytes = std::max(max_used_bytes, a.get_store()->get_usage().used_bytes);
    return std::ranges::all_of(puts, &MutateFuture::is_ready);
  });
  EXPECT_LE(max_used_bytes, kObjectCount * value.size() * 3 / 2);
  for (const MutateFuture& put : puts) EXPECT_EQ(wait_for_outcome(put), "applied");
}

class FullPrimary : public Scenario {
 protected:
  void SetUp() override {
    put_value(a, "key", "value");
    a.crash();
    a.get_store_options().capacity_bytes = 1;
    a.start();
    wait_for_activation({a, b, c});
    ASSERT_EQ(run_mutation(a, make_put("key", "value")), "no_space");
  }

  void TearDown() override {
    a.crash();
    a.get_store_options().capacity_bytes = 0;
    Scenario::TearDown();
  }
};

TEST_F(FullPrimary, ReportsNoFullDiskOnceItIsReplaced) {
  isolate_from_servers(a);
  wait_for_activation({b, c, d});
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "unavailable");
}

TEST_F(FullPrimary, ReportsItsFullDiskWithoutMonitors) {
  for (SimulatedMonitor& monitor : cluster.get_monitors()) monitor.crash();
  cluster.run_for(2s);
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "no_space");
}

class FullFollower : public Scenario {
 protected:
  FullFollower()
      : Scenario([](ClusterOptions& options) {
          options.store.min_segment_bytes = 8 * kKiB;
          options.monitor.failure_detector.single_report_delay = 1min;
        }) {}

  void SetUp() override {
    c.crash();
    c.get_disk().get_options().capacity_bytes = 4 * kMiB;
    c.start();
    wait_for_activation({a, b, c});
    const std::string value(16 * kKiB, 'x');
    for (int index = 0; run_mutation(a, make_put(std::to_string(index), value)) != "no_space";) {
      ASSERT_LT(++index, 300);
    }
  }
};

TEST_F(FullFollower, GetsNoPutWhileItsRepliesAreLate) {
  FrameHold& replies = holds.hold_replies<AppendRequest>({.source = &c});
  cluster.run_for(3s);
  EXPECT_EQ(run_mutation(a, make_put("key", "value")), "no_space");

  replies.stop_holding();
  c.get_disk().get_options() = {};
  cluster.run_for(5s);
  put_value(a, "key", "value");
}

// Another program takes every block that is or becomes free.
class NoFreeBlock : public Scenario {
 protected:
  NoFreeBlock()
      : Scenario([](ClusterOptions& options) { options.store.min_segment_bytes = 32 * kKiB; }) {}

  void SetUp() override {
    change_nodes(NodeAction::Drain, {d, e, f});
    put_value(a, "key", "value");
  }

  // Deletes an absent key until the log of a node has used up its preallocated blocks.
  void fill_disks(const Nodes& nodes) {
    for (SimulatedNode& node : nodes) node.get_disk().get_options().capacity_bytes = 0;
    for (int count = 0; count < 100; ++count) {
      const MutateFuture reply = start_mutation(a, make_delete("absent"));
      cluster.run_for(100ms);
      if (!reply.is_ready()) return;
    }
    FAIL() << "the logs still have room";
  }

  void expect_reads_until_space_is_free() {
    wait_for_activation({a, b, c});
    for (int count = 0; count < 3; ++count) {
      cluster.run_for(5s);
      for (SimulatedNode& node : Nodes{a, b, c}) EXPECT_EQ(read_value(node, "key"), "value");
      EXPECT_EQ(run_mutation(a, make_delete("key")), "unavailable");
    }
    const auto status = cluster.wait_for(cluster.call_admin(GetStatusRequest{}));
    EXPECT_EQ(status.value().pgs.counts.at(PgState::ReadOnly), 1);

    for (SimulatedNode& node : Nodes{a, b, c}) {
      node.get_disk().get_options() = cluster.get_options().disk;
      cluster.run_for(5s);
    }
    put_value(a, "key", "new");
  }
};

TEST_F(NoFreeBlock, PgServesReadsAfterARestartOfAllMembers) {
  fill_disks({a, b, c});
  crash_nodes({a, b, c});
  start_nodes({a, b, c});
  expect_reads_until_space_is_free();
}

TEST_F(NoFreeBlock, PgServesReadsAfterARestartOfThePrimary) {
  fill_disks({c});
  a.crash();
  a.start();
  expect_reads_until_space_is_free();
}

}  // namespace
}  // namespace reckon::simulation
