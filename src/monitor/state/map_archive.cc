#include "monitor/state/map_archive.h"

namespace reckon {
namespace {

constexpr size_t kMaxDeltaCount = 1000;

}  // namespace

void MapArchive::append_delta(MapDelta delta) {
  deltas_.push_back(std::move(delta));
  if (oldest_map_ && deltas_.size() <= kMaxDeltaCount) return;
  oldest_map_ = apply_delta(oldest_map_, deltas_.front()).value();
  deltas_.pop_front();
}

std::vector<MapDelta> MapArchive::export_deltas() const {
  std::vector<MapDelta> deltas{make_full_delta(*oldest_map_)};
  deltas.insert(deltas.end(), deltas_.begin(), deltas_.end());
  return deltas;
}

Result<MapPointer> MapArchive::build_map(Epoch epoch) const {
  MapPointer map = oldest_map_;
  // Validating the settings of thousands of pools for each epoch would delay heartbeats by seconds.
  const MapDelta* last_settings_delta = nullptr;
  for (const MapDelta& delta : deltas_) {
    if (delta.stamp.epoch <= epoch && delta.settings) last_settings_delta = &delta;
  }
  for (const MapDelta& delta : deltas_) {
    if (delta.stamp.epoch > epoch) break;
    if (&delta == last_settings_delta || delta.is_full_map()) {
      map = apply_delta(map, delta).value();
    } else {
      map = apply_delta(map, {.cluster_id = delta.cluster_id,
                              .base = delta.base,
                              .stamp = delta.stamp,
                              .retained_nodes = delta.retained_nodes,
                              .nodes = delta.nodes,
                              .liveness = delta.liveness})
                .value();
    }
  }
  if (map->get_epoch() == epoch) return map;
  return make_error(ErrorCode::NotFound, "the monitors do not have epoch {}; they keep {} to {}",
                    epoch, oldest_map_->get_epoch(),
                    deltas_.empty() ? map->get_epoch() : deltas_.back().stamp.epoch);
}

}  // namespace reckon
