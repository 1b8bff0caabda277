#include "monitor/rebuild/state_rebuild.h"

#include <bit>

#include "map/feature_level.h"
#include "map/map_editor.h"
#include "map/placement.h"
#include "map/zone_rules.h"
#include "monitor/rebuild/pg_record_rebuild.h"
#include "monitor/rebuild/slot_table_rebuild.h"
#include "monitor/rebuild/split_rebuild.h"
#include "monitor/state/lifecycle_edits.h"
#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

// No node may have seen the lost history's last epoch jumps, each of which skipped kMaxPoolCount
// ids. This exceeds 32 of them, and lies halfway between the ids that follow any more.
constexpr uint32_t kSkippedPoolIdCount = 32 * kMaxPoolCount + kMaxPoolCount / 2;

using ReplicasByPg = std::map<PgId, std::vector<ReportedReplica>>;
using ShardSetsByPg = std::map<PgId, std::vector<ReportedShardSet>>;

ReplicasByPg group_replicas(const StoreSurvey& survey) {
  ReplicasByPg replicas;
  for (const auto& [id, store] : survey.get_stores()) {
    for (const ReplicaSummary& summary : store.replicas) {
      replicas[summary.pg].push_back({id, store.report.node.store_id, &summary});
    }
  }
  return replicas;
}

ShardSetsByPg group_shard_sets(const StoreSurvey& survey) {
  ShardSetsByPg sets;
  for (const auto& [id, store] : survey.get_stores()) {
    for (const auto& [set, shard_count] : store.shard_counts) {
      if (!set.is_shard_set()) continue;
      sets[set.get_replica_pg()].push_back(
          {{id, store.report.node.store_id}, set.get_shard_slot(), shard_count});
    }
  }
  return sets;
}

// Gives a pool the code of its shards if no map has it. The other settings are unknown, so the pool
// encodes nothing until the operator sets them.
void add_undefined_codes(MapSettings& settings, const StoreSurvey& survey) {
  for (const auto& [id, store] : survey.get_stores()) {
    for (const auto& [pool_id, profile] : store.profiles) {
      const auto pool = std::ranges::find(settings.pools, pool_id, &PoolInfo::id);
      if (pool == settings.pools.end() || pool->coding) continue;
      pool->coding = {.profile = profile, .encode_after = PoolCoding::kMaxEncodeAfter};
      settings.feature_level = std::max(settings.feature_level, kRelease05FeatureLevel);
    }
  }
}

// Adds the pools that no map knows, as when release 0.1 wrote the stores or a cold start lost their
// creation. Each pg is activated when its pool is created, so the stores show the pg count, and the
// replica count but for the lost nodes.
void add_undefined_pools(MapSettings& settings, const ReplicasByPg& replicas_by_pg,
                         size_t lost_node_count) {
  const MapSettings known = settings;
  for (const auto& [pg, replicas] : replicas_by_pg) {
    if (known.is_pool_deleted(pg.pool) ||
        std::ranges::binary_search(known.pools, pg.pool, {}, &PoolInfo::id)) {
      continue;
    }
    auto position = std::ranges::lower_bound(settings.pools, pg.pool, {}, &PoolInfo::id);
    if (position == settings.pools.end() || position->id != pg.pool) {
      position = settings.pools.insert(
          position,
          {.id = pg.pool, .name = fmt::format("recovered-{}", pg.pool), .replica_count = 1});
      settings.next_pool_id = std::max(settings.next_pool_id, PoolId{pg.pool.value + 1});
    }
    PoolInfo& pool = *position;
    pool.pg_count =
        std::max(pool.pg_count, std::bit_ceil((pg.get_hash_prefix() >> pg.get_split_depth()) + 1));
    const size_t member_count = rebuild_pg_record(replicas).record.writable.members.size();
    pool.replica_count = std::max<size_t>(
        {pool.replica_count, member_count,
         std::min<size_t>(member_count + lost_node_count, PoolInfo{}.replica_count)});
  }
}

