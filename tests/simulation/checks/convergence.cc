#include "simulation/checks/convergence.h"

#include "pg/context/layout_check.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

constexpr ErrorCode kPending = ErrorCode::Unavailable;

Result<void> check_servers(SimulatedCluster& cluster, const ClusterMap& map) {
  for (const MonitorInfo& member : map.get_monitors()) {
    const SimulatedMonitor& monitor = cluster.get_monitors().at(member.id.value);
    if (!monitor.is_running()) return make_error(kPending, "{} is not running", monitor.get_name());
    if (!monitor.is_voting()) {
      return make_error(kPending, "{} does not vote: {}", monitor.get_name(),
                        monitor.get_monitor()->get_paxos_status().waiting_for);
    }
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    const NodeLiveness liveness = map.get_liveness(node.get_id());
    if (!node.is_running() && (liveness.is_lost || !map.find_node(node.get_id()))) continue;
    if (!liveness.is_up) return make_error(kPending, "{} is down", node.get_name());
    if (liveness.is_slow) return make_error(kPending, "{} is slow", node.get_name());
    if (!node.get_map() || node.get_map()->get_epoch() != map.get_epoch()) {
      return make_error(kPending, "{} is not at epoch {}", node.get_name(), map.get_epoch());
    }
  }
  return {};
}

std::vector<std::pair<std::string, ObjectInfo>> list_live_objects(Store& store, PgId pg) {
  std::vector<std::pair<std::string, ObjectInfo>> objects;
  for (IndexedObject& object : list_all_objects(store, pg)) {
    if (object.info.exists()) objects.emplace_back(std::move(object.key), std::move(object.info));
  }
  return objects;
}

Result<void> check_pg_placement(SimulatedCluster& cluster, const ClusterMap& map, PgId pg) {
  RECKON_RETURN_IF_ERROR(check_pg_replication(cluster, pg));
  const PgRecord& record = *cluster.find_pg_record(pg);
  if (record.read_only ||
      record.writable.members != get_members(map, compute_replica_set(map, pg))) {
    return make_error(kPending, "pg {} is not writable on its replica set", pg);
  }
  if (record.holders.size() != record.writable.members.size()) {
    return make_error(kPending, "pg {} has {} holders", pg, record.holders.size());
  }
  return {};
}

Result<void> check_identical_replicas(SimulatedCluster& cluster, PgId pg) {
  const ReplicaSet replica_set = cluster.get_replica_set(pg);
  Store& primary = *cluster.get_node(replica_set.front()).get_store();
  for (const NodeId id : replica_set) {
    Store& store = *cluster.get_node(id).get_store();
    const ReplicaState& replica = store.get_replica(pg);
    if (!replica.pending.empty() || !replica.stages.empty()) {
      return make_error(kPending, "node{} has pending entries or stages of pg {}", id, pg);
    }
    for (const IndexedObject& object : list_all_objects(store, pg)) {
      RECKON_ASSERT(is_key_in_pg(*cluster.get_latest_map(), pg, object.key),
                    "P8: sequence {} of pg {} on node{} has a key of another pg",
                    object.info.sequence, pg, id);
    }
    if (replica.committed != primary.get_replica(pg).committed ||
        list_live_objects(store, pg) != list_live_objects(primary, pg)) {
      return make_error(kPending, "node{} differs from the primary of pg {}", id, pg);
    }
  }
  return {};
}

Result<void> check_node_pgs(SimulatedCluster& cluster, const SimulatedNode& node) {
  if (!node.get_storage_node()->get_pg_host()->list_peering_pgs().empty()) {
    return make_error(kPending, "{} has a pg that is peering", node.get_name());
  }
  for (const PgId pg : node.get_store()->list_pgs()) {
    if (is_outside_layout(*node.get_map(), pg) ||
        std::ranges::count(cluster.get_replica_set(pg), node.get_id()) == 0) {
      return make_error(kPending, "{} has a stray copy of pg {}", node.get_name(), pg);
    }
    if (node.get_store()->is_migrating(pg)) {
      return make_error(kPending, "{} is migrating the rows of pg {}", node.get_name(), pg);
    }
  }
  return {};
}

}  // namespace

Result<void> check_pg_replication(SimulatedCluster& cluster, PgId pg) {
  const PgRecord* const record = cluster.find_pg_record(pg);
  if (!record || record->writable.members.empty()) {
    return make_error(kPending, "pg {} has no activation", pg);
  }
  const SequenceRange history{0, record->writable.start_after};
  for (const Member& member : record->writable.members) {
    const SimulatedNode& node = cluster.get_node(member.node_id);
    if (!node.is_running_as(member) ||
        node.get_store()->get_replica(pg).activation != record->writable.id) {
      return make_error(kPending, "{} is not in activation {} of pg {}", node.get_name(),
                        record->writable.id, pg);
    }
    if (!node.get_store()->get_replica(pg).claims.contains(history) ||
        !record->find_holder(member.store_id)->ranges.contains(history)) {
      return make_error(kPending, "{} lacks part of pg {}", node.get_name(), pg);
    }
  }
  return {};
}

Result<void> check_convergence(SimulatedCluster& cluster) {
  const MapPointer map = cluster.get_latest_map();
  if (!map) return make_error(kPending, "no monitor has a map");
  RECKON_RETURN_IF_ERROR(check_servers(cluster, *map));
  for (const PoolInfo& pool : map->get_pools()) {
    if (pool.conversion || pool.replica_change) {
      return make_error(kPending, "pool {} is being converted", pool.id);
    }
    if (get_pg_count(pool) < get_target_pg_count(pool)) {
      return make_error(kPending, "pool {} has split into only {} of {} pgs", pool.id,
                        get_pg_count(pool), get_target_pg_count(pool));
    }
  }
  const std::vector<PgId> pgs = list_all_pgs(*map);
  for (const PgId pg : pgs) RECKON_RETURN_IF_ERROR(check_pg_placement(cluster, *map, pg));
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_running()) RECKON_RETURN_IF_ERROR(check_node_pgs(cluster, node));
  }
  for (const PgId pg : pgs) RECKON_RETURN_IF_ERROR(check_identical_replicas(cluster, pg));
  return {};
}

Result<void> check_chunk_collection(SimulatedCluster& cluster) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    for (const PgId pg : node.get_store()->list_pgs()) {
      if (node.get_store()->is_migrating(pg)) {
        return make_error(kPending, "{} is migrating the rows of pg {}", node.get_name(), pg);
      }
      int64_t excess_bytes = 0;
      for (const auto& [key, info] : list_live_objects(*node.get_store(), pg)) {
        if (get_key_space(key) == KeySpace::Upload) {
          return make_error(kPending, "pg {} has an upload marker at sequence {}", pg,
                            info.sequence);
        }
        if (get_key_space(key) == KeySpace::Chunk) excess_bytes += info.size_bytes;
        if (info.kind == ObjectKind::Manifest) excess_bytes -= info.size_bytes;
      }
      if (excess_bytes != 0) {
        return make_error(kPending, "pg {} has {} bytes of unreferenced chunks", pg, excess_bytes);
      }
    }
  }
  return {};
}

Result<void> check_all_disks(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_running()) RECKON_RETURN_IF_ERROR(check_disk_integrity(node));
  }
  return {};
}

}  // namespace reckon::simulation
