// Seed 6324. A restarted node places every pg before it applies the epoch that marks it up, and the
// pgs whose primary it becomes wait for that.

#include <gtest/gtest.h>

#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

// Returns the latency in ms of a put that starts when the substitute primary has stepped down.
int64_t measure_return_stall(uint32_t pg_count, const PgOptions& pg_options) {
  // The other nodes place only their own pgs, so they apply the epoch first.
  CheckedCluster cluster(/*seed=*/1,
                         {.node_count = 24,
                          .rack_count = 4,
                          .pool = {.name = "default", .pg_count = pg_count},
                          .node = {.pg = pg_options}},
                         /*durability_check_fraction=*/0);
  SimulatedClient& client = cluster.add_client();
  const auto put_value = [&] {
    const Future<Result<Version>> version;
    client.get_core().put("default", "key", {}, {.timeout = 30s}, version.get_callback());
    EXPECT_TRUE(cluster.wait_for(version));
  };
  const ReplicaSet members = cluster.get_replica_set(cluster.locate_key("key"));
  SimulatedNode& primary = cluster.get_node(members.at(0));
  const auto is_primary_up = [&] {
    return cluster.get_node(members.at(1)).get_map()->get_liveness(members.at(0)).is_up;
  };
  put_value();
  // Flap damping holds the node down after its second restart, so it registers in one epoch and is
  // marked up in a later one.
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(cluster.run_until(is_primary_up));
    primary.crash();
    EXPECT_TRUE(cluster.run_until([&] { return !is_primary_up(); }));
    put_value();
    primary.start();
  }
  EXPECT_TRUE(cluster.run_until(is_primary_up));
  const Duration start_time = cluster.get_time();
  put_value();
  return (cluster.get_time() - start_time) / 1ms;
}

TEST(RestartedPrimary, ServesPromptlyWithTheDefaultMapSlices) {
  EXPECT_LT(measure_return_stall(/*pg_count=*/512, {}), 250);
}

TEST(RestartedPrimary, WaitsOneMapSliceIntervalForEachSlice) {
  const int64_t stall_ms =
      measure_return_stall(/*pg_count=*/64, {.map_slice_size = 1, .map_slice_interval = 20ms});
  EXPECT_GT(stall_ms, 800);
  EXPECT_LT(stall_ms, 2000);
}

}  // namespace
}  // namespace reckon::simulation
