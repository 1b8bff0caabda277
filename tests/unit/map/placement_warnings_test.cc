#include "map/placement_warnings.h"

#include <gmock/gmock.h>

#include "unit/map/map_generators.h"

namespace reckon {
namespace {

std::string describe_cluster(uint32_t node_count, uint32_t pg_count, uint64_t quota_bytes = 0) {
  MapEditor editor(make_synthetic_map({.node_count = node_count, .pg_count = pg_count}).value());
  PoolInfo pool = editor.get_pool(kDefaultPool).value();
  pool.quota_bytes = quota_bytes;
  EXPECT_TRUE(editor.update_pool(pool));
  return describe_undersized_pools(*editor.build_map()).value_or("");
}

TEST(PlacementWarnings, NameAPoolThatTheClusterHasOutgrown) {
  EXPECT_THAT(describe_cluster(600, 1024),
              testing::StartsWith("pool \"default\" has too few pgs for 600 nodes"));
  EXPECT_NE(describe_cluster(12, 2), "");
  EXPECT_EQ(describe_cluster(600, 2048), "");
  EXPECT_EQ(describe_cluster(6, 1), "");
  EXPECT_EQ(describe_cluster(600, 16, /*quota_bytes=*/1 << 30), "");
}

}  // namespace
}  // namespace reckon
