#include "protocol/seal_quorum.h"

#include <gtest/gtest.h>

#include "map/map_editor.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

// An activation of nodes 0 to 2, of which node 2 never responds.
class SealQuorumTest : public testing::Test {
 protected:
  SealResponse make_restarted_response(size_t index, bool has_state) const {
    Member member = activation_.members[index];
    ++member.boot_id.value;
    return {member, has_state};
  }

  bool is_quorum(std::vector<SealResponse> responses, NodeLiveness absent_liveness) const {
    MapEditor editor(map_);
    absent_liveness.boot_id = activation_.members[2].boot_id;
    EXPECT_TRUE(editor.set_liveness(NodeId{2}, absent_liveness));
    return is_seal_quorum(*editor.build_map(), activation_, responses);
  }

  MapPointer map_ = make_synthetic_map({.node_count = 3, .rack_count = 3, .pg_count = 1}).value();
  Activation activation_{.members =
                             get_members(*map_, std::array{NodeId{0}, NodeId{1}, NodeId{2}})};
};

TEST_F(SealQuorumTest, OneMemberThatHasNotRestartedSuffices) {
  EXPECT_TRUE(is_quorum({{activation_.members[1], true}}, {.is_in = true}));
  EXPECT_FALSE(is_quorum({{activation_.members[1], false}}, {.is_in = true}));
}

TEST_F(SealQuorumTest, RestartedMajorityWaitsForAbsentMemberUntilItIsLost) {
  const std::vector responses{make_restarted_response(0, true), make_restarted_response(1, true)};
  EXPECT_FALSE(is_quorum(responses, {.is_in = true}));
  EXPECT_FALSE(is_quorum(responses, {.is_in = false}));
  EXPECT_TRUE(is_quorum(responses, {.is_lost = true}));
}

TEST_F(SealQuorumTest, NeedsOneResponseWithState) {
  const SealResponse empty = make_restarted_response(0, false);
  EXPECT_FALSE(is_quorum({empty, make_restarted_response(1, false)}, {.is_lost = true}));
  EXPECT_TRUE(is_quorum({empty, make_restarted_response(1, true)}, {.is_lost = true}));
}

}  // namespace
}  // namespace reckon
