#include "monitor/rebuild/state_rebuild.h"

#include <bit>

#include "map/map_editor.h"
#include "map/placement.h"
#include "monitor/rebuild/pg_record_rebuild.h"
#include "monitor/state/lifecycle_edits.h"
#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

using ReplicasByPg = std::map<PgId, std::vector<ReportedReplica>>;

ReplicasByPg group_replicas(const StoreSurvey& survey) {
  ReplicasByPg replicas;
  for (const auto& [id, store] : survey.get_stores()) {
    for (const ReplicaSummary& summary : store.replicas) {
      replicas[summary.pg].push_back({id, store.report.node.store_id, &summary});
    }
  }
  return replicas;
}

// Adds the pools that are newer than every saved map, as when release 0.1 wrote the stores. Each pg
// is activated when its pool is created, so the stores show the pg count and the replica count.
void add_undefined_pools(MapSettings& settings, const ReplicasByPg& replicas_by_pg) {
  const PoolId first_undefined_id = settings.next_pool_id;
  for (const auto& [pg, replicas] : replicas_by_pg) {
    if (pg.pool < first_undefined_id) continue;
    if (pg.pool >= settings.next_pool_id) {
      settings.pools.push_back(
          {.id = pg.pool, .name = fmt::format("recovered-{}", pg.pool), .replica_count = 1});
      settings.next_pool_id = PoolId{pg.pool.value + 1};
    }
    PoolInfo& pool = settings.pools.back();
    pool.pg_count = std::bit_ceil(pg.index + 1);
    pool.replica_count = std::max<uint32_t>(
        pool.replica_count, rebuild_pg_record(replicas).record.writable.members.size());
  }
}

// A configuration file keeps the entries of removed monitors, so it supplies only the addresses.
Result<std::vector<MonitorInfo>> select_monitors(const MonitorOptions& options,
                                                 const ClusterMap& map) {
  constexpr size_t kMinMonitorCount = 3;
  std::vector<MonitorInfo> monitors;
  std::vector<MonitorId> member_ids;
  for (const MonitorInfo& member : map.get_monitors()) {
    member_ids.push_back(member.id);
    const auto entry = std::ranges::find(options.monitors, member.id, &MonitorInfo::id);
    if (entry == options.monitors.end()) continue;
    if (std::ranges::count(monitors, entry->address, &MonitorInfo::address) > 0) {
      return make_error(ErrorCode::InvalidArgument, "monitor address {} is repeated",
                        entry->address);
    }
    monitors.push_back(*entry);
  }
  if (std::ranges::count(member_ids, options.id) == 0) {
    return make_error(ErrorCode::InvalidArgument,
                      "monitor {} is not a member; run the command for one of monitors {}, and "
                      "pass this directory as --survivor",
                      options.id, fmt::join(member_ids, ", "));
  }
  if (monitors.size() < std::min(member_ids.size(), kMinMonitorCount)) {
    return make_error(ErrorCode::InvalidArgument,
                      "the members are monitors {}, but `monitors` has only {} entries; list the "
                      "address of each at the index of its id",
                      fmt::join(member_ids, ", "), options.monitors.size());
  }
  return monitors;
}

