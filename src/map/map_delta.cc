#include "map/map_delta.h"

#include <algorithm>
#include <ranges>

#include "map/find_by_id.h"

namespace reckon {
namespace {

Result<void> validate_delta(const MapDelta& delta) {
  if (delta.stamp.epoch <= delta.base.epoch || delta.stamp.epoch > kMaxEpoch) {
    return make_error(ErrorCode::InvalidArgument, "the epoch must increase and be at most {}",
                      kMaxEpoch);
  }
  if (delta.deleted_pool_ids && (!delta.settings || delta.is_full_map())) {
    return make_error(ErrorCode::InvalidArgument, "pool changes need settings and a base");
  }
  if (delta.settings) RECKON_RETURN_IF_ERROR(validate_settings(*delta.settings));
  for (const NodeInfo& node : delta.nodes) RECKON_RETURN_IF_ERROR(validate_node(node));
  if (std::ranges::adjacent_find(delta.nodes, std::greater_equal(), &NodeInfo::id) !=
      delta.nodes.end()) {
    return make_error(ErrorCode::InvalidArgument, "node ids must be distinct and sorted");
  }
  return {};
}

tl::unexpected<Error> make_malformed_error(const MapDelta& delta, std::string_view cause) {
  return make_error(ErrorCode::ProtocolError, "malformed map delta from epoch {} to {}: {}",
                    delta.base.epoch, delta.stamp.epoch, cause);
}

Result<void> check_same_history(const ClusterMap& map, const MapDelta& delta) {
  if (map.get_cluster_id() != delta.cluster_id) {
    return make_error(
        ErrorCode::MapConflict,
        "received a map of cluster {:016x} in cluster {:016x}; check the monitor addresses",
        delta.cluster_id, map.get_cluster_id());
  }
  if (delta.base.hash != MapHash{}) {
    RECKON_RETURN_IF_ERROR(check_stamps_agree(map.get_stamp(), delta.base));
  }
  return check_stamps_agree(map.get_stamp(), delta.stamp);
}

// Participants size their per-pg state once for each pool.
Result<void> check_pools_unchanged(const ClusterMap& map, const MapDelta& delta) {
  if (!delta.settings) return {};
  const auto get_fixed_fields = [](const PoolInfo& pool) {
    return std::tie(pool.name, pool.pg_count, pool.version_floor);
  };
  for (const PoolInfo& pool : delta.settings->pools) {
    const PoolInfo* known_pool = map.find_pool(pool.id);
    if (known_pool != nullptr && get_fixed_fields(*known_pool) != get_fixed_fields(pool)) {
      return make_malformed_error(delta, fmt::format("it changes pool {}", pool.id));
    }
  }
  return {};
}

bool is_retained(const MapDelta& delta, NodeId id) {
  return !delta.retained_nodes || delta.retained_nodes->contains(id);
}

std::shared_ptr<const Topology> build_topology(const ClusterMap& base, const MapDelta& delta) {
  if (delta.nodes.empty() && !delta.retained_nodes) return base.get_shared_topology();
  std::vector<NodeInfo> nodes;
  nodes.reserve(base.get_nodes().size() + delta.nodes.size());
  auto retained_nodes = std::views::filter(
      base.get_nodes(), [&](const NodeInfo& node) { return is_retained(delta, node.id); });
  // For equal ids, set_union takes the element of its first range.
  std::ranges::set_union(delta.nodes, retained_nodes, std::back_inserter(nodes), {}, &NodeInfo::id,
                         &NodeInfo::id);
  return std::make_shared<const Topology>(std::move(nodes));
}

LivenessTable build_liveness(const ClusterMap& base, const MapDelta& delta) {
  if (!delta.retained_nodes) return base.get_liveness_table().copy_with_changes(delta.liveness);
  std::map<NodeId, NodeLiveness> changes = delta.liveness;
  for (const NodeInfo& node : base.get_nodes()) {
    if (!is_retained(delta, node.id)) changes.try_emplace(node.id);
  }
  return base.get_liveness_table().copy_with_changes(changes);
}

Result<std::shared_ptr<const MapSettings>> build_settings(const ClusterMap& base,
                                                          const MapDelta& delta) {
  if (!delta.settings) return base.get_shared_settings();
  auto settings = std::make_shared<MapSettings>(*delta.settings);
  if (!delta.deleted_pool_ids) return settings;
  settings->pools.reserve(base.get_pools().size() + delta.settings->pools.size());
  settings->pools = base.get_settings().pools;
  apply_pool_changes(settings->pools, delta.settings->pools, *delta.deleted_pool_ids);
  if (const Result<void> valid = validate_settings(*settings); !valid) {
    return make_malformed_error(delta, valid.error().message);
  }
  return settings;
}

Result<MapPointer> build_map(const ClusterMap& base, const MapDelta& delta) {
  auto topology = build_topology(base, delta);
  for (const NodeId id : std::views::keys(delta.liveness)) {
    if (find_by_id(std::span(topology->nodes), id) == nullptr) {
      return make_malformed_error(delta, fmt::format("node {} is not in the map", id));
    }
  }
  auto settings = build_settings(base, delta);
  RECKON_RETURN_IF_ERROR(settings);
  return std::make_shared<const ClusterMap>(delta.cluster_id, delta.stamp, std::move(*settings),
                                            std::move(topology), build_liveness(base, delta));
}

}  // namespace

Result<MapPointer> apply_delta(const MapPointer& base, const MapDelta& delta) {
  if (const auto valid = validate_delta(delta); !valid) {
    return make_malformed_error(delta, valid.error().message);
  }
  if (base) {
    RECKON_RETURN_IF_ERROR(check_same_history(*base, delta));
    RECKON_RETURN_IF_ERROR(check_pools_unchanged(*base, delta));
  }
  const Epoch epoch = base ? base->get_epoch() : Epoch{};
  if (epoch >= delta.stamp.epoch) return base;
  if (epoch < delta.base.epoch) {
    return make_error(ErrorCode::EpochGap,
                      "a map delta from epoch {} does not apply to epoch {}; request a new update",
                      delta.base.epoch, epoch);
  }
  return build_map(delta.is_full_map() ? *make_empty_map(delta.cluster_id) : *base, delta);
}

void omit_unchanged_pools(MapDelta& delta, std::span<const PoolInfo> previous_pools) {
  std::vector<PoolInfo>& pools = delta.settings->pools;
  std::set<PoolId>& deleted_ids = delta.deleted_pool_ids.emplace();
  for (const PoolInfo& pool : previous_pools) {
    if (find_by_id(std::span<const PoolInfo>(pools), pool.id) == nullptr)
      deleted_ids.insert(pool.id);
  }
  std::erase_if(pools, [&](const PoolInfo& pool) {
    const PoolInfo* const previous_pool = find_by_id(previous_pools, pool.id);
    return previous_pool != nullptr && *previous_pool == pool;
  });
  pools.shrink_to_fit();
}

void apply_pool_changes(std::vector<PoolInfo>& pools, std::span<const PoolInfo> changed_pools,
                        const std::set<PoolId>& deleted_ids) {
  if (!deleted_ids.empty()) {
    std::erase_if(pools, [&](const PoolInfo& pool) { return deleted_ids.contains(pool.id); });
  }
  for (const PoolInfo& pool : changed_pools) {
    const auto position = std::ranges::lower_bound(pools, pool.id, {}, &PoolInfo::id);
    if (position != pools.end() && position->id == pool.id) {
      *position = pool;
    } else {
      pools.insert(position, pool);
    }
  }
}

MapDelta make_full_delta(const ClusterMap& map) {
  MapDelta delta{.cluster_id = map.get_cluster_id(),
                 .stamp = map.get_stamp(),
                 .settings = map.get_settings(),
                 .nodes = {map.get_nodes().begin(), map.get_nodes().end()}};
  for (const NodeInfo& node : delta.nodes) {
    delta.liveness.emplace_hint(delta.liveness.end(), node.id, map.get_liveness(node.id));
  }
  return delta;
}

Result<void> check_stamps_agree(MapStamp local, MapStamp remote) {
  if (local.epoch != remote.epoch || local.hash == remote.hash) return {};
  return make_error(ErrorCode::MapConflict,
                    "two different maps have epoch {}: local hash {:016x}, remote hash {:016x}",
                    local.epoch, local.hash, remote.hash);
}

}  // namespace reckon
