// The load that the failure of a zone puts on the monitors.

#include <gtest/gtest.h>

#include "protocol/link_messages.h"
#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

TEST(ZoneUnderLoad, FailureCausesFewRelaySearchesAndRecordReadsAtTheMonitors) {
  constexpr uint32_t kPgCount = 4096;
  size_t forward_count = 0;
  size_t read_count = 0;
  SimulatedCluster cluster(
      /*seed=*/1,
      {.node_count = 120,
       .rack_count = 15,
       .zone_count = 3,
       .pool = {.name = "default", .pg_count = kPgCount, .failure_domain = FailureDomain::Zone},
       .store = kLoadStoreOptions});
  cluster.start();
  ASSERT_TRUE(measure_convergence_time(cluster, 1min));
  OpenLoopLoad load(cluster, /*client_count=*/40, /*write_fraction=*/1);
  load.run_at_rate(1000, 1s);

  SimulatedMonitor& leader = *cluster.find_leader();
  const SimulatedMonitor& follower =
      cluster.get_monitors()[(leader.get_options().id.value + 1) % 3];
  SimulatedNetwork& network = cluster.get_network();
  network.add_delivery_observer([&](const SentFrame& sent) {
    if (sent.frame.kind != FrameKind::Request || cluster.find_node(sent.source) == nullptr) return;
    forward_count +=
        sent.frame.type == ForwardRequest::kType && sent.destination == &follower.get_machine();
    read_count += sent.frame.type == ReadPgRecordRequest::kType;
  });
  network.isolate_machine(leader.get_machine());
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_options().zone == leader.get_options().zone) {
      network.isolate_machine(node.get_machine());
    }
  }
  load.run_at_rate(12'000, 1s);
  load.run_at_rate(1000, 500ms);
  // 80 nodes have about 25 broken links each.
  EXPECT_LT(forward_count, 1000);
  load.finish_operations();
  const LoadSummary summary = load.summarize_interval(1s, 3s);
  EXPECT_EQ(summary.failure_count, 0);
  EXPECT_LT(summary.longest_success, 3s);
  EXPECT_LT(read_count, kPgCount / 4);
}

}  // namespace
}  // namespace reckon::simulation
