// A node whose copies do not fit beside its quarantine.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class QuarantineDrain : public Scenario {
 protected:
  void SetUp() override { put_value(a, "key", "value"); }

  void TearDown() override {
    c.crash();
    c.get_options().has_quarantine = false;
    c.get_store_options().capacity_bytes = 0;
    Scenario::TearDown();
  }

  void check_full_node_stays_in(bool has_quarantine) {
    c.crash();
    if (has_quarantine) c.wipe_disk();
    c.get_options().has_quarantine = has_quarantine;
    c.get_store_options().capacity_bytes = 1;
    c.start();
    cluster.run_for(5s);
    ASSERT_TRUE(c.get_store()->get_usage().is_full);
    EXPECT_TRUE(cluster.get_latest_map()->get_liveness(c.get_id()).is_in);
  }
};

TEST_F(QuarantineDrain, FullNodeWithoutAQuarantineStaysIn) {
  check_full_node_stays_in(/*has_quarantine=*/false);
}

TEST_F(QuarantineDrain, FullNodeWithAQuarantineStaysIn) {
  check_full_node_stays_in(/*has_quarantine=*/true);
}

}  // namespace
}  // namespace reckon::simulation
