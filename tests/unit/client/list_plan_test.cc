#include "client/list_plan.h"

#include <gtest/gtest.h>

#include "client/routing_map.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

// Returns the plan after checking that it has each pg once, on the first node of its read order.
ListPlan make_checked_plan(const MapPointer& map, std::string_view zone, uint64_t seed) {
  const RoutingMap routing_map(map, nullptr);
  const PoolInfo& pool = *map->find_pool("default");
  ListPlan plan = plan_listing(routing_map, pool, zone, seed);
  std::vector<uint32_t> pg_indexes = plan.unassigned_pg_indexes;
  for (const auto& [node, node_indexes] : plan.pgs_by_node) {
    for (const uint32_t index : node_indexes) {
      EXPECT_EQ(routing_map.get_read_order({pool.id, index}, plan.selectors[index]).front(), node);
      pg_indexes.push_back(index);
    }
  }
  std::ranges::sort(pg_indexes);
  EXPECT_TRUE(std::ranges::equal(pg_indexes, list_pg_ids(pool), {}, {}, &PgId::index));
  return plan;
}

TEST(ListPlanTest, OmitsMoreThanTwoRacks) {
  const MapPointer map = make_synthetic_map({.node_count = 300, .pg_count = 4096}).value();
  const ListPlan plan = make_checked_plan(map, "", 1);
  EXPECT_LT(plan.pgs_by_node.size(), 225);
  EXPECT_NE(plan.pgs_by_node, make_checked_plan(map, "", 2).pgs_by_node);
}

TEST(ListPlanTest, AsksOnlyThePreferredZone) {
  const MapPointer map =
      make_synthetic_map({.node_count = 300, .pg_count = 4096, .zone_count = 3}).value();
  EXPECT_EQ(make_checked_plan(map, "", 1).pgs_by_node.size(), 100);
  for (const NodeId member : {NodeId{0}, NodeId{1}, NodeId{2}}) {
    const std::string& zone = map->find_node(member)->zone;
    for (const auto& [node, pg_indexes] : make_checked_plan(map, zone, 1).pgs_by_node) {
      EXPECT_EQ(map->find_node(node)->zone, zone);
    }
  }
}

TEST(ListPlanTest, AssignsNoPgToANodeThatIsDown) {
  MapPointer map = make_synthetic_map({.node_count = 20, .rack_count = 5, .pg_count = 256}).value();
  for (const NodeId member : {NodeId{0}, NodeId{1}, NodeId{2}}) {
    map = apply_delta(map, make_flap_delta(map, map->find_node(member)->rack)).value();
  }
  const ListPlan plan = make_checked_plan(map, "", 1);
  EXPECT_FALSE(plan.unassigned_pg_indexes.empty());
  for (const auto& [node, pg_indexes] : plan.pgs_by_node) {
    EXPECT_TRUE(map->get_liveness(node).is_up);
  }
}

}  // namespace
}  // namespace reckon
