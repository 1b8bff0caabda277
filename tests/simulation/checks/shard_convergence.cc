#include "simulation/checks/shard_convergence.h"

#include "map/slot_placer.h"
#include "simulation/checks/convergence.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

constexpr ErrorCode kUnconverged = ErrorCode::Unavailable;

Store& get_primary_store(SimulatedCluster& cluster, PgId pg) {
  return *cluster.get_node(cluster.find_pg_record(pg)->writable.members.front().node_id)
              .get_store();
}

// Returns null unless the current holder of `slot` is running and up.
Store* find_holder_store(SimulatedCluster& cluster, const Slot& slot) {
  const auto [node_id, store_id] = slot.holders.front();
  if (!is_store_up(*cluster.get_latest_map(), node_id, store_id)) return nullptr;
  Store* const store = cluster.get_node(node_id).get_store();
  return store != nullptr && store->get_store_id() == store_id ? store : nullptr;
}

Result<void> check_pg_encoding(SimulatedCluster& cluster, const PoolCoding& coding, PgId pg) {
  for (const auto& [row_pg, key, info] : list_all_objects(get_primary_store(cluster, pg), pg)) {
    const KeySpace space = get_key_space(key);
    if ((space == KeySpace::Object || space == KeySpace::Chunk) &&
        info.kind == ObjectKind::Inline && info.size_bytes >= coding.min_coded_size_bytes &&
        !info.is_coded() && !info.is_disputed && !info.expiry_time) {
      return make_error(kUnconverged, "version {} of pg {} is not coded", info.get_version(), pg);
    }
  }
  return {};
}

Result<void> check_slot_targets(const SlotTable& table, const SlotTargets& targets, PgId pg) {
  for (const Slot& slot : table.slots) {
    if (std::ranges::count(targets, slot.holders.front().node_id) == 0) {
      return make_error(kUnconverged, "node{} holds a slot of pg {}, but is no target",
                        slot.holders.front().node_id, pg);
    }
  }
  return {};
}

Result<void> check_node_sets(SimulatedCluster& cluster, const SimulatedNode& node) {
  Store& store = *node.get_store();
  for (const PgId set : store.get_shards().list_sets()) {
    const SlotTable* const table = cluster.find_slot_table(set.get_replica_pg());
    if (table == nullptr ||
        table->slots.at(set.get_shard_slot()).holders.front().store_id != store.get_store_id()) {
      return make_error(kUnconverged, "{} has the stray shard set {}", node.get_name(), set);
    }
  }
  return {};
}

}  // namespace

Result<void> check_pg_shards(SimulatedCluster& cluster, PgId pg) {
  if (!cluster.get_latest_map()->find_pool(pg.pool)->coding) return {};
  const VersionDigest digest = get_primary_store(cluster, pg).get_contents(pg).locator_digest;
  const SlotTable* const table = cluster.find_slot_table(pg);
  if (table == nullptr) return make_error(kUnconverged, "pg {} has no slot table", pg);
  for (size_t index = 0; index < table->slots.size(); ++index) {
    Store* const store = find_holder_store(cluster, table->slots[index]);
    if (store == nullptr || !table->slots[index].is_verified()) {
      return make_error(kUnconverged, "slot {} of pg {} is not verified on a running store", index,
                        pg);
    }
    const ShardSetContents contents = store->get_shards().list_contents()[pg.get_shard_set(index)];
    if (contents.digest != digest || contents.corrupt_count > 0) {
      return make_error(kUnconverged, "slot {} of pg {} has {} shards, {} corrupt, for {} locators",
                        index, pg, contents.digest.version_count, contents.corrupt_count,
                        digest.version_count);
    }
  }
  return {};
}

Result<void> check_shard_convergence(SimulatedCluster& cluster) {
  RECKON_RETURN_IF_ERROR(check_convergence(cluster));
  const MapPointer map = cluster.get_latest_map();
  for (const PoolInfo& pool : map->get_pools()) {
    if (!pool.coding) continue;
    const SlotPlacer placer(*map, pool.failure_domain, pool.coding->profile);
    for (const PgId pg : list_pg_ids(pool)) {
      RECKON_RETURN_IF_ERROR(check_pg_shards(cluster, pg));
      RECKON_RETURN_IF_ERROR(check_pg_encoding(cluster, *pool.coding, pg));
      RECKON_RETURN_IF_ERROR(
          check_slot_targets(*cluster.find_slot_table(pg), placer.compute_targets(pg), pg));
    }
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_running()) RECKON_RETURN_IF_ERROR(check_node_sets(cluster, node));
  }
  return {};
}

}  // namespace reckon::simulation
