#include "store/replica/replica_table.h"

#include <spdlog/spdlog.h>

#include <span>

#include "common/assertion.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

// A lost record may have installed any of the stages.
void mark_truncated(ReplicaState& state) {
  state.truncated_through = state.stages.empty() ? state.activation : state.stages.rbegin()->first;
}

void save_entries(PgId pg, const auto& entries, const auto& locations, ReplicaTable::State& state) {
  for (size_t index = 0; index < entries.size(); ++index) {
    LogEntry entry = entries[index];
    entry.object.metadata = entry.object.data = {};
    state.entries[locations[index].position] = {pg, std::move(entry)};
  }
}

void restore_entries(const ReplicaTable::State& state, const auto& locations, auto& entries) {
  for (const RecordLocation& location : locations) {
    entries.push_back(state.entries.at(location.position).entry);
  }
}

}  // namespace

void ReplicaTable::apply_record(LogRecord&& record, const RecordLocation& location) {
  std::visit(
      [&]<typename Change>(Change& change) {
        if constexpr (std::is_same_v<Change, log_record::EndBatch> ||
                      std::is_same_v<Change, log_record::BatchSummary>) {
          return;
        } else if constexpr (std::is_same_v<Change, log_record::RaiseRequestFloor>) {
          raise_request_floor(change.floor);
        } else if constexpr (std::is_same_v<Change, log_record::StageEntry>) {
          stage_entries_.emplace_back(std::move(change.entry), location);
        } else if constexpr (std::is_same_v<Change, log_record::InsertShard> ||
                             std::is_same_v<Change, log_record::InsertShardPlaceholder> ||
                             std::is_same_v<Change, log_record::EraseVersion>) {
          shards_.apply_record(record, location);
        } else if constexpr (std::is_same_v<Change, log_record::DropPg>) {
          if (change.pg.is_shard_set()) return shards_.apply_record(record, location);
          apply_change(replicas_[change.pg], change);
        } else if constexpr (std::is_same_v<Change, log_record::SplitPg>) {
          if (change.pg.is_shard_set()) return shards_.apply_record(record, location);
          apply_split(change);
        } else {
          Replica& replica = get_or_create_replica(change.pg);
          if constexpr (requires { apply_change(replica, change, location); }) {
            apply_change(replica, change, location);
          } else {
            apply_change(replica, change);
          }
          track_replica(change.pg, replica);
        }
      },
      record);
}

ReplicaTable::Replica& ReplicaTable::get_or_create_replica(PgId pg) {
  const auto [position, is_new] = replicas_.try_emplace(pg);
  if (is_new) {
    // The two would share the rows of their common keys.
    RECKON_ASSERT(!find_ancestor(pg) && !has_descendant(pg),
                  "the store has an ancestor or a descendant of pg {}", pg);
    if (pg.get_split_depth() > 0) child_pgs_.insert(pg);
  }
  return position->second;
}

void ReplicaTable::apply_change(Replica& replica, log_record::AppendEntry& change,
                                const RecordLocation& location) {
  LogEntry& entry = change.entry;
  const Sequence end = replica.state.get_end();
  RECKON_ASSERT(entry.get_sequence() == end + 1, "pg={} sequence={} end={}", change.pg,
                entry.get_sequence(), end);
  replica.requests.remove_rows_after(end);
  replica.requests.add_row(make_request_row(entry));
  replica.state.pending.push_back(std::move(entry));
  replica.pending_locations.push_back(location);
}

void ReplicaTable::apply_change(Replica& /*replica*/, log_record::InsertCopy& change,
                                const RecordLocation& location) {
  objects_.insert_version(change.pg, change.object, location);
}

void ReplicaTable::apply_change(Replica& /*replica*/, const log_record::InsertPlaceholder& change) {
  objects_.insert_version(change.pg, {change.key, change.info}, RecordLocation(),
                          change.lacks_space);
  if (!change.lacks_space) objects_.mark_corrupt(change.pg, change.key);
}

void ReplicaTable::apply_change(Replica& replica, const log_record::CommitEntries& change) {
  ReplicaState& state = replica.state;
  while (!state.pending.empty() && state.committed < change.through) {
    commit_entry(change.pg, state, state.pending.front(), replica.pending_locations.front());
    state.pending.pop_front();
    replica.pending_locations.pop_front();
  }
}