// The survivor's splits count too: all stores of a child may be lost, and only its record shows
// that the parent's stores lack its writes.
void adopt_splits(MapSettings& settings, const ReplicasByPg& replicas_by_pg,
                  const ClusterMap& survivor_map) {
  for (PoolInfo& pool : settings.pools) {
    const auto first = replicas_by_pg.lower_bound({pool.id, 0});
    for (auto entry = first; entry != replicas_by_pg.end() && entry->first.pool == pool.id;
         ++entry) {
      adopt_split(pool, entry->first);
    }
    const PoolInfo* const known_pool = survivor_map.find_pool(pool.id);
    if (known_pool != nullptr && known_pool->name == pool.name) {
      for (const PgId pg : list_pg_ids(*known_pool)) adopt_split(pool, pg);
    }
    settings.min_client_level = std::max(settings.min_client_level, pool.get_client_level());
  }
  settings.feature_level = std::max(settings.feature_level, settings.min_client_level);
}

// Returns the pg of `map` that has the first key hash of `pg`, or `pg` if `map` has none.
PgId find_overlapping_pg(const ClusterMap& map, PgId pg) {
  const PoolInfo* const pool = map.find_pool(pg.pool);
  const std::vector<PgId> pgs =
      pool != nullptr ? list_overlapping_pgs(*pool, pg) : std::vector<PgId>();
  return pgs.empty() ? pg : pgs.front();
}

// Applies the change of `field` from `before` to `after`, if any.
template <typename T, typename Field>
void apply_field_change(T& target, const T& before, const T& after, Field T::* field) {
  if (before.*field != after.*field) target.*field = after.*field;
}

// The last entries of the survivor's log may have been acknowledged, or may never have committed.
// This applies those of their changes that give up no data in either case.
void apply_logged_changes(MapDelta& map, const Survivor& survivor) {
  const ClusterMap& before = *survivor.committed_map;
  const ClusterMap& after = *survivor.state.get_map();
  if (after.get_epoch() <= map.stamp.epoch) return;
  MapSettings& settings = *map.settings;
  apply_field_change(settings, before.get_settings(), after.get_settings(),
                     &MapSettings::is_in_maintenance);
  settings.feature_level = std::max(settings.feature_level, after.get_feature_level());
  settings.min_client_level =
      std::max(settings.min_client_level, after.get_settings().min_client_level);
  for (PoolInfo& pool : settings.pools) {
    const PoolInfo* const old_pool = before.find_pool(pool.id);
    const PoolInfo* const new_pool = after.find_pool(pool.id);
    if (old_pool == nullptr || new_pool == nullptr) continue;
    apply_field_change(pool, *old_pool, *new_pool, &PoolInfo::is_protected);
    apply_field_change(pool, *old_pool, *new_pool, &PoolInfo::quota_bytes);
    apply_field_change(pool, *old_pool, *new_pool, &PoolInfo::has_reached_quota);
    apply_field_change(pool, *old_pool, *new_pool, &PoolInfo::coding);
    apply_field_change(pool, *old_pool, *new_pool, &PoolInfo::is_autoscaled);
    pool.target_split_depth = std::max(pool.target_split_depth, new_pool->target_split_depth);
  }
  for (const PoolInfo& pool : after.get_pools()) {
    if (pool.id != settings.next_pool_id ||
        std::ranges::count(settings.pools, pool.name, &PoolInfo::name) > 0) {
      continue;
    }
    settings.pools.push_back(pool);
    ++settings.next_pool_id.value;
  }
  for (NodeInfo& node : map.nodes) {
    const NodeInfo* const old_node = before.find_node(node.id);
    const NodeInfo* const new_node = after.find_node(node.id);
    if (old_node == nullptr || new_node == nullptr) continue;
    apply_field_change(node, *old_node, *new_node, &NodeInfo::weight);
    apply_field_change(node, *old_node, *new_node, &NodeInfo::correction);
  }
}

