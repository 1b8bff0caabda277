#pragma once

// When the pg count of a pool may change.

#include "map/map_editor.h"

namespace reckon {

// A new autoscaled pool has at most this many pgs.
inline constexpr uint32_t kMaxInitialPgCount = 32;

// The only test of whether a cluster may begin to split pgs. If it fails, `pool set` refuses a pg
// count and autoscaling, new pools are not autoscaled, and the monitors begin no further batch.
// Fails with InvalidArgument, naming the remedy.
Result<void> check_can_split_pgs(const MapEditor& map);

// Makes the monitors double `pool` until it has `pg_count` pgs, and raises the minimum client level
// if they have to split any. The caller passes `pool` to MapEditor::update_pool(). Fails with
// InvalidArgument unless `pg_count` is a power of two that no begun doubling exceeds.
Result<void> set_target_pg_count(MapEditor& map, PoolInfo& pool, uint32_t pg_count);

}  // namespace reckon
