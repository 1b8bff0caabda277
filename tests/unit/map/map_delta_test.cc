#include "map/feature_level.h"
#include "map/map_history.h"
#include "unit/map/map_generators.h"

namespace reckon {
namespace {

class MapDeltaTest : public testing::Test {
 protected:
  // Returns the error for a valid delta after `modify_delta` has changed it.
  ErrorCode get_error_code(const std::function<void(MapDelta&)>& modify_delta) const {
    MapDelta delta = make_flap_delta(map, "rack0");
    delta.settings = map->get_settings();
    delta.nodes = {*map->find_node({1}), *map->find_node({2})};
    modify_delta(delta);
    const auto result = apply_map_update(map, encode_map_update({.deltas = {delta}}));
    return result ? ErrorCode{} : result.error().code;
  }

  const MapPointer map = make_synthetic_map({.node_count = 6, .rack_count = 3}).value();
};

TEST_F(MapDeltaTest, RejectsMalformedDeltas) {
  const std::vector<std::function<void(MapDelta&)>> modifications = {
      [](MapDelta& delta) { delta.stamp.epoch = {UINT64_MAX}; },
      [](MapDelta& delta) { delta.stamp.epoch = delta.base.epoch; },
      [](MapDelta& delta) { delta.nodes[1].id = {UINT32_MAX}; },
      [](MapDelta& delta) { delta.nodes[1].id = delta.nodes[0].id; },
      [](MapDelta& delta) { delta.nodes[0].rack.clear(); },
      [](MapDelta& delta) { delta.nodes[0].host.resize(kMaxLabelSize + 1); },
      [](MapDelta& delta) { delta.nodes[0].correction = 0; },
      [](MapDelta& delta) { delta.liveness[{100'000'000}] = {}; },
      [](MapDelta& delta) { delta.settings->pools[0].pg_count = 3; },
      [](MapDelta& delta) { delta.settings->pools[0].pg_count = 2 * kMaxPgCount; },
      [](MapDelta& delta) { delta.settings->pools[0].pg_count *= 2; },
      [](MapDelta& delta) { delta.settings->pools[0].replica_count = kMaxReplicaCount + 1; },
      [](MapDelta& delta) { delta.settings->pools[0].id = delta.settings->next_pool_id; },
      [](MapDelta& delta) { delta.settings->monitors[1].id = delta.settings->monitors[0].id; },
  };
  ASSERT_EQ(get_error_code([](MapDelta&) {}), ErrorCode{});
  for (size_t index = 0; index < modifications.size(); ++index) {
    EXPECT_EQ(get_error_code(modifications[index]), ErrorCode::ProtocolError) << index;
  }
}

TEST_F(MapDeltaTest, FeatureLevelOfALaterReleaseStopsDaemonsButNotClients) {
  MapDelta delta = make_full_delta(*map);
  delta.settings->feature_level = kMaxFeatureLevel + 1;
  EXPECT_TRUE(has_error_code(MapHistory().append_delta(delta), ErrorCode::MapConflict));
  EXPECT_TRUE(apply_map_update(nullptr, encode_map_update({.deltas = {delta}})));
}

TEST_F(MapDeltaTest, UpdateOfALaterClientLevelStopsClients) {
  EXPECT_TRUE(
      has_error_code(apply_map_update(nullptr, {Bytes::copy_from("\4")}), ErrorCode::MapConflict));
}

TEST_F(MapDeltaTest, RejectsAnotherClusterOrParent) {
  EXPECT_EQ(get_error_code([](MapDelta& delta) { ++delta.cluster_id.value; }),
            ErrorCode::MapConflict);
  EXPECT_EQ(get_error_code([](MapDelta& delta) { ++delta.base.hash.value; }),
            ErrorCode::MapConflict);
}

TEST_F(MapDeltaTest, ReportsAGapAndIgnoresADuplicate) {
  const MapDelta first_delta = make_flap_delta(map, "rack0");
  const MapPointer next_map = apply_delta(map, first_delta).value();
  EXPECT_TRUE(
      has_error_code(apply_delta(map, make_flap_delta(next_map, "rack0")), ErrorCode::EpochGap));
  EXPECT_TRUE(has_error_code(apply_delta(nullptr, first_delta), ErrorCode::EpochGap));
  EXPECT_EQ(apply_delta(next_map, first_delta).value(), next_map);
  EXPECT_EQ(apply_map_update(next_map, encode_full_map(*map)).value(), next_map);
}

TEST_F(MapDeltaTest, LivenessChangeSharesTheTopology) {
  const MapPointer next_map = apply_delta(map, make_flap_delta(map, "rack0")).value();
  EXPECT_EQ(next_map->get_shared_topology(), map->get_shared_topology());
  EXPECT_TRUE(map->get_liveness({0}).is_up);
  EXPECT_FALSE(next_map->get_liveness({0}).is_up);
}

TEST_F(MapDeltaTest, EditorDropsChangesThatCancelOut) {
  MapEditor editor(map);
  ASSERT_TRUE(editor.remove_node({2}));
  editor.set_maintenance(true);
  EXPECT_TRUE(editor.has_changes());
  ASSERT_TRUE(editor.set_node(*map->find_node({2})));
  EXPECT_FALSE(editor.get_liveness({2}).is_in);
  ASSERT_TRUE(editor.set_liveness({2}, map->get_liveness({2})));
  editor.set_maintenance(false);
  EXPECT_FALSE(editor.has_changes());
}

TEST_F(MapDeltaTest, EditorRefusesInvalidChangesWithoutEffect) {
  MapEditor editor(map);
  EXPECT_TRUE(has_error_code(editor.create_pool({.name = "default", .pg_count = 8}),
                             ErrorCode::AlreadyExists));
  EXPECT_TRUE(has_error_code(editor.create_pool({.name = "other", .pg_count = 0}),
                             ErrorCode::InvalidArgument));
  EXPECT_TRUE(has_error_code(editor.delete_pool({9}), ErrorCode::PoolNotFound));
  EXPECT_TRUE(has_error_code(editor.remove_node({9}), ErrorCode::NotFound));
  EXPECT_FALSE(editor.has_changes());
}

TEST_F(MapDeltaTest, EditorNeverReusesAPoolId) {
  MapEditor editor(map);
  ASSERT_TRUE(editor.delete_pool(kDefaultPool));
  EXPECT_GT(editor.create_pool({.name = "default", .pg_count = 8}).value(), kDefaultPool);
}

}  // namespace
}  // namespace reckon