// A node saves only maps that list it, so a newer map without it follows its removal.
bool is_node_removed(const StoreSurvey& survey, NodeId id) {
  const auto store = survey.get_stores().find(id);
  return store != survey.get_stores().end() && store->second.has_saved_map &&
         survey.is_outside_cluster(store->second);
}

// A drained node is out, so a map after the survivor's in which it is in follows a cancellation.
bool is_drain_cancelled(const Survivor& survivor, const StoreSurvey& survey, NodeId id) {
  const ClusterMap& map = *survey.get_newest_map();
  return map.get_liveness(id).is_in && (survey.is_survivor_map_superseded() ||
                                        map.get_epoch() > survivor.state.get_map()->get_epoch());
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
  add_undefined_pools(*newest_map.settings, replicas, survey.get_lost_node_ids().size());
  if (!survey.is_survivor_map_superseded()) apply_logged_changes(newest_map, survivor);
  add_undefined_codes(*newest_map.settings, survey);
  adopt_splits(*newest_map.settings, replicas, *survivor.state.get_map());
  const Result<MapPointer> base = apply_delta(nullptr, newest_map);
  RECKON_RETURN_IF_ERROR(base);

  // The last entries of the survivor's log may be an acknowledged removal that no node has saved.
  const MapPointer& logged_map = survivor.state.get_map();
  const bool is_log_newer =
      !survey.is_survivor_map_superseded() && logged_map->get_epoch() > (*base)->get_epoch();
  Result<std::vector<MonitorInfo>> monitors =
      select_monitors(options.monitor, is_log_newer ? *logged_map : **base);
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
    const Result<std::string> zone = resolve_node_zone(editor, node);
    RECKON_RETURN_IF_ERROR(zone);
    node.zone = *zone;
    RECKON_RETURN_IF_ERROR(editor.set_node(node));
    RECKON_RETURN_IF_ERROR(editor.move_rack(node.rack, node.zone));
    RECKON_RETURN_IF_ERROR(editor.set_liveness(
        id,
        {.boot_id = boot_id,
         .is_in = known_node ? (*base)->get_liveness(id).is_in : !is_node_removed(survey, id)}));
  }
  for (const NodeId id : survey.get_lost_node_ids()) {
    // Only lost nodes may have known of a lost node.
    if (editor.find_node(id) == nullptr) continue;
    RECKON_RETURN_IF_ERROR(editor.set_liveness(id, {.boot_id = boot_id, .is_lost = true}));
  }
  return editor.build_epoch_jump(epoch.value - (*base)->get_epoch().value, kSkippedPoolIdCount);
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

// A node that was stopped during a key rotation still presents the revoked key, so the nodes vouch
// for a key only if all of them use it.
Result<std::set<std::string>> list_trusted_keys(const RebuildOptions& options,
                                                const StoreSurvey& survey) {
  std::set<std::string> names{options.monitor.monitor_key.name};
  for (const AccessKey& key : options.restored_keys) names.insert(key.name);
  std::set<std::string> member_keys;
  std::set<std::string> other_keys;
  for (const auto& [id, store] : survey.get_stores()) {
    (survey.is_outside_cluster(store) ? other_keys : member_keys).insert(store.key_name);
  }
  const std::set<std::string>& node_keys = member_keys.empty() ? other_keys : member_keys;
  if (node_keys.size() <= 1) {
    names.insert(node_keys.begin(), node_keys.end());
  } else if (std::ranges::find_first_of(node_keys, names) == node_keys.end()) {
    return make_error(ErrorCode::Unsafe,
                      "the storage nodes use the keys {}, and one may have been revoked; pass "
                      "--node-config with the file of each that is valid",
                      fmt::join(node_keys, ", "));
  }
  return names;
}

