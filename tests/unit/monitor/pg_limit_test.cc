#include "monitor/pools/pg_limit.h"

#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "map/placement.h"

namespace reckon {
namespace {

// Each character of a layout is the host of one node. Hosts a and b share a rack, and so on.
TEST(PgLimit, EstimateIsCloseToThePlacementOnUnequalHosts) {
  for (const std::string_view layout :
       {"aabbc", "aabbccd", "aaaaaabbbbbbcd", "aaaacccceg", "abcdefgh"}) {
    for (const FailureDomain failure_domain : {FailureDomain::Rack, FailureDomain::Host}) {
      MapEditor editor(ClusterId{1});
      for (uint32_t id = 0; id < layout.size(); ++id) {
        const std::string rack = std::to_string((layout[id] - 'a') / 2);
        ASSERT_TRUE(editor.set_node({{id}, "node:1", rack, {layout[id]}, kUnitWeight, {id + 1}}));
        ASSERT_TRUE(editor.set_liveness({id}, {.boot_id = {1}, .is_up = true, .is_in = true}));
      }
      const PoolId pool =
          editor.create_pool({.name = "pool", .pg_count = 8192, .failure_domain = failure_domain})
              .value();
      const MapPointer map = editor.build_map();
      std::vector<double> pg_counts(layout.size());
      for (PgId pg{pool, 0}; pg.index < 8192; ++pg.index) {
        for (const NodeId id : compute_replica_set(*map, pg)) ++pg_counts[id.value];
      }
      EXPECT_NEAR(estimate_pgs_per_node(*map, map->get_pools()) / std::ranges::max(pg_counts), 1,
                  0.15)
          << layout;
    }
  }
}

}  // namespace
}  // namespace reckon
