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

Result<MapPointer> build_map(const ClusterMap& base, const MapDelta& delta) {
  auto topology = build_topology(base, delta);
  for (const NodeId id : std::views::keys(delta.liveness)) {
    if (find_by_id(std::span(topology->nodes), id) == nullptr) {
      return make_malformed_error(delta, fmt::format("node {} is not in the map", id));
    }
  }
  auto settings = delta.settings ? std::make_shared<const MapSettings>(*delta.settings)
                                 : base.get_shared_settings();
  return std::make_shared<const ClusterMap>(delta.cluster_id, delta.stamp, std::move(settings),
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
