#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <boost/container/flat_map.hpp>

#include "store/index/object_index.h"
#include "store/index/shard_index.h"
#include "store/replica/request_table.h"

namespace reckon {

// The state machine that log records drive, in operation and in replay alike.
class ReplicaTable {
 public:
  struct SavedStage {
    static constexpr size_t kVersion1FieldCount = 2;
    Sequence committed = 0;
    std::vector<RecordLocation> tail;
    ActivationId predecessor;
    ActivationEnds former_ends;
    std::optional<ClusterTime> max_missing_request_time;
  };

  // A ReplicaState whose entries are represented by their locations.
  struct SavedReplica {
    static constexpr size_t kVersion1FieldCount = 7;
    ActivationId activation;
    Sequence committed = 0;
    std::vector<RecordLocation> pending;
    std::map<ActivationId, SavedStage> stages;
    RangeSet claims;
    Sequence purge_floor = 0;
    std::optional<ActivationId> truncated_through;
    RangeSet lost_versions;
    ActivationEnds former_ends;
    RangeSet missing_request_sequences;
    ClusterTime max_missing_request_time;
  };

  // The part of a checkpoint that is not in rows.
  struct State {
    static constexpr size_t kVersion1FieldCount = 3;
    ClusterTime request_floor;
    boost::container::flat_map<PgId, SavedReplica> replicas;
    // The pending and staged entries without data and metadata, in case their records are corrupt.
    std::map<LogPosition, log_record::AppendEntry> entries;
  };

  struct Replica {
    ReplicaState state;
    RequestTable requests;
    // These parallel `state.pending` and `state.stages`.
    std::deque<RecordLocation> pending_locations;
    std::map<ActivationId, SavedStage> saved_stages;
    // The time of this pg's entry in `expiry_queue_`.
    std::optional<ClusterTime> queued_expiry_time;
  };

  ReplicaTable(Index& index, ObjectIndex& objects, ShardIndex& shards)
      : index_(index), objects_(objects), shards_(shards) {}

  void apply_record(LogRecord&& record, const RecordLocation& location);

  std::vector<PgId> list_pgs() const;
  std::vector<PgId> list_uncommitted_pgs() const {
    return {uncommitted_pgs_.begin(), uncommitted_pgs_.end()};
  }
  uint64_t get_drop_count() const { return drop_count_; }
  bool has_pg(PgId pg) const { return replicas_.contains(pg); }
  std::optional<PgId> find_ancestor(PgId pg) const { return find_ancestor_in(replicas_, pg); }
  bool has_descendant(PgId pg) const { return has_descendant_in(child_pgs_, pg); }
  // Returns an empty replica for an unknown pg.
  const Replica& get_replica(PgId pg) const;
  ClusterTime get_request_floor() const { return request_floor_; }
  // Returns the segments that hold pending or staged entries.
  std::set<SegmentNumber> list_pinned_segments() const;
  // Returns the size of the records of the pending entries.
  uint64_t count_pending_bytes() const;

  // Also saves the request tables in the index.
  State save_state();
  // The caller has added the data and metadata to `state.entries`.
  void restore_state(const State& state);

  // Reads the index rows that the commits of the pending and staged entries need. Blocks.
  void load_uncommitted_rows();

  // Removes each pending entry at one of `positions` with those after it, and marks its pg as
  // truncated. Removes each stage with an entry at one of `positions`.
  void remove_unreadable_entries(const std::set<LogPosition>& positions);
  // Records that any pg may have lost entries.
  void mark_all_truncated();

 private:
  void apply_change(Replica& replica, log_record::AppendEntry& change,
                    const RecordLocation& location);
  void apply_change(Replica& replica, log_record::InsertCopy& change,
                    const RecordLocation& location);
  void apply_change(Replica& replica, const log_record::InsertPlaceholder& change);
  void apply_change(Replica& replica, const log_record::CommitEntries& change);
  void apply_change(Replica& replica, const log_record::DiscardPending& change);
  void apply_change(Replica& replica, const log_record::AddStage& change);
  void apply_change(Replica& replica, const log_record::InstallStage& change);
  void apply_change(Replica& replica, const log_record::RemoveStages& change);
  void apply_change(Replica& replica, const log_record::AddClaim& change);
  void apply_change(Replica& replica, const log_record::RaisePurgeFloor& change);
  void apply_change(Replica& replica, const log_record::AddRequests& change);
  void apply_change(Replica& replica, const log_record::DropPg& change);
  void apply_split(const log_record::SplitPg& change);
  Replica& get_or_create_replica(PgId pg);
  // Updates `uncommitted_pgs_` and `expiry_queue_` after a change of `pg`.
  void track_replica(PgId pg, Replica& replica);
  void raise_request_floor(ClusterTime floor);
  void commit_entry(PgId pg, ReplicaState& state, const LogEntry& entry,
                    const RecordLocation& location);

  Index& index_;
  ObjectIndex& objects_;
  ShardIndex& shards_;
  absl::node_hash_map<PgId, Replica> replicas_;
  // Those with a split depth above 0.
  absl::btree_set<PgId> child_pgs_;
  // These two keep periodic work independent of the number of idle pgs. The first has at least the
  // pgs with pending or staged entries, and the second each pg with request rows, by its lowest.
  absl::flat_hash_set<PgId> uncommitted_pgs_;
  absl::btree_set<std::pair<ClusterTime, PgId>> expiry_queue_;
  const Replica empty_replica_{};
  ClusterTime request_floor_;
  uint64_t drop_count_ = 0;
  // The StageEntry records that no AddStage has followed yet.
  std::vector<std::pair<LogEntry, RecordLocation>> stage_entries_;
};

}  // namespace reckon
