// When a substitute copies the history, while a member of the target set stays down and in.

#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class SubstituteCopy : public Scenario {
 protected:
  void SetUp() override {
    put_value(a, "old", "value");
    c.crash();
    wait_for_activation({a, b, d});
    put_value(a, "new", "value");
  }
};

TEST_F(SubstituteCopy, IsOmittedWhileAbsentNodesHaveTheOtherCopies) {
  d.crash();
  wait_for_activation({a, b, e});
  cluster.run_for(10s);
  EXPECT_EQ(count_events("pg_page_copied"), 0);
}

TEST_F(SubstituteCopy, ReplacesTheCopiesOfALostSubstitute) {
  d.crash();
  wait_for_activation({a, b, e});
  change_nodes(NodeAction::DeclareLost, {d});
  wait_until([&] { return get_stored_version(e, "new") > 0; });
}

TEST_F(SubstituteCopy, RefillsASubstituteWithAnEmptyDisk) {
  d.crash();
  wipe_nodes({d});
  d.start();
  wait_for_activation({a, b, d});
  wait_until([&] { return get_stored_version(d, "new") > 0; });
}

TEST_F(SubstituteCopy, LetsADrainEnd) {
  change_nodes(NodeAction::Drain, {b});
  wait_until([&] { return get_record().find_holder(b.get_store()->get_store_id()) == nullptr; });
  for (const SimulatedNode& node : Nodes{a, d, e}) EXPECT_GT(get_stored_version(node, "old"), 0);
}

}  // namespace
}  // namespace reckon::simulation
