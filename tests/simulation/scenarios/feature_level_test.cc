// A cluster below kMinFeatureLevel starts on this release.

#include "simulation/scenarios/scenario.h"
#include "store/store_files.h"

namespace reckon::simulation {
namespace {

class ClusterAtLevel2 : public Scenario {
 protected:
  ClusterAtLevel2() : Scenario([](ClusterOptions& options) { options.feature_level = 2; }) {}
};

// The level is not kMaxFeatureLevel, so the preceding release can still replace this one.
TEST_F(ClusterAtLevel2, ServesAtTheMinimumLevelThatEveryNodeHasRecorded) {
  put_value(a, "key", "value");
  EXPECT_EQ(read_value(b, "key"), "value");
  EXPECT_EQ(cluster.get_latest_map()->get_feature_level(), kMinFeatureLevel);
  for (SimulatedNode& node : cluster.get_nodes()) {
    EXPECT_EQ(read_feature_level(node.get_process().get_file_system()).value(), kMinFeatureLevel);
  }
}

}  // namespace
}  // namespace reckon::simulation
