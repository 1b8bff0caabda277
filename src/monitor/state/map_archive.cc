#include "monitor/state/map_archive.h"

#include "map/feature_level.h"

namespace reckon {
namespace {

constexpr size_t kMaxDeltaCount = 1000;

ArchivedDelta archive_delta(MapDelta delta, std::span<const PoolInfo> previous_pools) {
  if (delta.settings && !delta.deleted_pool_ids) omit_unchanged_pools(delta, previous_pools);
  std::set<PoolId> deleted_ids =
      std::exchange(delta.deleted_pool_ids, {}).value_or(std::set<PoolId>());
  return {std::move(delta), std::move(deleted_ids)};
}

void advance_pools(const ArchivedDelta& archived, std::vector<PoolInfo>& pools) {
  if (!archived.delta.settings) return;
  apply_pool_changes(pools, archived.delta.settings->pools, archived.deleted_pool_ids);
}

// Returns the delta with every pool, and advances `pools` from the previous epoch to its own.
MapDelta restore_delta(const ArchivedDelta& archived, std::vector<PoolInfo>& pools) {
  advance_pools(archived, pools);
  MapDelta delta = archived.delta;
  if (delta.settings) delta.settings->pools = pools;
  return delta;
}

}  // namespace

MapArchive::MapArchive(MapArchiveSnapshot snapshot) {
  for (MapDelta& delta : snapshot.deltas) append_delta(std::move(delta));
  for (ArchivedDelta& archived : snapshot.archived_deltas) {
    advance_pools(deltas_.emplace_back(std::move(archived)), newest_pools_);
  }
}

void MapArchive::append_delta(MapDelta delta) {
  deltas_.push_back(archive_delta(std::move(delta), newest_pools_));
  advance_pools(deltas_.back(), newest_pools_);
  if (oldest_map_ && deltas_.size() <= kMaxDeltaCount) return;
  std::vector<PoolInfo> pools;
  if (oldest_map_ && deltas_.front().delta.settings) pools = oldest_map_->get_settings().pools;
  oldest_map_ = apply_delta(oldest_map_, restore_delta(deltas_.front(), pools)).value();
  deltas_.pop_front();
}

MapArchiveSnapshot MapArchive::make_snapshot(uint32_t feature_level) const {
  MapArchiveSnapshot snapshot{{make_full_delta(*oldest_map_)}};
  if (feature_level >= kRelease04FeatureLevel) {
    snapshot.archived_deltas.assign(deltas_.begin(), deltas_.end());
    return snapshot;
  }
  std::vector<PoolInfo> pools = oldest_map_->get_settings().pools;
  for (const ArchivedDelta& archived : deltas_) {
    snapshot.deltas.push_back(restore_delta(archived, pools));
  }
  return snapshot;
}

Result<MapPointer> MapArchive::build_map(Epoch epoch) const {
  MapPointer map = oldest_map_;
  // Validating the settings of thousands of pools for each epoch would delay heartbeats by seconds.
  Epoch settings_epoch;
  for (const auto& [delta, deleted_pool_ids] : deltas_) {
    if (delta.stamp.epoch <= epoch && delta.settings) settings_epoch = delta.stamp.epoch;
  }
  std::vector<PoolInfo> pools = map->get_settings().pools;
  for (const ArchivedDelta& archived : deltas_) {
    MapDelta delta = archived.delta;
    if (delta.stamp.epoch > epoch) break;
    if (delta.stamp.epoch == settings_epoch || delta.is_full_map()) {
      delta = restore_delta(archived, pools);
    } else {
      advance_pools(archived, pools);
      delta.settings.reset();
    }
    map = apply_delta(map, delta).value();
  }
  if (map->get_epoch() == epoch) return map;
  return make_error(ErrorCode::NotFound, "the monitors do not have epoch {}; they keep {} to {}",
                    epoch, oldest_map_->get_epoch(),
                    deltas_.empty() ? map->get_epoch() : deltas_.back().delta.stamp.epoch);
}

}  // namespace reckon