void ReplicaTable::commit_entry(PgId pg, ReplicaState& state, const LogEntry& entry,
                                const RecordLocation& location) {
  state.committed = entry.get_sequence();
  state.claims.add({state.committed - 1, state.committed});
  if (entry.outcome == MutationOutcome::Applied) {
    objects_.insert_version(pg, entry.object, location);
  }
}

void ReplicaTable::apply_change(Replica& replica, const log_record::DiscardPending& /*change*/) {
  // Without pending entries, the rows above the watermark are those of committed entries.
  if (replica.state.pending.empty()) return;
  replica.requests.remove_rows_after(replica.state.committed);
  replica.state.pending.clear();
  replica.pending_locations.clear();
}

void ReplicaTable::apply_change(Replica& replica, const log_record::AddStage& change) {
  RECKON_ASSERT(change.entry_count <= stage_entries_.size());
  if (change.pool_pg_count > 0) objects_.record_pool_pg_count(change.pg.pool, change.pool_pg_count);
  Stage stage{change.activation,  change.committed,   {},
              change.predecessor, change.former_ends, change.max_missing_request_time};
  SavedStage saved_stage{change.committed,
                         {},
                         change.predecessor,
                         change.former_ends,
                         change.max_missing_request_time};
  // Any earlier entries belong to a stage that a crash interrupted.
  for (auto& [entry, location] : std::span(stage_entries_).last(change.entry_count)) {
    stage.tail.push_back(std::move(entry));
    saved_stage.tail.push_back(location);
  }
  stage_entries_.clear();
  replica.state.stages.emplace(change.activation, std::move(stage));
  replica.saved_stages.emplace(change.activation, std::move(saved_stage));
}

void ReplicaTable::apply_change(Replica& replica, const log_record::InstallStage& change) {
  ReplicaState& state = replica.state;
  const Stage& stage = state.stages.at(change.activation);
  const SavedStage& saved_stage = replica.saved_stages.at(change.activation);
  apply_change(replica, log_record::CommitEntries{change.pg, stage.get_end()});
  apply_change(replica, log_record::DiscardPending{change.pg});
  if (stage.max_missing_request_time && state.committed < stage.committed) {
    MissingRequests& missing = state.missing_requests;
    missing = {missing.list_sequences_since(request_floor_),
               std::max(missing.max_creation_time, *stage.max_missing_request_time)};
    missing.sequences.add(SequenceRange{state.committed, stage.committed});
  }
  for (size_t index = 0; index < stage.tail.size(); ++index) {
    const LogEntry& entry = stage.tail[index];
    if (entry.get_sequence() <= state.committed) continue;
    replica.requests.add_row(make_request_row(entry));
    commit_entry(change.pg, state, entry, saved_stage.tail[index]);
  }
  state.committed = stage.get_end();
  state.activation = change.activation;
  state.former_ends = stage.former_ends;
  apply_change(replica, log_record::RemoveStages{change.pg, change.activation});
}

void ReplicaTable::apply_change(Replica& replica, const log_record::RemoveStages& change) {
  const auto is_removed = [&](const auto& stage) { return stage.first <= change.through; };
  std::erase_if(replica.state.stages, is_removed);
  std::erase_if(replica.saved_stages, is_removed);
}

void ReplicaTable::apply_change(Replica& replica, const log_record::AddClaim& change) {
  replica.state.claims.add(change.range);
  replica.state.lost_versions.remove(change.range);
}

void ReplicaTable::apply_change(Replica& replica, const log_record::RaisePurgeFloor& change) {
  replica.state.purge_floor = change.floor;
  objects_.set_purge_floor(change.pg, change.floor);
}

void ReplicaTable::apply_change(Replica& replica, const log_record::AddRequests& change) {
  if (!change.fetched_sequences.is_empty()) {
    replica.state.missing_requests.sequences.remove(change.fetched_sequences);
    return replica.requests.merge_rows(change.rows);
  }
  for (const RequestRow& row : change.rows) {
    if (row.sequence > replica.state.committed) replica.requests.add_row(row);
  }
}

