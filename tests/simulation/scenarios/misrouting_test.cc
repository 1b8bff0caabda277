// An address reaches another server than the one that the map names.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class Misrouting : public Scenario {
 protected:
  void forward_address(const SimulatedServer& server, const SimulatedServer& target) {
    cluster.get_network().forward_address(server.get_machine().get_address(),
                                          target.get_machine().get_address());
    server.get_process().get_transport().reset_connections();
  }
};

TEST_F(Misrouting, OneFollowerDoesNotAcknowledgeForTwo) {
  put_value(a, "key", "first");
  forward_address(c, b);
  cluster.run_for(10ms);

  const bool is_acknowledged = run_mutation(a, make_put("other", "value")) == "applied";
  const auto copy_count = std::ranges::count_if(
      cluster.get_nodes(),
      [&](const SimulatedNode& node) { return get_replica(node).get_end() >= 2; });
  EXPECT_GE(copy_count, is_acknowledged ? 3 : 2);
  forward_address(c, c);
}

TEST_F(Misrouting, ClientRequestIsNotAnsweredByAnotherNode) {
  put_value(a, "key", "value");
  forward_address(c, b);
  EXPECT_EQ(read_value(c, "key"), "connect_failed");
  forward_address(c, c);
}

}  // namespace
}  // namespace reckon::simulation
