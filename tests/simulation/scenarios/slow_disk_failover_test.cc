// P9 on slow disks (seed 7741479, SVC-35). A peering attempt holds its permit of `urgent_window`
// during a durable write on each member, so the failover time grows with the pg count.

#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

// Crashes one of four nodes whose durable writes take 500 ms, and starts one put to each pg.
// Returns the simulated time in ms until all puts have succeeded.
int64_t measure_slow_disk_failover(uint32_t pg_count, const PgOptions& pg_options) {
  CheckedCluster cluster(/*seed=*/1,
                         {.node_count = 4,
                          .rack_count = 4,
                          .pool = {.name = "default", .pg_count = pg_count},
                          .node = {.pg = pg_options},
                          .store = {.index_kind = IndexKind::Memory,
                                    .min_segment_bytes = 16 * kMiB,
                                    .max_segment_bytes = 16 * kMiB}},
                         /*durability_check_fraction=*/0);
  SimulatedClient& client = cluster.add_client();
  std::map<PgId, std::string> keys;
  for (int index = 0; keys.size() < pg_count; ++index) {
    keys.try_emplace(cluster.locate_key(fmt::to_string(index)), fmt::to_string(index));
  }
  const auto measure_puts = [&] {
    const Duration start_time = cluster.get_time();
    const std::vector<Future<Result<Version>>> versions(keys.size());
    auto version = versions.begin();
    for (const auto& [pg, key] : keys) {
      client.get_core().put("default", key, {}, {.timeout = 30s}, (version++)->get_callback());
    }
    for (const auto& future : versions) EXPECT_TRUE(cluster.wait_for(future));
    return (cluster.get_time() - start_time) / 1ms;
  };
  measure_puts();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().get_options().enqueue_sync = [] { return 500ms; };
  }
  cluster.get_node(NodeId{0}).crash();
  return measure_puts();
}

TEST(SlowDiskFailover, MeetsP9With32PgsAndTheDefaultPeeringWindow) {
  EXPECT_LT(measure_slow_disk_failover(/*pg_count=*/32, {}), 5000);
}

// Only the simulator sets this `urgent_window`.
TEST(SlowDiskFailover, PeeringWindowOfOneSerializesTheDurableWrites) {
  const int64_t stall_ms = measure_slow_disk_failover(
      /*pg_count=*/32,
      {.urgent_window = {.target_delay = 1ms, .min_limit = 1, .initial_limit = 1}});
  EXPECT_GT(stall_ms, 5000);
  EXPECT_LT(stall_ms, 10'000);
}

TEST(SlowDiskFailover, MeetsP9With512Pgs) {
  const int64_t stall_ms = measure_slow_disk_failover(/*pg_count=*/512, {});
  expect_known_bug("SVC-35", [&] { EXPECT_LT(stall_ms, 5000); });
}

}  // namespace
}  // namespace reckon::simulation
