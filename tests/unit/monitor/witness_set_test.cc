#include "monitor/state/witness_set.h"

#include <gtest/gtest.h>

#include "map/map_editor.h"

namespace reckon {
namespace {

// 9 nodes and R = 3, so a commit needs 3 required reporters or any 5 nodes.
class WitnessRule : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 9;

  WitnessRule() {
    for (uint32_t id = 0; id < kNodeCount; ++id) {
      EXPECT_TRUE(
          editor_.set_node({{id}, "node:1", "rack", std::to_string(id), kUnitWeight, {id + 1}}));
      EXPECT_TRUE(editor_.set_liveness({id}, {.boot_id = {1}, .is_up = true, .is_in = true}));
    }
    EXPECT_TRUE(editor_.create_pool({.name = "pool", .pg_count = 1, .replica_count = 3}));
  }

  bool is_witnessed(std::initializer_list<uint32_t> reporter_ids,
                    std::initializer_list<uint32_t> witness_ids,
                    size_t min_witness_count = kNodeCount) const {
    const auto make_set = [](std::initializer_list<uint32_t> ids) {
      std::set<NodeId> node_ids;
      for (const uint32_t id : ids) node_ids.insert(NodeId{id});
      return node_ids;
    };
    return is_commit_witnessed(*editor_.build_map(), min_witness_count, make_set(reporter_ids),
                               make_set(witness_ids));
  }

  MapEditor editor_{ClusterId{1}};
};

TEST_F(WitnessRule, ReplicaCountOfRequiredReportersSuffices) {
  EXPECT_TRUE(is_witnessed({0, 1, 2, 3}, {1, 2, 3}));
  EXPECT_FALSE(is_witnessed({0, 1, 2, 3}, {2, 3}));
  EXPECT_FALSE(is_witnessed({0, 1, 2, 3}, {2, 3, 4, 5}));
}

TEST_F(WitnessRule, HalfOfAllNodesSufficeWhateverTheRequiredReporters) {
  EXPECT_TRUE(is_witnessed({}, {4, 5, 6, 7, 8}));
  EXPECT_TRUE(is_witnessed({0, 1, 2, 3}, {4, 5, 6, 7, 8}));
  EXPECT_FALSE(is_witnessed({}, {5, 6, 7, 8}));
}

TEST_F(WitnessRule, ColdStartOfAnOlderMapWithFewerNodesNeedsMoreWitnesses) {
  EXPECT_FALSE(is_witnessed({}, {2, 3, 4, 5, 6, 7, 8}, /*min_witness_count=*/3));
  EXPECT_TRUE(is_witnessed({}, {1, 2, 3, 4, 5, 6, 7, 8}, /*min_witness_count=*/3));
}

TEST_F(WitnessRule, LostAndRemovedNodesAreNoWitnesses) {
  ASSERT_TRUE(editor_.set_liveness({0}, {.boot_id = {1}, .is_lost = true}));
  EXPECT_FALSE(is_witnessed({0, 1, 2}, {0, 1, 2}));
  EXPECT_FALSE(is_witnessed({1, 2, kNodeCount}, {1, 2, kNodeCount}));
  EXPECT_FALSE(is_witnessed({}, {0, 1, 2, 3, kNodeCount}));
}

}  // namespace
}  // namespace reckon
