#pragma once

#include "map/map_history.h"
#include "monitor/state/change_log.h"
#include "monitor/state/key_change_index.h"
#include "monitor/state/map_archive.h"
#include "monitor/state/pg_record_table.h"
#include "monitor/state/slot_table_set.h"
#include "paxos/state_machine.h"
#include "protocol/access_messages.h"
#include "protocol/cluster_status.h"
#include "protocol/mount_point.h"
#include "protocol/quota_messages.h"

namespace reckon {

// What the monitors record about a node outside the map.
struct NodeRecord {
  static constexpr size_t kVersion1FieldCount = 6;
  // Identifies the process that has the node's boot id.
  uint64_t process_nonce = 0;
  bool is_drained = false;
  // That process has sent a StopNodeRequest.
  bool is_stopped = false;
  std::optional<DownEvent> last_down_event;
  // Copies of the leader's state, from which the next leader starts. See LivenessService.
  uint32_t flap_penalty = 0;
  Duration down_duration{};
  // Of the data directory. See check_mount_point().
  std::string mount_point;
  // The access key of the process that has the boot id.
  std::string key_name;
  // The epoch that last marked the node up, or 0 once that is confirmed. See ReturnConfirmer.
  Epoch unconfirmed_up_epoch;
  // See check_mount_root().
  std::string mount_root;
  // Feature level 5.
  std::optional<SlowEvent> last_slow_event;
};

// See ExpiryClock.
struct ClockValues {
  Duration expiry_run_time{};
  ClusterTime cluster_time;
};

// The replicated values that are neither in the map nor per node or pg.
struct ClusterRecord {
  static constexpr size_t kVersion1FieldCount = 5;
  AccessKeySet access_keys;
  bool is_damping_enabled = true;
  // Every new boot id is higher, so that none is reused after a node's removal or a cold start.
  // Raising it above a node's boot id also invalidates that node's registrations in flight.
  BootId boot_id_floor;
  BucketTable buckets;
  // No map that a cold start could still recover has fewer witnesses. See CommitConfirmer.
  uint64_t min_witness_count = 0;
  std::map<Address, std::string> monitor_mount_points;
  // The gateways that may be running. See PropagationService.
  std::set<std::string> gateway_names;
  // May have entries of deleted pools.
  SuspendedAccess suspended_access;
  // The nodes that have become or ceased to be witnesses since the oldest map that a cold start
  // could recover. Absent until a map of feature level 3 has been confirmed.
  std::optional<std::set<NodeId>> changed_witnesses;
  // Feature level 3. Those of the last removed nodes, oldest first. Each registers again as
  // drained.
  std::vector<StoreId> removed_stores;
  // No gateway that may still serve has a map in which fewer nodes are in.
  uint64_t min_gateway_node_count = 0;
  // The highest count_required_reporters() of an earlier map that a cold start could still recover,
  // or 0 if none exceeds that of the current map.
  uint32_t former_reporter_count = 0;
  // Feature level 4.
  ClockValues clocks;
  // See check_mount_root().
  std::map<Address, std::string> monitor_mount_roots;
  // Feature level 5. The labels of the monitors that have one.
  std::map<Address, std::string> monitor_zones;

  MountPoint get_monitor_mount_point(const Address& address) const {
    const auto find_text = [&](const std::map<Address, std::string>& texts) {
      return texts.contains(address) ? texts.at(address) : "";
    };
    return {.path = find_text(monitor_mount_points), .root = find_text(monitor_mount_roots)};
  }
};

// The new values of everything that a batch of edits has changed.
struct StateChange {
  static constexpr size_t kVersion1FieldCount = 3;
  std::optional<MapDelta> map_delta;
  std::map<NodeId, NodeRecord> node_records;
  std::optional<ClusterRecord> cluster_record;
  // Applying them assigns their numbers and epochs.
  std::vector<AdminChange> admin_changes;
  // Feature level 5. Each is reset only if its holders are still lost after `map_delta`.
  std::set<PgId> reset_pgs;
};

// Feature level 4. Samples of the pools with a quota, by pool and pg index. See QuotaEnforcer.
using PgUsageTable = std::map<PoolId, std::map<uint32_t, PgUsage>>;

// One entry of the Paxos log. A new format is a new alternative at the end.
using MonitorCommand =
    std::variant<StateChange, ActivatePgRequest, UpdateHolderRequest, std::vector<PurgeFloorChange>,
                 ClockValues, PgUsageTable, std::vector<SlotAssignment>, UpdateSlotTableRequest>;

// The committed state of the monitors. Pure and deterministic.
class ReplicatedState {
 public:
  explicit ReplicatedState(MapHistoryOptions history_options = {});

  // Fails if a map delta does not follow the current map.
  Result<void> apply_command(const MonitorCommand& command);

  // Advances every counter whose values must never be reused by `count`.
  void skip_identifiers(uint64_t count);

  // For a rebuild. `pg` is in the map.
  void set_change_log(ChangeLog log) { change_log_ = std::move(log); }
  void set_pg_record(PgId pg, PgRecord record) { pg_records_.set_record(pg, std::move(record)); }
  void set_slot_table(PgId pg, SlotTable table) { slot_tables_.set_table(pg, std::move(table)); }

  // Copies the state, except for the bytes of the records and tables, which it shares. Any thread
  // may then call the result, once, to encode it.
  paxos::SnapshotEncoder capture_snapshot() const;
  Bytes save_snapshot() const { return capture_snapshot()(); }
  // Changes nothing if it fails.
  Result<void> load_snapshot(const Bytes& encoded);

  // Null before the first command or snapshot.
  const MapPointer& get_map() const { return history_.get_map(); }
  const MapHistory& get_history() const { return history_; }
  const MapArchive& get_archive() const { return archive_; }
  const PgRecordTable& get_pg_records() const { return pg_records_; }
  const SlotTableSet& get_slot_tables() const { return slot_tables_; }
  const ClusterRecord& get_cluster_record() const { return cluster_record_; }
  const ChangeLog& get_change_log() const { return change_log_; }
  const KeyChangeIndex& get_key_changes() const { return key_changes_; }
  const PgUsageTable& get_pg_usage() const { return pg_usage_; }
  ClusterSettings get_settings() const;
  // Returns the default record for an unknown node.
  NodeRecord get_node_record(NodeId id) const;
  // Returns null for an unknown node.
  const NodeRecord* find_node_record(NodeId id) const;

 private:
  Result<void> apply_change(const StateChange& change);
  Result<void> apply_map_delta(const MapDelta& delta);
  void apply_usage_samples(const PgUsageTable& samples);

  MapHistoryOptions history_options_;
  MapHistory history_;
  MapArchive archive_;
  PgRecordTable pg_records_;
  SlotTableSet slot_tables_;
  std::map<NodeId, NodeRecord> node_records_;
  ClusterRecord cluster_record_;
  ChangeLog change_log_;
  KeyChangeIndex key_changes_;
  PgUsageTable pg_usage_;
};

// Returns false for a pool that is not in `map`.
bool has_quota(const ClusterMap& map, PoolId pool);

// Returns the descendants of `pg` if it has split, nothing if its pool is deleted, and else `pg`.
std::vector<PgId> list_current_pgs(const ClusterMap& map, PgId pg);

// Replaces the sample of each pg that has split by half of it for each child that has none.
void split_usage_samples(PgUsageTable& table, const ClusterMap& map);

}  // namespace reckon
