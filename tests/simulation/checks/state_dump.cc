#include "simulation/checks/state_dump.h"

#include <spdlog/spdlog.h>

namespace reckon::simulation {
namespace {

std::string format_ranges(const RangeSet& set) {
  std::string text;
  for (const SequenceRange range : set.ranges) {
    text += fmt::format("({},{}]", range.after, range.through);
  }
  return text;
}

void log_activation(PgId pg, std::string_view kind, const Activation& activation) {
  std::string members;
  for (const Member& member : activation.members) {
    members += fmt::format(" node{}/boot{}", member.node_id, member.boot_id);
  }
  spdlog::info("pg {}: {} activation {} after {}:{}", pg, kind, activation.id,
               activation.start_after, members);
}

void log_record(PgId pg, const PgRecord& record) {
  log_activation(pg, "writable", record.writable);
  if (record.read_only) log_activation(pg, "read-only", *record.read_only);
  for (const Holder& holder : record.holders) {
    spdlog::info(
        "pg {}: holder node{} store_id={:x} ranges={} last_activation={} end={} purge_floor={}", pg,
        holder.node_id, holder.store_id, format_ranges(holder.ranges), holder.last_activation,
        holder.last_activation_end, record.purge_floor);
  }
}

void log_slot_table(PgId pg, const SlotTable& table) {
  for (size_t index = 0; index < table.slots.size(); ++index) {
    std::string holders;
    for (const SlotHolder& holder : table.slots[index].holders) {
      holders += fmt::format(" node{}", holder.node_id);
    }
    spdlog::info("pg {}: slot {} complete={}:{}", pg, index, table.slots[index].is_complete,
                 holders);
  }
}

void log_replicas(const SimulatedNode& node) {
  for (const PgId pg : node.get_store()->list_pgs()) {
    const ReplicaState& replica = node.get_store()->get_replica(pg);
    spdlog::info(
        "pg {}: replica {} activation={} committed={} end={} stages={} claims={} purge_floor={}",
        pg, node.get_name(), replica.activation, replica.committed, replica.get_end(),
        replica.stages.size(), format_ranges(replica.claims), replica.purge_floor);
  }
  for (const auto& [set, contents] : node.get_store()->get_shards().list_contents()) {
    spdlog::info("pg {}: slot {} on {} shard_count={} corrupt_count={}", set.get_replica_pg(),
                 set.get_shard_slot(), node.get_name(), contents.digest.version_count,
                 contents.corrupt_count);
  }
}

}  // namespace

void log_cluster_state(SimulatedCluster& cluster) {
  for (const SimulatedMonitor& monitor : cluster.get_monitors()) {
    spdlog::info("{}: running={} voting={} {}", monitor.get_name(), monitor.is_running(),
                 monitor.is_voting(),
                 monitor.is_running() ? monitor.get_monitor()->get_paxos_status().waiting_for : "");
  }
  const MapPointer map = cluster.get_latest_map();
  if (!map) {
    for (const SimulatedNode& node : cluster.get_nodes()) {
      if (node.is_running()) log_replicas(node);
    }
    return;
  }
  for (const PgId pg : list_all_pgs(*map)) {
    log_record(pg, *cluster.find_pg_record(pg));
    if (const SlotTable* const table = cluster.find_slot_table(pg)) log_slot_table(pg, *table);
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    const NodeLiveness liveness = map->get_liveness(node.get_id());
    const NodeInfo* const info = map->find_node(node.get_id());
    spdlog::info("{}: running={} up={} in={} lost={} boot_id={} store_id={:x}", node.get_name(),
                 node.is_running(), liveness.is_up, liveness.is_in, liveness.is_lost,
                 liveness.boot_id, info ? info->store_id : StoreId{});
    if (node.is_running()) log_replicas(node);
  }
}

}  // namespace reckon::simulation