void ReplicaTable::apply_change(Replica& replica, const log_record::DropPg& change) {
  replica.requests.erase_saved_rows(index_, change.pg);
  objects_.drop_pg(change.pg);
  uncommitted_pgs_.erase(change.pg);
  child_pgs_.erase(change.pg);
  ++drop_count_;
  if (replica.queued_expiry_time) expiry_queue_.erase({*replica.queued_expiry_time, change.pg});
  replicas_.erase(change.pg);
}

void ReplicaTable::apply_split(const log_record::SplitPg& change) {
  RECKON_COUNT_EVENT("store_pg_split");
  objects_.split_pg(change.pg, change.pool_pg_count);
  Replica& parent = replicas_.at(change.pg);
  for (const PgId pg : {change.pg.get_lower_child(), change.pg.get_upper_child()}) {
    Replica& child = replicas_[pg];
    child.state = parent.state;
    child.requests.inherit_rows(parent.requests, pg, change.pool_pg_count);
    child.pending_locations = parent.pending_locations;
    child.saved_stages = parent.saved_stages;
    child_pgs_.insert(pg);
    track_replica(pg, child);
  }
  apply_change(parent, log_record::DropPg{change.pg});
}

void ReplicaTable::track_replica(PgId pg, Replica& replica) {
  const auto has_entries = [](const auto& stage) { return !stage.second.tail.empty(); };
  if (!replica.pending_locations.empty() ||
      std::ranges::any_of(replica.saved_stages, has_entries)) {
    uncommitted_pgs_.insert(pg);
  } else {
    uncommitted_pgs_.erase(pg);
  }
  const std::optional<ClusterTime> time = replica.requests.get_lowest_row_time();
  if (time == replica.queued_expiry_time) return;
  if (replica.queued_expiry_time) expiry_queue_.erase({*replica.queued_expiry_time, pg});
  if (time) expiry_queue_.emplace(*time, pg);
  replica.queued_expiry_time = time;
}

void ReplicaTable::raise_request_floor(ClusterTime floor) {
  request_floor_ = floor;
  while (!expiry_queue_.empty() && expiry_queue_.begin()->first < floor) {
    const PgId pg = expiry_queue_.begin()->second;
    Replica& replica = replicas_.at(pg);
    replica.requests.expire_rows(floor);
    track_replica(pg, replica);
  }
}

std::vector<PgId> ReplicaTable::list_pgs() const {
  std::vector<PgId> pgs;
  pgs.reserve(replicas_.size());
  for (const auto& [pg, replica] : replicas_) pgs.push_back(pg);
  std::ranges::sort(pgs);
  return pgs;
}

const ReplicaTable::Replica& ReplicaTable::get_replica(PgId pg) const {
  const auto position = replicas_.find(pg);
  return position == replicas_.end() ? empty_replica_ : position->second;
}

std::set<SegmentNumber> ReplicaTable::list_pinned_segments() const {
  std::set<SegmentNumber> numbers;
  const auto add_segments = [&](const auto& locations) {
    for (const RecordLocation& location : locations) numbers.insert(location.position.segment);
  };
  for (const PgId pg : uncommitted_pgs_) {
    const Replica& replica = replicas_.at(pg);
    add_segments(replica.pending_locations);
    for (const auto& [activation, stage] : replica.saved_stages) add_segments(stage.tail);
  }
  return numbers;
}

uint64_t ReplicaTable::count_pending_bytes() const {
  uint64_t byte_count = 0;
  for (const PgId pg : uncommitted_pgs_) {
    for (const RecordLocation& location : replicas_.at(pg).pending_locations) {
      byte_count += location.get_size();
    }
  }
  return byte_count;
}

