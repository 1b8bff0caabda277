// When a substitute copies the history, while a member of the target set stays down and in.

#include "simulation/scenarios/scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

class SubstituteCopy : public Scenario {
 protected:
  SubstituteCopy()
      : Scenario([](ClusterOptions& options) { options.node.pg.idle_copy_page_bytes = 8 * kKiB; }) {
  }

  void SetUp() override {
    put_value(a, "old", "value");
    c.crash();
    wait_for_activation({a, b, d});
    put_value(a, "new", "value");
  }

  void drain_onto_small_substitute() {
    for (int index = 0; index < 200; ++index) {
      put_value(a, std::to_string(index), std::string(16 * kKiB, 'x'));
    }
    e.crash();
    e.get_disk().get_options().capacity_bytes = 2 * kMiB;
    e.start();
    cluster.run_for(5s);
    change_nodes(NodeAction::Drain, {b});
    cluster.run_for(30s);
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

TEST_F(SubstituteCopy, ForADrainDoesNotFillTheSubstitute) {
  drain_onto_small_substitute();
  put_value(a, "key", "value");
  // Only `a` and `d` have the other copies.
  const StoreId drained_store = b.get_store()->get_store_id();
  EXPECT_NE(get_record().find_holder(drained_store), nullptr);
  const ClusterStatus status = cluster.wait_for(cluster.call_admin(GetStatusRequest{})).value();
  const std::string warnings = fmt::format("{}", fmt::join(status.warnings, "\n"));
  EXPECT_NE(warnings.find(fmt::format("waits for space on node {}", e.get_id())), std::string::npos)
      << warnings;
  change_nodes(NodeAction::Drain, {e});
  wait_until([&] { return get_record().find_holder(drained_store) == nullptr; });
}

// `f` has room for the third copy.
TEST_F(SubstituteCopy, ForADrainGoesToANodeWithRoom) {
  drain_onto_small_substitute();
  ASSERT_GT(get_stored_version(d, "old"), 0);
  expect_known_bug("REC-5", [&] { EXPECT_GT(get_stored_version(f, "old"), 0); });
  expect_known_bug("REC-5", [&] {
    EXPECT_EQ(get_record().find_holder(b.get_store()->get_store_id()), nullptr);
  });
}

}  // namespace
}  // namespace reckon::simulation
