// A node whose copies do not fit beside its quarantine.

#include "pg/former_stores.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class QuarantineDrain : public Scenario {
 protected:
  void SetUp() override { put_value(a, "key", "value"); }

  void TearDown() override {
    for (SimulatedNode& node : Nodes{c, d, e, f}) {
      node.crash();
      node.get_options().has_quarantine = false;
      node.get_store_options().capacity_bytes = 0;
    }
    Scenario::TearDown();
  }

  void restart_full(SimulatedNode& node, bool has_quarantine) {
    node.crash();
    if (has_quarantine) node.wipe_disk();
    node.get_options().has_quarantine = has_quarantine;
    node.get_store_options().capacity_bytes = 1;
    node.start();
    cluster.run_for(5s);
  }

  bool is_member_in() { return cluster.get_latest_map()->get_liveness(c.get_id()).is_in; }
};

TEST_F(QuarantineDrain, OtherNodesGetAllCopies) {
  restart_full(c, /*has_quarantine=*/true);
  wait_for_activation({a, b, d});
  wait_until([&] {
    return are_former_stores_redundant(*cluster.get_latest_map(), get_record(), {c.get_id()});
  });
  EXPECT_EQ(get_stored_version(d, "key"), 1);
  EXPECT_FALSE(is_member_in());
  EXPECT_EQ(count_events("monitor_quarantine_drain_changed"), 1);
}

TEST_F(QuarantineDrain, FullNodeWithoutAQuarantineStaysIn) {
  restart_full(c, /*has_quarantine=*/false);
  ASSERT_TRUE(c.get_store()->get_usage().is_full);
  EXPECT_TRUE(is_member_in());
}

TEST_F(QuarantineDrain, NodeStaysInIfItsPeersLackRoom) {
  for (SimulatedNode& node : Nodes{d, e, f}) restart_full(node, /*has_quarantine=*/false);
  restart_full(c, /*has_quarantine=*/true);
  EXPECT_TRUE(is_member_in());
}

TEST_F(QuarantineDrain, NodeIsInWhileWritesNeedItsHost) {
  restart_full(c, /*has_quarantine=*/true);
  wait_for_activation({a, b, d});
  crash_nodes({d, e, f});
  cluster.run_for(3s);
  EXPECT_EQ(run_mutation(a, make_delete("key")), "applied");
  EXPECT_EQ(count_events("monitor_quarantine_drain_changed"), 2);
}

}  // namespace
}  // namespace reckon::simulation