ReplicaTable::State ReplicaTable::save_state() {
  State saved{request_floor_};
  // This holds the event loop, so an idle pg must cost no lookup and almost no allocation.
  std::vector<std::pair<PgId, Replica*>> replicas;
  replicas.reserve(replicas_.size());
  for (auto& [pg, replica] : replicas_) replicas.emplace_back(pg, &replica);
  std::ranges::sort(replicas, {}, &std::pair<PgId, Replica*>::first);
  saved.replicas.reserve(replicas.size());
  for (const auto& [pg, pointer] : replicas) {
    Replica& replica = *pointer;
    const ReplicaState& state = replica.state;
    replica.requests.save_rows(index_, pg);
    saved.replicas.emplace_hint(
        saved.replicas.end(), pg,
        SavedReplica{
            state.activation, state.committed,
            std::vector(replica.pending_locations.begin(), replica.pending_locations.end()),
            replica.saved_stages, state.claims, state.purge_floor, state.truncated_through,
            state.lost_versions, state.former_ends, state.missing_requests.sequences,
            state.missing_requests.max_creation_time});
    save_entries(pg, state.pending, replica.pending_locations, saved);
    for (const auto& [activation, stage] : state.stages) {
      save_entries(pg, stage.tail, replica.saved_stages.at(activation).tail, saved);
    }
  }
  return saved;
}

void ReplicaTable::restore_state(const State& state) {
  std::vector<std::string> chunk_prefixes;
  chunk_prefixes.reserve(state.replicas.size());
  for (const auto& [pg, saved] : state.replicas) {
    chunk_prefixes.push_back(RequestTable::make_chunk_prefix(pg));
  }
  index_.load_prefixes(std::move(chunk_prefixes));
  for (const auto& [pg, saved] : state.replicas) {
    Replica& replica = get_or_create_replica(pg);
    replica.state = {
        .activation = saved.activation,
        .committed = saved.committed,
        .claims = saved.claims,
        .purge_floor = saved.purge_floor,
        .truncated_through = saved.truncated_through,
        .lost_versions = saved.lost_versions,
        .former_ends = saved.former_ends,
        .missing_requests = {saved.missing_request_sequences, saved.max_missing_request_time}};
    replica.requests.load_rows(index_, pg);
    replica.pending_locations.assign(saved.pending.begin(), saved.pending.end());
    restore_entries(state, saved.pending, replica.state.pending);
    replica.saved_stages = saved.stages;
    for (const auto& [activation, saved_stage] : saved.stages) {
      Stage& stage = replica.state.stages[activation] = {activation,
                                                         saved_stage.committed,
                                                         {},
                                                         saved_stage.predecessor,
                                                         saved_stage.former_ends,
                                                         saved_stage.max_missing_request_time};
      restore_entries(state, saved_stage.tail, stage.tail);
    }
    track_replica(pg, replica);
  }
  raise_request_floor(state.request_floor);
}

void ReplicaTable::load_uncommitted_rows() {
  const auto load_rows = [&](PgId pg, const auto& entries) {
    for (const LogEntry& entry : entries) objects_.find_row(pg, entry.object.key);
  };
  for (const auto& [pg, replica] : replicas_) {
    load_rows(pg, replica.state.pending);
    for (const auto& [activation, stage] : replica.state.stages) load_rows(pg, stage.tail);
  }
}

void ReplicaTable::remove_unreadable_entries(const std::set<LogPosition>& positions) {
  const auto is_unreadable = [&](const RecordLocation& location) {
    return positions.contains(location.position);
  };
  for (const PgId pg : list_pgs()) {
    Replica& replica = replicas_.at(pg);
    auto& locations = replica.pending_locations;
    locations.erase(std::ranges::find_if(locations, is_unreadable), locations.end());
    if (locations.size() < replica.state.pending.size()) {
      replica.state.pending.resize(locations.size());
      replica.requests.remove_rows_after(replica.state.get_end());
      mark_truncated(replica.state);
      RECKON_COUNT_EVENT("store_pg_truncated");
      spdlog::warn("pg {} has a corrupt pending entry and is truncated after sequence number {}",
                   pg, replica.state.get_end());
    }
    std::erase_if(replica.saved_stages, [&](const auto& stage) {
      return std::ranges::any_of(stage.second.tail, is_unreadable);
    });
    std::erase_if(replica.state.stages,
                  [&](const auto& stage) { return !replica.saved_stages.contains(stage.first); });
  }
}

void ReplicaTable::mark_all_truncated() {
  for (auto& [pg, replica] : replicas_) mark_truncated(replica.state);
}

}  // namespace reckon
