// Nodes that reach only a minority of the monitors, and become a pg's primary one after another.

#include "map/map_editor.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// Two monitors forward the heartbeats of the isolated nodes, and reach no other node.
class IsolatedSuccessors : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 14;

  IsolatedSuccessors()
      : cluster(GTEST_FLAG_GET(random_seed), {.monitor_count = 5,
                                              .node_count = kNodeCount,
                                              .rack_count = kNodeCount,
                                              .pool = {.name = "default", .pg_count = 1}}) {}

  // Isolates all members but the last, and the first three substitutes. The leader fails meanwhile.
  // Returns the time in ms until a put succeeds.
  int64_t measure_stall(bool are_isolated_nodes_connected) {
    EXPECT_TRUE(put_value());
    const ptrdiff_t replica_count = cluster.get_options().pool.replica_count;
    std::vector<NodeId> ranking = rank_nodes();
    std::rotate(ranking.begin() + replica_count - 1, ranking.begin() + replica_count,
                ranking.end());
    std::vector<SimulatedMonitor*> monitors;
    for (SimulatedMonitor& monitor : cluster.get_monitors()) monitors.push_back(&monitor);
    std::iter_swap(std::ranges::find(monitors, cluster.find_leader()), monitors.end() - 1);

    std::array<SimulatedNetwork::Machines, 2> nodes;
    std::array<SimulatedNetwork::Machines, 2> monitor_sides;
    for (ptrdiff_t rank = 0; rank < std::ssize(ranking); ++rank) {
      nodes.at(rank < replica_count + 2).push_back(&cluster.get_node(ranking[rank]).get_machine());
    }
    for (size_t index = 0; index < monitors.size(); ++index) {
      monitor_sides.at(index >= 3).push_back(&monitors[index]->get_machine());
    }
    SimulatedNetwork& network = cluster.get_network();
    network.partition_machines(nodes[0], nodes[1]);
    for (const SimulatedMachine* const node : nodes[1]) {
      for (const SimulatedMachine* const peer : nodes[1]) {
        if (node != peer && !are_isolated_nodes_connected) network.block_link(*node, *peer);
      }
    }
    network.partition_machines(nodes[0], monitor_sides[1]);
    network.partition_machines(nodes[1], monitor_sides[0]);
    monitors.back()->crash(CrashMode::PowerLoss);

    const Duration start_time = cluster.get_time();
    EXPECT_TRUE(put_value());
    return (cluster.get_time() - start_time) / 1ms;
  }

 private:
  bool put_value() {
    const Future<Result<Version>> version;
    client.get_core().put("default", "key", {}, {.timeout = 30s}, version.get_callback());
    return cluster.wait_for(version).has_value();
  }

  std::vector<NodeId> rank_nodes() {
    std::vector<NodeId> ranking;
    for (MapPointer map = cluster.get_latest_map(); ranking.size() < kNodeCount;) {
      ranking.push_back(compute_replica_set(*map, cluster.locate_key("key")).front());
      MapEditor editor(map);
      EXPECT_TRUE(editor.remove_node(ranking.back()));
      map = editor.build_map();
    }
    return ranking;
  }

  CheckedCluster cluster;
  SimulatedClient& client = cluster.add_client();
};

// The primary's search for a relay makes the others probe their links too.
TEST_F(IsolatedSuccessors, AreReplacedWithinTheBoundIfTheyReachEachOther) {
  EXPECT_LT(measure_stall(/*are_isolated_nodes_connected=*/true), 5000);
}

// The report of the first one makes every node test its links.
TEST_F(IsolatedSuccessors, AreReplacedWithinTheBoundIfTheyReachNoNode) {
  EXPECT_LT(measure_stall(/*are_isolated_nodes_connected=*/false), 5000);
}

}  // namespace
}  // namespace reckon::simulation
