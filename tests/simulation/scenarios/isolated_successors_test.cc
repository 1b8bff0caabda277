// Nodes that are up but cut off from their peers, and become members of a pg one after another.

#include "map/map_editor.h"
#include "simulation/scenarios/scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

// Returns the time in ms until a put succeeds.
int64_t measure_put(CheckedCluster& cluster, SimulatedClient& client) {
  const Duration start_time = cluster.get_time();
  const Future<Result<Version>> version;
  client.get_core().put("default", "key", {}, {.timeout = 30s}, version.get_callback());
  EXPECT_TRUE(cluster.wait_for(version));
  return (cluster.get_time() - start_time) / 1ms;
}

// Returns all nodes, in the order in which they would become the primary of the only pg.
std::vector<NodeId> rank_nodes(CheckedCluster& cluster) {
  std::vector<NodeId> ranking;
  for (MapPointer map = cluster.get_latest_map(); !map->get_nodes().empty();) {
    ranking.push_back(compute_replica_set(*map, cluster.locate_key("key")).front());
    MapEditor editor(map);
    EXPECT_TRUE(editor.remove_node(ranking.back()));
    map = editor.build_map();
  }
  return ranking;
}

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
    measure_put(cluster, client);
    const ptrdiff_t replica_count = cluster.get_options().pool.replica_count;
    std::vector<NodeId> ranking = rank_nodes(cluster);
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
    return measure_put(cluster, client);
  }

 private:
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

// Pauses the primary and the first substitute, and blocks the ports of the second member and the
// third substitute. With `has_election`, the leader also stops hearing the other monitors. Returns
// the time in ms until a put succeeds.
int64_t measure_stall_of_coinciding_faults(uint64_t seed, bool has_election) {
  CheckedCluster cluster(seed,
                         {.node_count = 10,
                          .rack_count = 10,
                          .pool = {.name = "default", .pg_count = 1},
                          .network = {.tcp = SimulatedTcpOptions()}},
                         /*durability_check_fraction=*/0);
  SimulatedClient& client = cluster.add_client();
  measure_put(cluster, client);
  cluster.run_for(2s);
  const std::vector<NodeId> ranking = rank_nodes(cluster);
  SimulatedNetwork& network = cluster.get_network();
  for (const size_t rank : {0, 3}) cluster.get_node(ranking[rank]).get_process().pause();
  for (const size_t rank : {0, 1}) {
    network.block_link(client.get_machine(), cluster.get_node(ranking[rank]).get_machine());
  }
  for (const size_t rank : {1, 5}) {
    const SimulatedNode& node = cluster.get_node(ranking[rank]);
    for (const SimulatedServer* const server : cluster.get_servers()) {
      if (server != &node) network.block_port(server->get_machine(), node.get_machine());
    }
  }
  const SimulatedMonitor& leader = *cluster.find_leader();
  for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
    if (has_election && &monitor != &leader) {
      network.block_link(monitor.get_machine(), leader.get_machine());
    }
  }
  return measure_put(cluster, client);
}

int64_t measure_longest_stall_of_coinciding_faults(bool has_election) {
  std::array<int64_t, 16> stalls_ms{};
  for (uint64_t seed = 0; seed < stalls_ms.size(); ++seed) {
    stalls_ms.at(seed) = measure_stall_of_coinciding_faults(seed, has_election);
  }
  fmt::print("stalls in ms: {}\n", fmt::join(stalls_ms, " "));
  return std::ranges::max(stalls_ms);
}

TEST(CoincidingFaults, MeetP9WithoutAnElection) {
  EXPECT_LT(measure_longest_stall_of_coinciding_faults(/*has_election=*/false), 5000);
}

TEST(CoincidingFaults, MeetP9WithAnElection) {
  const int64_t stall_ms = measure_longest_stall_of_coinciding_faults(/*has_election=*/true);
  EXPECT_LT(stall_ms, 7000);
  expect_known_bug("SVC-36", [&] { EXPECT_LT(stall_ms, 5000); });
}

}  // namespace
}  // namespace reckon::simulation