// A later rebuild may have continued from an older clock than the survivor's, which would then step
// past the times that nodes have stored since. One that no node has served under has stored none.
ClockValues rebuild_clocks(const Survivor& survivor, const StoreSurvey& survey) {
  Epoch last_epoch = survey.get_newest_map()->get_epoch();
  for (const auto& [id, store] : survey.get_stores()) {
    for (const ReplicaSummary& replica : store.replicas)
      last_epoch = std::max(last_epoch, replica.activation.epoch);
  }
  const uint64_t rebuild_number = get_rebuild_number(last_epoch);
  ClockValues clocks = survivor.state.get_cluster_record().clocks;
  if (rebuild_number <= get_rebuild_number(survivor.committed_map->get_epoch())) return clocks;
  const auto known = survivor.expiry_run_times.find(rebuild_number);
  clocks.expiry_run_time = std::min<Duration>(
      clocks.expiry_run_time, known == survivor.expiry_run_times.end() ? 1ns : known->second);
  return clocks;
}

Result<StateChange> rebuild_admin_state(const RebuildOptions& options, const Survivor& survivor,
                                        const StoreSurvey& survey, MapDelta map) {
  const uint64_t first_value = map.stamp.epoch.value;
  Result<ClusterRecord> merged = merge_access_keys(options, survivor);
  RECKON_RETURN_IF_ERROR(merged);
  ClusterRecord& cluster = *merged;
  const Result<std::set<std::string>> trusted_keys = list_trusted_keys(options, survey);
  RECKON_RETURN_IF_ERROR(trusted_keys);
  // A forked survivor may have given a pool's id to another pool.
  for (const PoolInfo& pool : map.settings->pools) {
    const PoolInfo* const known_pool = survivor.state.get_map()->find_pool(pool.id);
    if (known_pool != nullptr && known_pool->name != pool.name) {
      cluster.buckets.settings.erase(pool.id);
    }
  }
  // Nothing proves that the survivor has the last revocation: every directory may be a backup.
  suspend_access(cluster, *trusted_keys);
  disable_lifecycle_rules(cluster.buckets, *map.settings);
  cluster.access_keys.version = first_value;
  cluster.clocks = rebuild_clocks(survivor, survey);
  cluster.buckets.version = first_value;
  cluster.boot_id_floor = BootId{first_value};
  cluster.min_witness_count = map.nodes.size();
  cluster.changed_witnesses.reset();

  StateChange change{.cluster_record = std::move(cluster)};
  for (const NodeInfo& node : map.nodes) {
    const NodeRecord record = survivor.state.get_node_record(node.id);
    change.node_records[node.id] = {
        .is_drained = (record.is_drained && !is_drain_cancelled(survivor, survey, node.id)) ||
                      is_node_removed(survey, node.id),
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

// Returns whether all copies of some write of `pool` may be lost or quarantined, and at least one
// of them quarantined.
bool may_need_quarantine(const StoreSurvey& survey, const PoolInfo& pool) {
  std::set<NodeId> node_ids = survey.get_quarantine_node_ids();
  if (node_ids.empty() || pool.phase == PoolPhase::Fencing) return false;
  node_ids.insert(survey.get_lost_node_ids().begin(), survey.get_lost_node_ids().end());
  return node_ids.size() >= get_min_replica_count(pool);
}

// Returns an activation of `pg` that is later than `rebuilt` and that none of `replicas` has, if
// there is evidence of one. Its writes are on no store that has reported.
std::optional<Activation> find_lost_activation(const Survivor& survivor, const StoreSurvey& survey,
                                               PgId pg, std::span<const ReportedReplica> replicas,
                                               const Activation& rebuilt, bool has_shards) {
  const PgRecord* const record = survivor.state.get_pg_records().find_record(
      find_overlapping_pg(*survivor.state.get_map(), pg));
  if (record != nullptr && !record->writable.members.empty() && !survey.is_survivor_forked()) {
    // Each member stages an activation before it is proposed, and drops it only for a later one.
    const bool is_reported = std::ranges::any_of(replicas, [&](const ReportedReplica& replica) {
      return replica.summary->has_activation(record->writable.id);
    });
    if (is_reported || record->writable.id <= rebuilt.id) return std::nullopt;
    return record->writable;
  }
  const ClusterMap& map = *survey.get_newest_map();
  Activation activation{{map.get_epoch(), 1},
                        get_members(map, compute_target_set(map, find_overlapping_pg(map, pg)))};
  if (!rebuilt.members.empty() || activation.members.empty()) return std::nullopt;
  const bool is_lost = std::ranges::none_of(activation.members, [&](const Member& member) {
    const auto store = survey.get_stores().find(member.node_id);
    return store != survey.get_stores().end() &&
           store->second.report.node.store_id == member.store_id;
  });
  if (is_lost || has_shards || may_need_quarantine(survey, *map.find_pool(pg.pool)))
    return activation;
  return std::nullopt;
}

bool has_version_without_intact_copy(std::span<const ReportedReplica> replicas) {
  RangeSet versions;
  for (const ReportedReplica& replica : replicas) versions.add(replica.summary->corrupt_versions);
  for (const ReportedReplica& replica : replicas)
    versions.remove(replica.summary->list_intact_ranges());
  return !versions.is_empty();
}

// Returns the summary with the best count of the locators, or null. A former member, or one that is
// recovering, may still have locators that were deleted since. The latter counts only if no member
// has the whole history. An ancestor has those of other pgs too.
const ReplicaSummary* select_locator_summary(std::span<const ReportedReplica> replicas,
                                             const Activation& activation) {
  const auto get_rank = [&](const ReplicaSummary& summary) {
    // `locator_digest` omits the staged entries.
    const bool has_whole_history =
        summary.activation == activation.id && summary.has_whole_log(activation.id) &&
        summary.list_intact_ranges().contains(SequenceRange{0, activation.start_after});
    return std::tuple(has_whole_history, summary.pg.get_split_depth(),
                      summary.locator_digest.version_count);
  };
  const ReplicaSummary* best = nullptr;
  for (const ReportedReplica& replica : replicas) {
    if (activation.find_member(replica.store_id) == nullptr) continue;
    if (best == nullptr || get_rank(*replica.summary) > get_rank(*best)) best = replica.summary;
  }
  return best;
}

// Returns the sets that may have shards of `pg`, which is in `pool` or has split.
std::vector<ReportedShardSet> collect_overlapping_sets(const PoolInfo& pool, PgId pg,
                                                       const ShardSetsByPg& sets_by_pg) {
  std::vector<ReportedShardSet> sets = collect_reports(sets_by_pg, pg);
  if (has_pg(pool, pg)) return sets;
  for (const auto& [other_pg, other_sets] : sets_by_pg) {
    if (pg.is_ancestor_of(other_pg)) std::ranges::copy(other_sets, std::back_inserter(sets));
  }
  return sets;
}

// Requires the rebuilt pg records. Adds the pgs whose shards were on lost nodes to `summary`.
void rebuild_slot_tables(ReplicatedState& state, RebuildSummary& summary, const StoreSurvey& survey,
                         const ReplicasByPg& replicas_by_pg, const ShardSetsByPg& sets_by_pg) {
  const ClusterMap& map = *state.get_map();
  std::set<PgId> incomplete_pgs(summary.incomplete_pgs.begin(), summary.incomplete_pgs.end());
  for (const PoolInfo& pool : map.get_pools()) {
    if (!pool.coding) continue;
    const SlotPlacer placer(map, pool.failure_domain, pool.coding->profile);
    for (const PgId pg : list_pg_ids(pool)) {
      state.set_slot_table(pg, rebuild_slot_table(map, pool, collect_reports(sets_by_pg, pg),
                                                  placer.compute_targets(pg)));
      if (survey.get_lost_node_ids().empty() || pool.phase == PoolPhase::Fencing) continue;
      const ReplicaSummary* const source = select_locator_summary(
          collect_reports(replicas_by_pg, pg), state.get_pg_records().find_record(pg)->writable);
      if (source != nullptr &&
          lacks_shards(pool.coding->profile, collect_overlapping_sets(pool, source->pg, sets_by_pg),
                       source->locator_digest.version_count)) {
        incomplete_pgs.insert(pg);
      }
    }
  }
  summary.incomplete_pgs.assign(incomplete_pgs.begin(), incomplete_pgs.end());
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
  ReplicasByPg replicas_by_pg = group_replicas(survey);
  const ShardSetsByPg shard_sets = group_shard_sets(survey);
  // Its shards prove that a pg exists.
  for (const auto& [pg, sets] : shard_sets) replicas_by_pg.try_emplace(pg);
  Result<MapDelta> map = rebuild_map(options, survivor, survey, replicas_by_pg, epoch);
  RECKON_RETURN_IF_ERROR(map);
  Result<StateChange> change = rebuild_admin_state(options, survivor, survey, std::move(*map));
  RECKON_RETURN_IF_ERROR(change);
  ReplicatedState state;
  RECKON_RETURN_IF_ERROR(state.apply_command(std::move(*change)));
  state.set_change_log(rebuild_change_log(survivor, epoch));

  RebuildSummary summary{.survivor_epoch = survivor.committed_map->get_epoch(),
                         .newest_epoch = survey.get_newest_map()->get_epoch(),
                         .epoch = epoch,
                         .reached_node_count = survey.get_stores().size(),
                         .monitors = state.get_map()->get_settings().monitors,
                         .suspension_warning = describe_suspended_access(state)};
  summarize_changes(summary, *survivor.committed_map, *state.get_map());
  for (const PoolInfo& pool : state.get_map()->get_pools()) {
    if (!survey.get_newest_map()->find_pool(pool.name) &&
        !survivor.state.get_map()->find_pool(pool.name)) {
      summary.inferred_pools.push_back(pool);
    }
    if (may_need_quarantine(survey, pool)) {
      summary.quarantine_node_ids = survey.get_quarantine_node_ids();
    }
    for (const PgId pg : list_pg_ids(pool)) {
      const std::vector<ReportedReplica> replicas = collect_reports(replicas_by_pg, pg);
      auto [record, is_complete] = rebuild_pg_record(replicas);
      if (auto lost = find_lost_activation(survivor, survey, pg, replicas, record.writable,
                                           !collect_reports(shard_sets, pg).empty())) {
        // No seal quorum exists, so the pg refuses operations instead of serving older versions.
        record.writable = std::move(*lost);
        for (const Member& member : record.writable.members) {
          if (record.find_holder(member.store_id) != nullptr) continue;
          record.holders.push_back({member.node_id, member.store_id, {}, record.writable.id});
        }
        is_complete = false;
      }
      if (state.get_map()->get_feature_level() < kRelease03FeatureLevel) {
        summary.undecided_node_ids.merge(find_undecided_copies(replicas, record));
      }
      if (!survey.get_lost_node_ids().empty() && has_version_without_intact_copy(replicas)) {
        is_complete = false;
      }
      if (record.holders.empty() && pool.phase != PoolPhase::Fencing &&
          survey.get_newest_map()->find_pool(pool.id)) {
        summary.unreported_pgs.push_back(pg);
      }
      record.version = epoch.value;
      state.set_pg_record(pg, std::move(record));
      ++summary.pg_count;
      if (!is_complete && pool.phase != PoolPhase::Fencing) summary.incomplete_pgs.push_back(pg);
    }
  }
  rebuild_slot_tables(state, summary, survey, replicas_by_pg, shard_sets);
  return RebuiltState{std::move(state), std::move(summary)};
}

}  // namespace reckon
