#include "map/map_editor.h"

#include <xxhash.h>

#include "common/codec.h"
#include "map/find_by_id.h"

namespace reckon {
namespace {

// Exceeds the writes of one pg at 100 a second for a year. Versions stay below 2^53, and so exact
// in JSON, for two million deletions.
constexpr uint64_t kVersionFloorStep = uint64_t{1} << 32;

// An `encoded` delta includes the parent's hash. The result is never 0, which means "unknown".
MapHash compute_hash(std::string_view encoded) {
  return {std::max<uint64_t>(XXH3_64bits(encoded.data(), encoded.size()), 1)};
}

}  // namespace

MapEditor::MapEditor(ClusterId cluster_id) : base_(make_empty_map(cluster_id)) {}

MapEditor::MapEditor(MapPointer base) : base_(std::move(base)) {}

const NodeInfo* MapEditor::find_node(NodeId id) const {
  const auto change = nodes_.find(id);
  if (change == nodes_.end()) return base_->find_node(id);
  return change->second ? &*change->second : nullptr;
}

std::vector<const NodeInfo*> MapEditor::list_nodes() const {
  std::vector<const NodeInfo*> nodes;
  nodes.reserve(base_->get_nodes().size() + nodes_.size());
  for (const NodeInfo& node : base_->get_nodes()) {
    if (!nodes_.contains(node.id)) nodes.push_back(&node);
  }
  for (const auto& [id, node] : nodes_) {
    if (node) nodes.push_back(&*node);
  }
  return nodes;
}

NodeLiveness MapEditor::get_liveness(NodeId id) const {
  const auto change = liveness_.find(id);
  return change == liveness_.end() ? base_->get_liveness(id) : change->second;
}

const MapSettings& MapEditor::get_settings() const {
  return settings_ ? *settings_ : base_->get_settings();
}

Result<void> MapEditor::set_node(const NodeInfo& node) {
  RECKON_RETURN_IF_ERROR(validate_node(node));
  const NodeInfo* base_node = base_->find_node(node.id);
  if (base_node != nullptr && *base_node == node) {
    nodes_.erase(base_node->id);
  } else {
    nodes_[node.id] = node;
  }
  return {};
}

Result<void> MapEditor::move_host(const std::string& host, const std::string& rack) {
  return relabel_nodes(&NodeInfo::host, host, &NodeInfo::rack, rack);
}

Result<void> MapEditor::move_rack(const std::string& rack, const std::string& zone) {
  return relabel_nodes(&NodeInfo::rack, rack, &NodeInfo::zone, zone);
}

Result<void> MapEditor::relabel_nodes(std::string NodeInfo::* key, const std::string& key_value,
                                      std::string NodeInfo::* label, const std::string& new_value) {
  std::vector<NodeInfo> moved_nodes;
  for (const NodeInfo* const node : list_nodes()) {
    if (node->*key != key_value || node->*label == new_value) continue;
    moved_nodes.emplace_back(*node).*label = new_value;
  }
  for (const NodeInfo& node : moved_nodes) RECKON_RETURN_IF_ERROR(set_node(node));
  return {};
}

Result<void> MapEditor::set_liveness(NodeId id, NodeLiveness liveness) {
  if (find_node(id) == nullptr) {
    return make_error(ErrorCode::NotFound, "storage node {} is not in the map", id);
  }
  liveness.is_slow &= liveness.is_up && liveness.is_in;
  if (base_->get_liveness(id) == liveness) {
    liveness_.erase(id);
  } else {
    liveness_[id] = liveness;
  }
  return {};
}

Result<void> MapEditor::remove_node(NodeId id) {
  RECKON_RETURN_IF_ERROR(set_liveness(id, {}));
  if (base_->find_node(id) == nullptr) {
    nodes_.erase(id);
  } else {
    nodes_[id] = std::nullopt;
  }
  return {};
}

Result<PoolId> MapEditor::create_pool(PoolInfo pool) {
  RECKON_RETURN_IF_ERROR(check_can_require_client_level(pool.get_client_level(), "the pool"));
  MapSettings settings = get_settings();
  settings.min_client_level = std::max(settings.min_client_level, pool.get_client_level());
  const PoolId id{settings.next_pool_id.value++};
  pool.id = id;
  const uint64_t deleted_pool_count = id.value - 1 - settings.pools.size();
  pool.version_floor = deleted_pool_count * kVersionFloorStep;
  settings.pools.push_back(std::move(pool));
  RECKON_RETURN_IF_ERROR(replace_settings(std::move(settings)));
  return id;
}

Result<PoolInfo> MapEditor::get_pool(PoolId id) const {
  if (const PoolInfo* const pool = find_by_id(std::span(get_settings().pools), id)) return *pool;
  return make_error(ErrorCode::PoolNotFound, "pool id {} does not exist", id);
}

Result<void> MapEditor::update_pool(const PoolInfo& pool) { return update_pools({&pool, 1}); }

Result<void> MapEditor::update_pools(std::span<const PoolInfo> pools) {
  MapSettings settings = get_settings();
  for (const PoolInfo& pool : pools) {
    RECKON_RETURN_IF_ERROR(get_pool(pool.id));
    *std::ranges::lower_bound(settings.pools, pool.id, {}, &PoolInfo::id) = pool;
  }
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::delete_pool(PoolId id) {
  RECKON_RETURN_IF_ERROR(get_pool(id));
  MapSettings settings = get_settings();
  std::erase_if(settings.pools, [&](const PoolInfo& pool) { return pool.id == id; });
  // A rebuild can restore a pool whose id was skipped.
  for (const auto& [first_id, end_id] : get_settings().skipped_pool_ids) {
    if (id < first_id || id >= end_id) continue;
    settings.skipped_pool_ids[first_id] = id;
    settings.skipped_pool_ids.emplace(PoolId{id.value + 1}, end_id);
  }
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::set_monitors(std::vector<MonitorInfo> monitors) {
  MapSettings settings = get_settings();
  settings.monitors = std::move(monitors);
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::set_feature_level(uint32_t level) {
  MapSettings settings = get_settings();
  settings.feature_level = level;
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::set_initial_feature_level(FeatureLevel level) {
  MapSettings settings = get_settings();
  settings.feature_level = level;
  if (level >= kRelease05FeatureLevel) settings.automatic_client_level = level;
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::raise_min_client_level(FeatureLevel level) {
  MapSettings settings = get_settings();
  if (level > settings.feature_level) {
    return make_error(ErrorCode::InvalidArgument,
                      "client level {} exceeds the cluster's feature level {}; upgrade every "
                      "daemon and run `reckon cluster finalize` first",
                      level, settings.feature_level);
  }
  // Earlier levels all read the same maps.
  if (level < kRelease05FeatureLevel) return {};
  settings.min_client_level = std::max(settings.min_client_level, level);
  return replace_settings(std::move(settings));
}

Result<void> MapEditor::check_can_require_client_level(FeatureLevel level,
                                                       std::string_view subject) const {
  const MapSettings& settings = get_settings();
  if (level <= std::max(settings.min_client_level, settings.automatic_client_level)) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "{0} excludes clients and gateways below level {1} (release 0.{1}); upgrade "
                    "them, then run {2}`reckon cluster require-client-level {1}`",
                    subject, level,
                    settings.feature_level < level ? "`reckon cluster finalize` and " : "");
}

void MapEditor::set_maintenance(bool is_in_maintenance) {
  if (!settings_) settings_ = base_->get_settings();
  settings_->is_in_maintenance = is_in_maintenance;
}

bool MapEditor::has_changes() const {
  return has_new_settings() || !nodes_.empty() || !liveness_.empty();
}

MapDelta MapEditor::build_delta() const {
  MapDelta delta{.cluster_id = base_->get_cluster_id(),
                 .base = base_->get_stamp(),
                 .stamp = {.epoch = {base_->get_epoch().value + 1}},
                 .liveness = liveness_};
  if (has_new_settings()) {
    delta.settings = settings_;
    if (base_->get_feature_level() >= kRelease05FeatureLevel) {
      omit_unchanged_pools(delta, base_->get_pools());
    }
  }
  for (const auto& [id, node] : nodes_) {
    if (node) {
      delta.nodes.push_back(*node);
    } else {
      delta.liveness.erase(id);
      delta.retained_nodes.emplace();
    }
  }
  if (delta.retained_nodes) {
    for (const NodeInfo& node : base_->get_nodes()) {
      if (find_node(node.id) != nullptr) delta.retained_nodes->insert(node.id);
    }
  }
  delta.stamp.hash = compute_hash(encode(delta).view());
  return delta;
}

MapDelta MapEditor::build_epoch_jump(uint64_t epoch_count, uint32_t pool_id_count) const {
  MapDelta delta = make_full_delta(*build_map());
  // The skipped epochs may have assigned pool ids.
  MapSettings& settings = *delta.settings;
  auto& skipped_ids = settings.skipped_pool_ids;
  const bool extends_range =
      !skipped_ids.empty() && skipped_ids.rbegin()->second == settings.next_pool_id;
  const PoolId first_id = extends_range ? skipped_ids.rbegin()->first : settings.next_pool_id;
  settings.next_pool_id.value += pool_id_count;
  skipped_ids[first_id] = settings.next_pool_id;
  delta.stamp = {.epoch = {base_->get_epoch().value + epoch_count}};
  // Each monitor computes this hash when it applies the log, so it must not depend on the release.
  delta.stamp.hash = compute_hash(encode_version1(delta));
  return delta;
}

MapPointer MapEditor::build_map() const { return apply_delta(base_, build_delta()).value(); }

bool MapEditor::has_new_settings() const {
  return settings_ && *settings_ != base_->get_settings();
}

Result<void> MapEditor::replace_settings(MapSettings settings) {
  RECKON_RETURN_IF_ERROR(validate_settings(settings));
  settings_ = std::move(settings);
  return {};
}

}  // namespace reckon
