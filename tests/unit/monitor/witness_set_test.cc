#include "monitor/state/witness_set.h"

#include <gtest/gtest.h>

#include <bit>

#include "monitor/state/state_draft.h"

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
    return is_commit_witnessed(*editor_.build_map(),
                               {min_witness_count, changed_witnesses_, make_set(reporter_ids)},
                               make_set(witness_ids));
  }

  void mark_out(std::initializer_list<uint32_t> ids) {
    for (const uint32_t id : ids) EXPECT_TRUE(editor_.set_liveness({id}, {.boot_id = {1}}));
  }

  MapEditor editor_{ClusterId{1}};
  std::optional<std::set<NodeId>> changed_witnesses_;
};

TEST_F(WitnessRule, ReplicaCountOfRequiredReportersSuffices) {
  EXPECT_TRUE(is_witnessed({0, 1, 2, 3}, {1, 2, 3}));
  EXPECT_FALSE(is_witnessed({0, 1, 2, 3}, {2, 3}));
  EXPECT_FALSE(is_witnessed({0, 1, 2, 3}, {2, 3, 4, 5}));
}

TEST_F(WitnessRule, RequiredReportersOnOneHostCountOnceFromLevel5) {
  ASSERT_TRUE(editor_.set_node({{1}, "node:1", "rack", "0", kUnitWeight, {2}}));
  const auto have_same_host = [this] {
    const paxos::WitnessSet witnesses = select_witnesses(*editor_.build_map());
    return witnesses.nodes[0].host_key == witnesses.nodes[1].host_key;
  };
  ASSERT_TRUE(editor_.set_feature_level(kRelease05FeatureLevel - 1));
  EXPECT_TRUE(is_witnessed({0, 1, 2, 3}, {0, 1, 2}));
  EXPECT_FALSE(have_same_host());
  ASSERT_TRUE(editor_.set_feature_level(kRelease05FeatureLevel));
  EXPECT_FALSE(is_witnessed({0, 1, 2, 3}, {0, 1, 2}));
  EXPECT_TRUE(is_witnessed({0, 1, 2, 3}, {0, 2, 3}));
  EXPECT_TRUE(have_same_host());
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

TEST_F(WitnessRule, NodesThatAreOutInEveryRecoverableMapDoNotCount) {
  mark_out({0, 1, 2, 3});
  EXPECT_FALSE(is_witnessed({}, {4, 5, 6}, /*min_witness_count=*/5));
  changed_witnesses_.emplace();
  EXPECT_TRUE(is_witnessed({}, {4, 5, 6}, /*min_witness_count=*/5));
  mark_out({4, 5});
  EXPECT_FALSE(is_witnessed({}, {6, 7}, /*min_witness_count=*/3));
}

// The earlier map has nodes 0 to 5, and the current one each other subset of all nodes.
TEST_F(WitnessRule, NoMajorityOfAnEarlierOrTheCurrentMapLacksTheStamp) {
  constexpr uint32_t kEarlierMask = 0b111111;
  size_t accepted_count = 0;
  for (uint32_t current_mask = 1; current_mask < 1 << kNodeCount; current_mask += 3) {
    RecoverableMaps recoverable{0, std::set<NodeId>()};
    for (uint32_t id = 0; id < kNodeCount; ++id) {
      ASSERT_TRUE(editor_.set_liveness({id}, {.is_in = (current_mask >> id & 1) != 0}));
      if ((current_mask ^ kEarlierMask) >> id & 1) recoverable.changed_witnesses->insert({id});
    }
    const MapPointer map = editor_.build_map();
    for (uint32_t stamp_mask = 0; stamp_mask < 1 << kNodeCount; ++stamp_mask) {
      std::set<NodeId> witnesses;
      for (uint32_t id = 0; id < kNodeCount; ++id) {
        if (stamp_mask >> id & 1) witnesses.insert({id});
      }
      if (!is_commit_witnessed(*map, recoverable, witnesses)) continue;
      ++accepted_count;
      for (const uint32_t mask : {kEarlierMask, current_mask}) {
        ASSERT_LE(2 * std::popcount(mask & ~stamp_mask), std::popcount(mask));
      }
    }
  }
  EXPECT_GT(accepted_count, 10'000);
}

TEST_F(WitnessRule, DraftRecordsEachNodeThatJoinsOrLeavesTheWitnesses) {
  ReplicatedState state;
  const ClusterRecord record{.changed_witnesses = std::set<NodeId>()};
  ASSERT_TRUE(state.apply_command(
      StateChange{.map_delta = editor_.build_delta(), .cluster_record = record}));
  StateDraft draft(state);
  draft.mark_node_down(NodeId{0}, DownReason::Stopped);
  draft.mark_node_down(NodeId{1}, DownReason::Stopped);
  draft.mark_node_out(NodeId{1});
  ASSERT_TRUE(draft.edit_map().remove_node(NodeId{2}));
  ASSERT_TRUE(draft.edit_map().set_node({{20}, "node:1", "rack", "host", kUnitWeight, {21}}));
  draft.mark_node_up(NodeId{20});
  ASSERT_TRUE(state.apply_command(draft.build_change().value()));
  EXPECT_EQ(state.get_cluster_record().changed_witnesses,
            (std::set{NodeId{1}, NodeId{2}, NodeId{20}}));
}

TEST_F(WitnessRule, LostAndRemovedNodesAreNoWitnesses) {
  ASSERT_TRUE(editor_.set_liveness({0}, {.boot_id = {1}, .is_lost = true}));
  EXPECT_FALSE(is_witnessed({0, 1, 2}, {0, 1, 2}));
  EXPECT_FALSE(is_witnessed({1, 2, kNodeCount}, {1, 2, kNodeCount}));
  EXPECT_FALSE(is_witnessed({}, {0, 1, 2, 3, kNodeCount}));
}

}  // namespace
}  // namespace reckon
