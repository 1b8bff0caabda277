#include "common/codec.h"
#include "map/map_update.h"
#include "map/placement.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

// The wire format of a map update, as release 0.4 decodes it.
struct Release04Envelope {
  static constexpr bool kHasFixedLayout = true;
  uint8_t format_version = 0;
  bool is_full_map = false;
  bool is_compressed = false;
  Bytes body;
};

struct Release04Delta {
  MapDelta delta_without_liveness;
  std::vector<std::pair<uint32_t, uint64_t>> liveness;
};

struct Release04Content {
  std::vector<Release04Delta> deltas;
};

class SlowFlag : public testing::Test {
 protected:
  static constexpr NodeId kSlowNode{2};

  SlowFlag() {
    EXPECT_TRUE(editor.set_liveness(
        kSlowNode, {.boot_id = {1}, .is_up = true, .is_in = true, .is_slow = true}));
  }

  const MapPointer base =
      make_synthetic_map({.node_count = 12, .rack_count = 4, .pg_count = 256}).value();
  MapEditor editor{base};
};

TEST_F(SlowFlag, RemovesTheNodeFromReplicaSetsButNotFromTargetSets) {
  const MapPointer map = editor.build_map();
  for (uint32_t index = 0; index < 256; ++index) {
    const PgId pg{kDefaultPool, index};
    const ReplicaSet members = compute_replica_set(*map, pg);
    EXPECT_EQ(members.size(), 3);
    EXPECT_EQ(std::ranges::count(members, kSlowNode), 0);
    EXPECT_EQ(compute_target_set(*map, pg), compute_target_set(*base, pg));
  }
}

TEST_F(SlowFlag, IsClearedWhenTheNodeIsDownOrOut) {
  for (const bool is_up : {false, true}) {
    ASSERT_TRUE(editor.set_liveness(kSlowNode, {.is_up = is_up, .is_in = !is_up, .is_slow = true}));
    EXPECT_FALSE(editor.get_liveness(kSlowNode).is_slow);
  }
}

TEST_F(SlowFlag, GivesAClientOfRelease04TheSameReplicaSets) {
  const MapUpdate update = encode_map_update({.deltas = {editor.build_delta()}});
  const MapPointer map = apply_map_update(base, update).value();
  EXPECT_EQ(map->get_liveness(kSlowNode), editor.get_liveness(kSlowNode));

  auto envelope = decode<Release04Envelope>(update.encoded).value();
  ASSERT_EQ(envelope.format_version, 2);
  ASSERT_FALSE(envelope.is_compressed);
  envelope.body = encode(decode<Release04Content>(envelope.body).value());
  const MapPointer old_map = apply_map_update(base, {encode(envelope)}).value();
  EXPECT_EQ(old_map->get_liveness(kSlowNode), (NodeLiveness{.boot_id = {1}, .is_in = true}));
  for (uint32_t index = 0; index < 256; ++index) {
    const PgId pg{kDefaultPool, index};
    EXPECT_EQ(compute_replica_set(*old_map, pg), compute_replica_set(*map, pg));
  }
}

}  // namespace
}  // namespace reckon
