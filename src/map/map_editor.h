#pragma once

#include "map/map_delta.h"

namespace reckon {

// Collects a batch of changes into the delta for the next epoch. Deterministic. A call that fails
// changes nothing. No other class computes a map hash.
class MapEditor {
 public:
  // Edits the first map of a new cluster.
  explicit MapEditor(ClusterId cluster_id);
  explicit MapEditor(MapPointer base);

  // These include the changes so far. A change invalidates the pointers and the reference.
  const NodeInfo* find_node(NodeId id) const;
  // In no particular order.
  std::vector<const NodeInfo*> list_nodes() const;
  NodeLiveness get_liveness(NodeId id) const;
  const MapSettings& get_settings() const;

  // Adds or replaces a node. A new node is down and out.
  Result<void> set_node(const NodeInfo& node);
  // Gives every node of `host` the label `rack`.
  Result<void> move_host(const std::string& host, const std::string& rack);
  // Gives every node of `rack` the label `zone`.
  Result<void> move_rack(const std::string& rack, const std::string& zone);
  // These return ErrorCode::NotFound for an unknown node.
  Result<void> set_liveness(NodeId id, NodeLiveness liveness);
  Result<void> remove_node(NodeId id);

  // Assigns `pool.id` and `pool.version_floor`, and raises the minimum client level if the pool
  // needs that and no command is required. Returns the id, or AlreadyExists or InvalidArgument.
  Result<PoolId> create_pool(PoolInfo pool);
  // These return ErrorCode::PoolNotFound for an unknown id.
  Result<PoolInfo> get_pool(PoolId id) const;
  Result<void> update_pool(const PoolInfo& pool);
  Result<void> update_pools(std::span<const PoolInfo> pools);
  Result<void> delete_pool(PoolId id);

  Result<void> set_monitors(std::vector<MonitorInfo> monitors);
  Result<void> set_feature_level(uint32_t level);
  // For the first map. Sets the feature level, and lets changes exclude the clients below it.
  Result<void> set_initial_feature_level(FeatureLevel level);
  // Has no effect if the minimum is at least `level`. Fails with InvalidArgument if `level` exceeds
  // the feature level.
  Result<void> raise_min_client_level(FeatureLevel level);
  // Fails with InvalidArgument if the operator must first exclude the clients below `level`. The
  // message names `subject` and the commands.
  Result<void> check_can_require_client_level(FeatureLevel level, std::string_view subject) const;
  void set_maintenance(bool is_in_maintenance);

  // False if the edited map equals the base.
  bool has_changes() const;

  // Returns the delta to the next epoch, for apply_delta() or MapHistory::append_delta().
  MapDelta build_delta() const;

  // As build_delta(), but the result is a full map whose epoch is `epoch_count` above the base's.
  // It also replaces any map in between, which monitors that lost state may have published, and
  // skips `pool_id_count` pool ids.
  MapDelta build_epoch_jump(uint64_t epoch_count, uint32_t pool_id_count = kMaxPoolCount) const;

  // Returns the map that build_delta() leads to, for a preview.
  MapPointer build_map() const;

 private:
  // Gives `label` the value `new_value` in every node whose field `key` equals `key_value`.
  Result<void> relabel_nodes(std::string NodeInfo::* key, const std::string& key_value,
                             std::string NodeInfo::* label, const std::string& new_value);
  bool has_new_settings() const;
  Result<void> replace_settings(MapSettings settings);

  MapPointer base_;
  std::optional<MapSettings> settings_;
  // These hold only values that differ from `base_`. An empty optional is a removed node.
  std::map<NodeId, std::optional<NodeInfo>> nodes_;
  std::map<NodeId, NodeLiveness> liveness_;
};

}  // namespace reckon
