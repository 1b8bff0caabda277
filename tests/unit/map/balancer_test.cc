#include "map/balancer.h"

#include "unit/map/map_generators.h"

namespace reckon {
namespace {

void expect_balanced_within_3_percent(const MapPointer& map) {
  const BalancePlan plan = plan_balance(map);
  EXPECT_GT(plan.max_load_before, 1.15);
  EXPECT_LE(plan.max_load_after, 1.03);
  EXPECT_EQ(compute_max_load(*apply_corrections(map, plan.corrections)), plan.max_load_after);
}

TEST(Balancer, BalancesEqualWeights) {
  expect_balanced_within_3_percent(make_synthetic_map({}).value());
}

TEST(Balancer, BalancesMixedWeightsInUnevenRacks) {
  const MapPointer map = make_synthetic_map({.max_weight = 4}).value();
  MapEditor editor(map);
  // Racks of 3, 9, 15, ... 81 nodes, and one of 12.
  for (NodeInfo node : map->get_nodes()) {
    node.rack = fmt::format("rack{}", static_cast<int>(std::sqrt(node.id.value / 3.0)));
    ASSERT_TRUE(editor.set_node(node));
  }
  expect_balanced_within_3_percent(editor.build_map());
}

TEST(Balancer, BalancesEqualZones) {
  expect_balanced_within_3_percent(make_synthetic_map({.zone_count = 3}).value());
}

TEST(Balancer, BalancesWithinUnequalZones) {
  // The zones have 2, 1 and 1 racks, and each holds a third of the replicas.
  const MapPointer map = make_synthetic_map({.rack_count = 4, .zone_count = 3}).value();
  const BalancePlan plan = plan_balance(map);
  EXPECT_GT(plan.max_load_before, 1.1 * 4 / 3);
  EXPECT_LE(plan.max_load_after, 1.03 * 4 / 3);
  for (const auto& [id, correction] : plan.corrections) {
    EXPECT_NEAR(correction, kUnitWeight, kUnitWeight / 2.0) << id.value;
  }
}

TEST(Balancer, ChangesNothingThatItCannotImprove) {
  EXPECT_TRUE(plan_balance(make_empty_map({})).corrections.empty());
  // Each of three nodes is in every pg, whatever its weight.
  EXPECT_TRUE(
      plan_balance(make_synthetic_map({.node_count = 3, .pg_count = 64, .max_weight = 4}).value())
          .corrections.empty());
}

TEST(Balancer, IgnoresPoolsThatAutoscalingHasLeftSmall) {
  const MapPointer map = make_synthetic_map({.node_count = 60, .pg_count = 2048}).value();
  MapEditor editor(map);
  for (int index = 0; index < 500; ++index) {
    ASSERT_TRUE(editor.create_pool(
        {.name = fmt::format("bucket{}", index), .pg_count = 4, .is_autoscaled = true}));
  }
  EXPECT_EQ(plan_balance(editor.build_map()).corrections, plan_balance(map).corrections);
}

}  // namespace
}  // namespace reckon