Result<MapDelta> rebuild_map(const RebuildOptions& options, const Survivor& survivor,
                             const StoreSurvey& survey, const ReplicasByPg& replicas, Epoch epoch) {
  MapDelta newest_map = make_full_delta(*survey.get_newest_map());
  add_undefined_pools(*newest_map.settings, replicas);
  const Result<MapPointer> base = apply_delta(nullptr, newest_map);
  RECKON_RETURN_IF_ERROR(base);

  // The last entries of the survivor's log may be an acknowledged removal that no node has saved.
  const MapPointer& logged_map = survivor.state.get_map();
  Result<std::vector<MonitorInfo>> monitors = select_monitors(
      options.monitor, logged_map->get_epoch() > (*base)->get_epoch() ? *logged_map : **base);
  RECKON_RETURN_IF_ERROR(monitors);

  MapEditor editor(*base);
  RECKON_RETURN_IF_ERROR(editor.set_monitors(std::move(*monitors)));
  // No process has this boot id, so one that still runs stops when it receives the map.
  const BootId boot_id{epoch.value};
  for (const auto& [id, store] : survey.get_stores()) {
    NodeInfo node = store.report.node;
    const NodeInfo* const known_node = (*base)->find_node(id);
    if (known_node != nullptr) {
      node.weight = known_node->weight;
      node.correction = known_node->correction;
    }
    RECKON_RETURN_IF_ERROR(editor.set_node(node));
    RECKON_RETURN_IF_ERROR(editor.set_liveness(
        id, {.boot_id = boot_id, .is_in = !known_node || (*base)->get_liveness(id).is_in}));
  }
  for (const NodeId id : survey.get_lost_node_ids()) {
    // Only lost nodes may have known of a lost node.
    if (editor.find_node(id) == nullptr) continue;
    RECKON_RETURN_IF_ERROR(editor.set_liveness(id, {.boot_id = boot_id, .is_lost = true}));
  }
  return editor.build_epoch_jump(epoch.value - (*base)->get_epoch().value);
}

Result<void> restore_key(ClusterRecord& record, const AccessKey& key) {
  std::vector<AccessKey>& keys = find_suspended_key(record, key.name) != nullptr
                                     ? record.suspended_access.keys
                                     : record.access_keys.keys;
  const auto position = std::ranges::lower_bound(keys, key.name, {}, &AccessKey::name);
  if (position == keys.end() || position->name != key.name) {
    keys.insert(position, key);
  } else if (position->role == key.role) {
    position->secret = key.secret;
  } else {
    return make_error(ErrorCode::InvalidArgument,
                      "key \"{}\" has another role than the option that names its file", key.name);
  }
  return {};
}

std::set<std::string> list_trusted_keys(const RebuildOptions& options, const StoreSurvey& survey) {
  std::set<std::string> names{options.monitor.monitor_key.name};
  for (const AccessKey& key : options.restored_keys) names.insert(key.name);
  for (const auto& [id, store] : survey.get_stores()) names.insert(store.key_name);
  return names;
}

Result<StateChange> rebuild_admin_state(const RebuildOptions& options, const Survivor& survivor,
                                        const StoreSurvey& survey, MapDelta map) {
  const uint64_t first_value = map.stamp.epoch.value;
  Result<ClusterRecord> merged = merge_access_keys(options, survivor);
  RECKON_RETURN_IF_ERROR(merged);
  ClusterRecord& cluster = *merged;
  // Nothing proves that the survivor has the last revocation: every directory may be a backup.
  suspend_access(cluster, list_trusted_keys(options, survey));
  disable_lifecycle_rules(cluster.buckets, *map.settings);
  cluster.access_keys.version = first_value;
  cluster.buckets.version = first_value;
  cluster.boot_id_floor = BootId{first_value};
  cluster.min_witness_count = map.nodes.size();
  cluster.changed_witnesses.reset();

  StateChange change{.cluster_record = std::move(cluster)};
  for (const NodeInfo& node : map.nodes) {
    const NodeRecord record = survivor.state.get_node_record(node.id);
    change.node_records[node.id] = {.is_drained = record.is_drained,
                                    .mount_point = record.mount_point};
  }
  change.map_delta = std::move(map);
  return change;
}

// An earlier request may have been executed in the lost history, so it must not be executed again.
ChangeLog rebuild_change_log(const Survivor& survivor, Epoch epoch) {
  ChangeLog log = survivor.state.get_change_log();
  log.last_dropped_number = epoch.value - 1;
  log.next_number = epoch.value;
  return log;
}

