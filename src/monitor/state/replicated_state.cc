#include "monitor/state/replicated_state.h"

#include "common/assertion.h"
#include "common/stored_value.h"
#include "map/map_editor.h"
#include "monitor/state/witness_set.h"

namespace reckon {
namespace {

constexpr uint8_t kSnapshotVersion = 1;

struct Snapshot {
  static constexpr size_t kVersion1FieldCount = 6;
  uint8_t version = kSnapshotVersion;
  MapUpdate history;
  std::vector<MapDelta> archive;
  std::map<NodeId, NodeRecord> node_records;
  ClusterRecord cluster_record;
  // PgRecordTable::EncodedRecords. Encoding them separately avoids a copy of every record.
  Bytes pg_records;
  ChangeLog change_log;
  // These follow `archive`.
  std::vector<ArchivedDelta> archived_deltas;
  PgUsageTable pg_usage;
  // SlotTableSet::EncodedTables, or empty without a coded pool.
  Bytes slot_tables;

  bool is_valid() const { return version == kSnapshotVersion; }
};

}  // namespace

bool has_quota(const ClusterMap& map, PoolId pool) {
  const PoolInfo* const info = map.find_pool(pool);
  return info != nullptr && info->quota_bytes > 0;
}

std::vector<PgId> list_current_pgs(const ClusterMap& map, PgId pg) {
  const PoolInfo* const pool = map.find_pool(pg.pool);
  if (pool == nullptr) return {};
  return has_split(*pool, pg) ? list_overlapping_pgs(*pool, pg) : std::vector{pg};
}

void split_usage_samples(PgUsageTable& table, const ClusterMap& map) {
  for (auto& [id, samples] : table) {
    const PoolInfo* const pool = map.find_pool(id);
    // The descendants of a pg have higher indexes, and so are visited later.
    for (auto entry = samples.begin(); pool != nullptr && entry != samples.end();) {
      const PgId pg{id, entry->first};
      if (!has_split(*pool, pg)) {
        ++entry;
        continue;
      }
      PgUsage half = entry->second;
      half.size_bytes /= 2;
      half.overhead_bytes /= 2;
      half.uncollected_bytes /= 2;
      samples.try_emplace(pg.get_lower_child().index, half);
      samples.try_emplace(pg.get_upper_child().index, half);
      entry = samples.erase(entry);
    }
  }
}

ReplicatedState::ReplicatedState(MapHistoryOptions history_options)
    : history_options_(history_options), history_(history_options) {}

Result<void> ReplicatedState::apply_command(const MonitorCommand& command) {
  if (const auto* change = std::get_if<StateChange>(&command)) return apply_change(*change);
  if (const auto* activation = std::get_if<ActivatePgRequest>(&command)) {
    pg_records_.activate_pg(*activation, *get_map());
  } else if (const auto* update = std::get_if<UpdateHolderRequest>(&command)) {
    pg_records_.update_holder(*update);
  } else if (const auto* clocks = std::get_if<ClockValues>(&command)) {
    cluster_record_.clocks = *clocks;
  } else if (const auto* samples = std::get_if<PgUsageTable>(&command)) {
    apply_usage_samples(*samples);
  } else if (const auto* assignments = std::get_if<std::vector<SlotAssignment>>(&command)) {
    for (const SlotAssignment& assignment : *assignments) slot_tables_.assign_table(assignment);
  } else if (const auto* slot_update = std::get_if<UpdateSlotTableRequest>(&command)) {
    slot_tables_.update_table(*slot_update, pg_records_);
  } else {
    for (const PurgeFloorChange& change : std::get<std::vector<PurgeFloorChange>>(command)) {
      pg_records_.raise_purge_floor(change);
    }
  }
  return {};
}

void ReplicatedState::apply_usage_samples(const PgUsageTable& samples) {
  for (const auto& [pool, pgs] : samples) {
    if (!has_quota(*get_map(), pool)) continue;
    for (const auto& [index, usage] : pgs) {
      if (has_pg(*get_map()->find_pool(pool), {pool, index})) pg_usage_[pool][index] = usage;
    }
  }
}

Result<void> ReplicatedState::apply_change(const StateChange& change) {
  for (const auto& [id, record] : change.node_records) node_records_[id] = record;
  if (change.cluster_record) {
    key_changes_.record_change(cluster_record_.access_keys, change.cluster_record->access_keys);
    // The draft may precede the last ClockValues. Only a rebuild brings later ones.
    const ClockValues clocks = std::ranges::max(
        cluster_record_.clocks, change.cluster_record->clocks, {}, &ClockValues::expiry_run_time);
    cluster_record_ = *change.cluster_record;
    cluster_record_.clocks = clocks;
  }
  for (AdminChange entry : change.admin_changes) {
    entry.epoch = change.map_delta ? change.map_delta->stamp.epoch : get_map()->get_epoch();
    change_log_.append_change(std::move(entry));
  }
  if (change.map_delta) RECKON_RETURN_IF_ERROR(apply_map_delta(*change.map_delta));
  for (const PgId pg : change.reset_pgs) {
    // The same change may have split the pg.
    for (const PgId current_pg : list_current_pgs(*get_map(), pg)) {
      pg_records_.reset_pg(current_pg, *get_map());
    }
  }
  return {};
}

Result<void> ReplicatedState::apply_map_delta(const MapDelta& delta) {
  const uint32_t reporter_count = get_map() ? count_required_reporters(*get_map()) : 0;
  RECKON_RETURN_IF_ERROR(history_.append_delta(delta));
  archive_.append_delta(delta);
  if (reporter_count > count_required_reporters(*get_map())) {
    cluster_record_.former_reporter_count =
        std::max(cluster_record_.former_reporter_count, reporter_count);
  }
  cluster_record_.min_witness_count =
      std::min(cluster_record_.min_witness_count, select_witnesses(*get_map()).nodes.size());
  if (delta.settings) {
    pg_records_.update_pools(*get_map());
    slot_tables_.update_pools(*get_map());
    std::erase_if(cluster_record_.buckets.settings,
                  [&](const auto& entry) { return !get_map()->find_pool(entry.first); });
    std::erase_if(pg_usage_,
                  [&](const auto& entry) { return !has_quota(*get_map(), entry.first); });
    split_usage_samples(pg_usage_, *get_map());
  }
  if (delta.retained_nodes) {
    std::erase_if(node_records_,
                  [&](const auto& entry) { return !get_map()->find_node(entry.first); });
  }
  return {};
}

void ReplicatedState::skip_identifiers(uint64_t count) {
  ClusterRecord record = cluster_record_;
  for (const NodeInfo& node : get_map()->get_nodes()) {
    record.boot_id_floor = std::max(record.boot_id_floor, get_map()->get_liveness(node.id).boot_id);
  }
  record.boot_id_floor.value += count;
  record.access_keys.version += count;
  const Result<void> result =
      apply_change({.map_delta = MapEditor(get_map()).build_epoch_jump(count),
                    .cluster_record = std::move(record)});
  RECKON_ASSERT(result, "{}", result.error().message);
  // A node may have one of the skipped versions, which no delta corrects.
  key_changes_ = {};
  change_log_.next_number += count;
  pg_records_.skip_versions(count);
  slot_tables_.skip_versions(count);
  pg_records_.restore_purge_floors(get_map()->get_feature_level());
}

paxos::SnapshotEncoder ReplicatedState::capture_snapshot() const {
  MapArchiveSnapshot archive = archive_.make_snapshot(get_map()->get_feature_level());
  return [snapshot = Snapshot{.history = history_.make_snapshot(),
                              .archive = std::move(archive.deltas),
                              .node_records = node_records_,
                              .cluster_record = cluster_record_,
                              .change_log = change_log_,
                              .archived_deltas = std::move(archive.archived_deltas),
                              .pg_usage = pg_usage_},
          records = pg_records_.get_encoded_records(),
          tables = slot_tables_.get_encoded_tables()]() mutable {
    // The copies are freed on this thread too.
    snapshot.pg_records = encode_stored(std::exchange(records, {}));
    if (!tables.empty()) snapshot.slot_tables = encode_stored(std::exchange(tables, {}));
    return encode_stored(std::exchange(snapshot, {}));
  };
}

Result<void> ReplicatedState::load_snapshot(const Bytes& encoded) {
  Result<Snapshot> snapshot = decode_stored<Snapshot>(encoded);
  RECKON_RETURN_IF_ERROR(snapshot);
  ReplicatedState state(history_options_);
  RECKON_RETURN_IF_ERROR(state.history_.apply_update(snapshot->history));
  const MapPointer map = state.get_map() ? state.get_map() : make_empty_map({});
  auto pg_records = decode_stored<PgRecordTable::EncodedRecords>(snapshot->pg_records)
                        .and_then([&](PgRecordTable::EncodedRecords records) {
                          return PgRecordTable::decode_records(std::move(records), *map);
                        });
  RECKON_RETURN_IF_ERROR(pg_records);
  auto slot_tables = snapshot->slot_tables.empty()
                         ? SlotTableSet()
                         : decode_stored<SlotTableSet::EncodedTables>(snapshot->slot_tables)
                               .and_then([&](SlotTableSet::EncodedTables tables) {
                                 return SlotTableSet::decode_tables(std::move(tables), *map);
                               });
  RECKON_RETURN_IF_ERROR(slot_tables);

  state.archive_ = MapArchive({std::move(snapshot->archive), std::move(snapshot->archived_deltas)});
  state.pg_records_ = std::move(*pg_records);
  state.slot_tables_ = std::move(*slot_tables);
  state.node_records_ = std::move(snapshot->node_records);
  state.cluster_record_ = std::move(snapshot->cluster_record);
  state.change_log_ = std::move(snapshot->change_log);
  state.pg_usage_ = std::move(snapshot->pg_usage);
  *this = std::move(state);
  return {};
}

ClusterSettings ReplicatedState::get_settings() const {
  return {cluster_record_.is_damping_enabled, get_map()->get_settings().is_in_maintenance};
}

NodeRecord ReplicatedState::get_node_record(NodeId id) const {
  const NodeRecord* const record = find_node_record(id);
  return record != nullptr ? *record : NodeRecord{};
}

const NodeRecord* ReplicatedState::find_node_record(NodeId id) const {
  const auto record = node_records_.find(id);
  return record == node_records_.end() ? nullptr : &record->second;
}

}  // namespace reckon
