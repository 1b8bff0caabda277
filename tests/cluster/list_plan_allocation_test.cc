// A failed allocation in the plan of a listing unwinds through its local variables.

#include <gtest/gtest.h>

#include "client/list_plan.h"
#include "client/routing_map.h"
#include "failing_allocator.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

TEST(ListPlanAllocation, EachFailureThrowsAndCorruptsNoMemory) {
  const MapPointer map = make_synthetic_map({.node_count = 40, .pg_count = 64}).value();
  const PoolInfo& pool = *map->find_pool("default");
  const RoutingMap routing_map(map, nullptr);
  // This also fills the caches of `routing_map`, which are not exception-safe.
  const ListPlan expected_plan = plan_listing(routing_map, pool, "", /*seed=*/1);
  std::optional<ListPlan> plan;
  int64_t failure_count = 0;
  while (!plan) {
    start_allocation_failures(failure_count + 1, /*min_size=*/0, /*is_lasting=*/true);
    try {
      plan = plan_listing(routing_map, pool, "", /*seed=*/1);
    } catch (const std::bad_alloc&) {
      ++failure_count;
    }
    stop_allocation_failures();
  }
  EXPECT_GE(failure_count, std::ssize(map->get_nodes()));
  EXPECT_EQ(plan->pgs_by_node, expected_plan.pgs_by_node);
}

}  // namespace
}  // namespace reckon