// Returns an activation of `pg` that is later than `rebuilt` and whose members are all lost, if
// there is evidence of one. Its writes are on no store that has reported.
std::optional<Activation> find_lost_activation(const Survivor& survivor, const StoreSurvey& survey,
                                               PgId pg, const Activation& rebuilt) {
  const ClusterMap& map = *survey.get_newest_map();
  const PgRecord* const record = survivor.state.get_pg_records().find_record(pg);
  Activation activation = record ? record->writable : Activation{};
  if (activation.members.empty() && rebuilt.members.empty()) {
    activation = {{map.get_epoch(), 1}, get_members(map, compute_target_set(map, pg))};
  }
  const bool is_lost = std::ranges::none_of(activation.members, [&](const Member& member) {
    const auto store = survey.get_stores().find(member.node_id);
    return store != survey.get_stores().end() &&
           store->second.report.node.store_id == member.store_id;
  });
  if (is_lost && !activation.members.empty() && activation.id > rebuilt.id) return activation;
  return std::nullopt;
}

void summarize_changes(RebuildSummary& summary, const ClusterMap& old_map, const ClusterMap& map) {
  for (const PoolInfo& pool : map.get_pools()) {
    if (!old_map.find_pool(pool.id)) summary.added_pools.push_back(pool.name);
    if (pool.lifecycle) summary.lifecycle_pools.push_back(pool.name);
  }
  for (const PoolInfo& pool : old_map.get_pools()) {
    if (!map.find_pool(pool.id)) summary.deleted_pools.push_back(pool.name);
  }
  for (const NodeInfo& node : map.get_nodes()) {
    if (!old_map.find_node(node.id)) summary.added_node_ids.insert(node.id);
  }
}

}  // namespace

Result<ClusterRecord> merge_access_keys(const RebuildOptions& options, const Survivor& survivor) {
  ClusterRecord record = survivor.state.get_cluster_record();
  RECKON_RETURN_IF_ERROR(restore_key(record, options.monitor.monitor_key));
  for (const AccessKey& key : options.restored_keys) {
    RECKON_RETURN_IF_ERROR(restore_key(record, key));
  }
  return record;
}

Result<RebuiltState> rebuild_state(const RebuildOptions& options, const Survivor& survivor,
                                   const StoreSurvey& survey, uint64_t rebuild_number) {
  const Epoch epoch{rebuild_number * kEpochsPerRebuild};
  ReplicasByPg replicas = group_replicas(survey);
  Result<MapDelta> map = rebuild_map(options, survivor, survey, replicas, epoch);
  RECKON_RETURN_IF_ERROR(map);
  Result<StateChange> change = rebuild_admin_state(options, survivor, survey, std::move(*map));
  RECKON_RETURN_IF_ERROR(change);
  ReplicatedState state;
  RECKON_RETURN_IF_ERROR(state.apply_command(std::move(*change)));
  state.set_change_log(rebuild_change_log(survivor, epoch));

  RebuildSummary summary{.survivor_epoch = survivor.committed_map->get_epoch(),
                         .epoch = epoch,
                         .reached_node_count = survey.get_stores().size(),
                         .monitors = state.get_map()->get_settings().monitors,
                         .suspension_warning = describe_suspended_access(state)};
  summarize_changes(summary, *survivor.committed_map, *state.get_map());
  for (const PoolInfo& pool : state.get_map()->get_pools()) {
    for (PgId pg{pool.id, 0}; pg.index < pool.pg_count; ++pg.index) {
      auto [record, is_complete] = rebuild_pg_record(replicas[pg]);
      if (auto lost = find_lost_activation(survivor, survey, pg, record.writable)) {
        // No seal quorum exists, so the pg refuses operations instead of serving older versions.
        record.writable = std::move(*lost);
        for (const Member& member : record.writable.members) {
          record.holders.push_back({member.node_id, member.store_id, {}, record.writable.id});
        }
        is_complete = false;
      }
      record.version = epoch.value;
      state.set_pg_record(pg, std::move(record));
      ++summary.pg_count;
      if (!is_complete && pool.phase != PoolPhase::Fencing) summary.incomplete_pgs.push_back(pg);
    }
  }
  return RebuiltState{std::move(state), std::move(summary)};
}

}  // namespace reckon
