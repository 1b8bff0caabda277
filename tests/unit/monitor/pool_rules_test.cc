#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "monitor/pools/pg_limit.h"
#include "monitor/pools/pool_fence.h"

namespace reckon {
namespace {

// Node n has store id n + 1 and boot id 1.
MapEditor make_editor(const std::vector<std::string>& node_racks) {
  MapEditor editor(ClusterId{1});
  for (uint32_t id = 0; id < node_racks.size(); ++id) {
    EXPECT_TRUE(editor.set_node(
        {{id}, "node:1", node_racks[id], std::to_string(id), kUnitWeight, {id + 1}}));
    EXPECT_TRUE(editor.set_liveness({id}, {.boot_id = {1}, .is_in = true}));
  }
  return editor;
}

class PoolFence : public testing::Test {
 protected:
  PgFence assess_fence(std::optional<NodeId> informed_node = {}) const {
    return assess_pg_fence(*editor_.build_map(), record_,
                           [&](NodeId id) { return id == informed_node; });
  }

  MapEditor editor_ = make_editor({"a", "b"});
  PgRecord record_{.writable = {.members = {{{0}, {1}, {1}}, {{1}, {2}, {1}}}}};
};

TEST_F(PoolFence, OneInformedMemberSealsThePgAndTheOtherKeepsItsLease) {
  EXPECT_FALSE(assess_fence().is_sealed);
  const PgFence fence = assess_fence(NodeId{0});
  EXPECT_TRUE(fence.is_sealed);
  EXPECT_EQ(fence.unsealed_members, std::vector{record_.writable.members[1]});
}

TEST_F(PoolFence, LaterProcessCountsOnlyOnTheSameStore) {
  ASSERT_TRUE(editor_.set_liveness({0}, {.boot_id = {2}}));
  EXPECT_TRUE(assess_fence().is_sealed);
  NodeInfo node = *editor_.find_node({0});
  node.store_id = {9};
  ASSERT_TRUE(editor_.set_node(node));
  EXPECT_FALSE(assess_fence(NodeId{0}).is_sealed);
}

TEST_F(PoolFence, ReadOnlyActivationNeedsOnlyExpiredLeases) {
  record_.read_only = {.members = {record_.writable.members[0]}};
  EXPECT_TRUE(assess_fence().is_sealed);
  EXPECT_FALSE(assess_fence().unsealed_members.empty());
}

TEST(PgLimit, EstimatesTheBusiestNode) {
  const auto estimate = [](const std::vector<std::string>& node_racks) {
    const std::vector<PoolInfo> pools(2, {.pg_count = 512});
    return estimate_pgs_per_node(*make_editor(node_racks).build_map(), pools);
  };
  EXPECT_EQ(estimate({}), 1024);
  EXPECT_EQ(estimate({"a", "a", "b", "b", "c", "c"}), 512);
  EXPECT_EQ(estimate({"a", "a", "a", "b", "b", "c"}), 1024);
  EXPECT_EQ(estimate({"a", "b", "c", "d"}), 768);
}

}  // namespace
}  // namespace reckon
