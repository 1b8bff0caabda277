#include <gtest/gtest.h>

#include "map/map_editor.h"

namespace reckon {
namespace {

MapPointer jump_epochs(const MapPointer& map) {
  return apply_delta(map, MapEditor(map).build_epoch_jump(1000)).value();
}

TEST(SkippedPoolIds, OnlyACommittedDeletionCountsAsOne) {
  MapEditor editor(ClusterId{1});
  const PoolId kept_id = editor.create_pool({.name = "kept", .pg_count = 1}).value();
  const PoolId deleted_id = editor.create_pool({.name = "deleted", .pg_count = 1}).value();
  ASSERT_TRUE(editor.delete_pool(deleted_id));
  const PoolId lost_id = editor.get_settings().next_pool_id;
  EXPECT_FALSE(editor.get_settings().is_pool_deleted(lost_id));

  const MapSettings settings = jump_epochs(jump_epochs(editor.build_map()))->get_settings();
  EXPECT_EQ(settings.skipped_pool_ids.size(), 1);
  EXPECT_FALSE(settings.is_pool_deleted(kept_id));
  EXPECT_TRUE(settings.is_pool_deleted(deleted_id));
  EXPECT_FALSE(settings.is_pool_deleted(lost_id));
  EXPECT_FALSE(settings.is_pool_deleted(PoolId{settings.next_pool_id.value - 1}));
}

TEST(SkippedPoolIds, RestoredPoolCanBeDeleted) {
  MapDelta delta = make_full_delta(*jump_epochs(MapEditor(ClusterId{1}).build_map()));
  delta.settings->pools.push_back({.id = PoolId{2}, .name = "restored", .pg_count = 1});
  MapEditor editor(apply_delta(nullptr, delta).value());
  ASSERT_TRUE(editor.delete_pool(PoolId{2}));
  EXPECT_FALSE(editor.get_settings().is_pool_deleted(PoolId{1}));
  EXPECT_TRUE(editor.get_settings().is_pool_deleted(PoolId{2}));
  EXPECT_FALSE(editor.get_settings().is_pool_deleted(PoolId{3}));
}

}  // namespace
}  // namespace reckon
