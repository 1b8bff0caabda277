#include "map/map_history.h"

#include <ranges>

#include "common/codec.h"
#include "common/event_counter.h"
#include "map/feature_level.h"

namespace reckon {
namespace {

Result<void> validate_summary(const MapHistorySummary& summary, const ClusterMap& map) {
  bool is_valid = summary.change_index.matches_map(map);
  MapStamp expected_stamp = map.get_stamp();
  for (const MapDelta& delta : std::views::reverse(summary.recent_deltas)) {
    is_valid = is_valid && delta.stamp == expected_stamp && delta.spans_one_epoch() &&
               delta.cluster_id == map.get_cluster_id();
    expected_stamp = delta.base;
  }
  if (is_valid && summary.recent_deltas.size() < map.get_epoch().value) return {};
  return make_error(ErrorCode::ProtocolError,
                    "the history in a map snapshot does not match its map at epoch {}",
                    map.get_epoch());
}

}  // namespace

MapHistory::MapHistory(MapHistoryOptions options) : options_(options) {}

MapStamp MapHistory::get_stamp() const { return map_ ? map_->get_stamp() : MapStamp{}; }

Result<void> MapHistory::append_delta(const MapDelta& delta) {
  RECKON_RETURN_IF_ERROR(apply_content({.deltas = {delta}}));
  return {};
}

Result<std::vector<MapPointer>> MapHistory::apply_update(const MapUpdate& update) {
  const auto content = decode_map_update(update);
  RECKON_RETURN_IF_ERROR(content);
  return apply_content(*content);
}

Result<std::vector<MapPointer>> MapHistory::apply_content(const MapUpdateContent& content) {
  std::vector<MapPointer> new_maps;
  std::vector<const MapDelta*> new_deltas;
  MapPointer newest_map = map_;
  for (const MapDelta& delta : content.deltas) {
    if (delta.settings) RECKON_RETURN_IF_ERROR(check_feature_level(delta.settings->feature_level));
    const auto map = apply_delta(newest_map, delta);
    RECKON_RETURN_IF_ERROR(map);
    RECKON_RETURN_IF_ERROR(check_stamp(delta.stamp));
    if (*map == newest_map) continue;
    newest_map = new_maps.emplace_back(*map);
    new_deltas.push_back(&delta);
  }
  const bool has_new_summary = content.history && !new_maps.empty();
  if (has_new_summary) {
    RECKON_RETURN_IF_ERROR(validate_summary(*content.history, *newest_map));
    for (const MapDelta& delta : content.history->recent_deltas) {
      RECKON_RETURN_IF_ERROR(check_stamp(delta.base));
    }
  }

  for (const MapDelta* delta : new_deltas) {
    change_index_.record_delta(*delta);
    extend_window(*delta);
    cached_updates_.clear();
  }
  if (has_new_summary) install_summary(*content.history);
  map_ = std::move(newest_map);
  return new_maps;
}

void MapHistory::install_summary(const MapHistorySummary& summary) {
  change_index_ = summary.change_index;
  shrink_window(0);
  for (const MapDelta& delta : summary.recent_deltas) extend_window(delta);
}

void MapHistory::extend_window(const MapDelta& delta) {
  // A full map and a merged delta have no base hash, and cannot stand for each epoch they span.
  if (delta.base.hash == MapHash{} || !delta.spans_one_epoch()) return shrink_window(0);
  window_.push_back({delta.base, encode(delta)});
  window_bytes_ += window_.back().delta.size();
  shrink_window(options_.max_delta_count);
}

void MapHistory::shrink_window(size_t max_delta_count) {
  while (window_.size() > max_delta_count || window_bytes_ > options_.max_window_bytes) {
    window_bytes_ -= window_.front().delta.size();
    window_.pop_front();
  }
}

Result<void> MapHistory::check_stamp(MapStamp stamp) const {
  const MapStamp current = get_stamp();
  if (stamp.epoch >= current.epoch) return check_stamps_agree(current, stamp);
  const uint64_t age = current.epoch.value - stamp.epoch.value;
  if (age > window_.size()) return {};
  return check_stamps_agree(window_[window_.size() - age].base, stamp);
}

MapUpdate MapHistory::make_client_update(Epoch epoch) const {
  if (epoch >= get_stamp().epoch) return {};
  return get_cached_update(UpdateKind::Merged, epoch, [&] {
    return epoch == Epoch{} ? encode_full_map(*map_) : build_merged_update(epoch);
  });
}

MapUpdate MapHistory::make_node_update(Epoch epoch) const {
  if (epoch >= get_stamp().epoch) return {};
  const uint64_t age = map_->get_epoch().value - epoch.value;
  if (age > window_.size()) {
    if (epoch != Epoch{}) RECKON_COUNT_EVENT("map_node_behind_window");
    return make_snapshot();
  }
  return get_cached_update(UpdateKind::Unmerged, epoch,
                           [&] { return encode_map_update({.deltas = get_newest_deltas(age)}); });
}

MapUpdate MapHistory::make_snapshot() const {
  if (!map_) return {};
  return get_cached_update(UpdateKind::Snapshot, {}, [&] {
    return encode_map_update(
        {.deltas = {make_full_delta(*map_)},
         .history =
             MapHistorySummary{change_index_, get_newest_deltas(options_.snapshot_delta_count)}});
  });
}

std::vector<MapDelta> MapHistory::get_newest_deltas(size_t count) const {
  std::vector<MapDelta> deltas;
  for (size_t index = window_.size() - std::min(count, window_.size()); index < window_.size();
       ++index) {
    deltas.push_back(decode<MapDelta>(window_[index].delta).value());
  }
  return deltas;
}

MapUpdate MapHistory::get_cached_update(UpdateKind kind, Epoch base_epoch,
                                        absl::FunctionRef<MapUpdate()> build_update) const {
  const std::pair key(kind, base_epoch);
  if (const auto cached = cached_updates_.find(key); cached != cached_updates_.end()) {
    return cached->second;
  }
  MapUpdate update = build_update();
  if (cached_updates_.size() >= options_.max_cached_update_count) cached_updates_.clear();
  cached_updates_.emplace(key, update);
  return update;
}

MapUpdate MapHistory::build_merged_update(Epoch base_epoch) const {
  const MapUpdateContent content{.deltas = {change_index_.make_merged_delta(*map_, base_epoch)}};
  MapUpdate merged = encode_map_update(content);
  // A delta that omits most nodes is smaller than the full map, which then need not be encoded.
  const MapDelta& delta = content.deltas.front();
  if (2 * delta.nodes.size() < map_->get_nodes().size() && !delta.retained_nodes) return merged;
  const MapUpdate full = make_client_update({});
  return full.encoded.size() < merged.encoded.size() ? full : merged;
}

}  // namespace reckon
