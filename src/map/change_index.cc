#include "map/change_index.h"

#include <algorithm>

namespace reckon {

void ChangeIndex::record_delta(const MapDelta& delta) {
  const Epoch epoch = delta.stamp.epoch;
  if (delta.is_full_map()) *this = {.settings_epoch = epoch, .removal_epoch = epoch};
  if (delta.deleted_pool_ids && delta.deleted_pool_ids->empty()) {
    partial_settings_epoch = epoch;
    for (const PoolInfo& pool : delta.settings->pools) pools[pool.id] = epoch;
  } else if (delta.settings) {
    settings_epoch = epoch;
    pools.clear();
  }
  if (delta.retained_nodes) {
    removal_epoch = epoch;
    absl::erase_if(nodes,
                   [&](const auto& entry) { return !delta.retained_nodes->contains(entry.first); });
  }
  for (const NodeInfo& node : delta.nodes) nodes[node.id] = {epoch, epoch};
  for (const auto& [id, liveness] : delta.liveness) nodes[id].liveness = epoch;
}

bool ChangeIndex::matches_map(const ClusterMap& map) const {
  const Epoch epoch = map.get_epoch();
  return settings_epoch <= epoch && removal_epoch <= epoch && partial_settings_epoch <= epoch &&
         std::ranges::all_of(pools,
                             [&](const auto& entry) {
                               return map.find_pool(entry.first) != nullptr &&
                                      entry.second <= epoch;
                             }) &&
         std::ranges::equal(nodes, map.get_nodes(), [&](const auto& entry, const NodeInfo& node) {
           return entry.first == node.id && entry.second.info <= epoch &&
                  entry.second.liveness <= epoch;
         });
}

MapDelta ChangeIndex::make_merged_delta(const ClusterMap& map, Epoch base_epoch) const {
  MapDelta delta{
      .cluster_id = map.get_cluster_id(), .base = {.epoch = base_epoch}, .stamp = map.get_stamp()};
  if (std::max(settings_epoch, partial_settings_epoch) > base_epoch) {
    delta.settings = map.get_settings();
  }
  if (delta.settings && settings_epoch <= base_epoch &&
      delta.settings->min_client_level >= kRelease05FeatureLevel) {
    delta.deleted_pool_ids.emplace();
    std::erase_if(delta.settings->pools, [&](const PoolInfo& pool) {
      const auto entry = pools.find(pool.id);
      return entry == pools.end() || entry->second <= base_epoch;
    });
  }
  if (removal_epoch > base_epoch) delta.retained_nodes.emplace();
  for (const auto& [id, epochs] : nodes) {
    if (delta.retained_nodes) delta.retained_nodes->insert(delta.retained_nodes->end(), id);
    if (epochs.info > base_epoch) delta.nodes.push_back(*map.find_node(id));
    if (epochs.liveness > base_epoch) {
      delta.liveness.emplace_hint(delta.liveness.end(), id, map.get_liveness(id));
    }
  }
  return delta;
}

}  // namespace reckon
