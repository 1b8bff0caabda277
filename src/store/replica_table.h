#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "store/object_index.h"
#include "store/request_table.h"

namespace reckon {

// The state machine that log records drive, in operation and in replay alike.
class ReplicaTable {
 public:
  struct SavedStage {
    Sequence committed = 0;
    std::vector<RecordLocation> tail;
  };

  // A ReplicaState whose entries are represented by their locations.
  struct SavedReplica {
    ActivationId activation;
    Sequence committed = 0;
    std::deque<RecordLocation> pending;
    std::map<ActivationId, SavedStage> stages;
    RangeSet claims;
    Sequence purge_floor = 0;
  };

  // The part of a checkpoint that is not in rows.
  struct State {
    ClusterTime request_floor;
    std::map<PgId, SavedReplica> replicas;
  };

  struct Replica {
    ReplicaState state;
    RequestTable requests;
    // These parallel `state.pending` and `state.stages`.
    std::deque<RecordLocation> pending_locations;
    std::map<ActivationId, SavedStage> saved_stages;
  };

  // Returns nothing if the record is unreadable.
  using EntryReader = absl::FunctionRef<std::optional<LogEntry>(const RecordLocation&)>;

  ReplicaTable(Index& index, ObjectIndex& objects) : index_(index), objects_(objects) {}

  void apply_record(LogRecord&& record, const RecordLocation& location);

  std::vector<PgId> list_pgs() const;
  bool has_pg(PgId pg) const { return replicas_.contains(pg); }
  // Returns an empty replica for an unknown pg.
  const Replica& get_replica(PgId pg) const;
  ClusterTime get_request_floor() const { return request_floor_; }
  // Returns the segments that hold pending or staged entries.
  std::set<SegmentNumber> list_pinned_segments() const;

  // Also saves the request tables in the index.
  State save_state();
  // Omits each unreadable pending entry with those after it, and each stage with an unreadable
  // entry. Returns the pgs affected, to which the records after the checkpoint no longer apply.
  std::set<PgId> restore_state(const State& state, EntryReader read_entry);

 private:
  void apply_change(Replica& replica, log_record::AppendEntry& change,
                    const RecordLocation& location);
  void apply_change(Replica& replica, log_record::InsertCopy& change,
                    const RecordLocation& location);
  void apply_change(Replica& replica, const log_record::CommitEntries& change);
  void apply_change(Replica& replica, const log_record::DiscardPending& change);
  void apply_change(Replica& replica, const log_record::AddStage& change);
  void apply_change(Replica& replica, const log_record::InstallStage& change);
  void apply_change(Replica& replica, const log_record::RemoveStages& change);
  void apply_change(Replica& replica, const log_record::AddClaim& change);
  void apply_change(Replica& replica, const log_record::RaisePurgeFloor& change);
  void apply_change(Replica& replica, const log_record::AddRequests& change);
  void apply_change(Replica& replica, const log_record::DropPg& change);
  void raise_request_floor(ClusterTime floor);
  void commit_entry(PgId pg, ReplicaState& state, const LogEntry& entry,
                    const RecordLocation& location);

  Index& index_;
  ObjectIndex& objects_;
  absl::node_hash_map<PgId, Replica> replicas_;
  const Replica empty_replica_{};
  ClusterTime request_floor_;
  // The StageEntry records that no AddStage has followed yet.
  std::vector<std::pair<LogEntry, RecordLocation>> stage_entries_;
};

}  // namespace reckon
