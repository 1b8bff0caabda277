#include "store/local_store.h"

#include "common/assertion.h"
#include "store/index/lookup_barrier.h"
#include "store/local_shard_store.h"
#include "store/maintenance/compactor.h"
#include "store/maintenance/location_loader.h"
#include "store/maintenance/row_migrator.h"
#include "store/read/key_scanner.h"
#include "store/read/located_reader.h"

namespace reckon {
namespace {

// An install that a crash loses is repeated from the durable stage, so the installs of one map
// change can wait to share a write.
constexpr Duration kInstallWriteDelay = 1s;
// The pace at which purged tombstones and the rows of dropped pgs are removed.
constexpr size_t kRemovedKeysPerStep = 128;
constexpr Duration kRemovalInterval = 1ms;

// Turns each change into a log record and applies it. A change without effect writes no record.
class LocalStore final : public Store {
 public:
  LocalStore(Scheduler& scheduler, std::unique_ptr<StoreState> state, const LogEnd& log_end)
      : scheduler_(scheduler),
        state_(std::move(state)),
        objects_(state_->objects),
        replicas_(state_->replicas),
        log_(scheduler, *state_, log_end),
        logged_request_floor_(replicas_.get_request_floor()),
        reader_(*state_, log_),
        located_reader_(*state_, log_, reader_),
        key_scanner_(scheduler, state_->scanner, objects_),
        checkpointer_(scheduler, *state_, log_),
        location_loader_(scheduler, *state_, checkpointer_),
        scrubber_(scheduler, *state_, log_, reader_, checkpointer_),
        throttle_(scheduler, *state_, log_),
        compactor_(scheduler, *state_, log_, checkpointer_, scrubber_, throttle_),
        migrator_(scheduler, *state_, checkpointer_, [this] { schedule_maintenance(); }),
        shards_(create_local_shard_store(
            *state_, log_, throttle_, migrator_,
            [this](LogRecord&& record) { write_change(std::move(record)); })),
        row_remover_(scheduler, [this] { return remove_obsolete_rows(); }) {
    if (objects_.has_migrated()) checkpointer_.request_checkpoint();
    schedule_maintenance();
  }

  StoreId get_store_id() const override { return state_->identity.store_id; }

  ShardStore& get_shards() override { return *shards_; }

  StoreUsage get_usage() const override {
    StoreUsage usage = state_->segments.get_usage();
    usage.object_count = objects_.get_state().object_count;
    // The index can outgrow a stale capacity after the last write, and a full store gets no puts.
    if (usage.is_full) state_->segments.request_space_measurement();
    usage.is_out_of_space = log_.is_out_of_space();
    return usage;
  }

  StoreStatistics get_statistics() const override {
    StoreStatistics statistics = state_->statistics;
    statistics.segment_count = state_->segments.get_segments().size();
    statistics.index_bytes = state_->index->get_disk_bytes();
    statistics.data_bytes = objects_.get_state().data_bytes + state_->shards.get_state().data_bytes;
    statistics.location_entry_count = state_->locations.get_entry_count();
    statistics.is_location_table_complete = state_->locations.is_complete();
    statistics.scrub_age = scrubber_.get_scrub_age();
    statistics.is_scrubbing = scrubber_.is_running();
    statistics.corrupt_object_count =
        get_corrupt_keys().size() + (scrubber_.has_unlisted_corruption() ? 1 : 0);
    return statistics;
  }

  bool is_over_budget() const override { return compactor_.is_over_budget(); }

  void sync_changes(Callback<> on_durable) override {
    log_request_floor();
    // An entry commits only after a sync, so its commit finds the index row in memory.
    throttle_.sync_records(commit_lookups_.delay_callback(std::move(on_durable)));
  }

  Duration get_write_delay() const override { return log_.get_write_delay(); }

  std::vector<PgId> list_pgs() const override { return replicas_.list_pgs(); }

  const ReplicaState& get_replica(PgId pg) const override {
    return replicas_.get_replica(pg).state;
  }

  void drop_pg(PgId pg) override {
    if (replicas_.has_pg(pg)) write_change(log_record::DropPg{pg});
  }

  uint64_t get_drop_count() const override { return replicas_.get_drop_count(); }

  std::vector<PgId> list_uncommitted_pgs() const override {
    return replicas_.list_uncommitted_pgs();
  }

  void split_pg(PgId pg, uint32_t pool_pg_count) override {
    const log_record::SplitPg split{pg, pool_pg_count};
    RECKON_ASSERT(split.is_valid(), "pg={} pool_pg_count={}", pg, pool_pg_count);
    if (replicas_.has_pg(pg)) write_change(split);
  }

  std::optional<PgId> find_ancestor(PgId pg) const override { return replicas_.find_ancestor(pg); }

  bool has_descendant(PgId pg) const override { return replicas_.has_descendant(pg); }

  bool is_migrating(PgId pg) const override { return objects_.is_migrating(pg); }

  void append_entry(PgId pg, LogEntry entry) override {
    prepare_commit(pg, entry);
    write_change(log_record::AppendEntry{pg, std::move(entry)});
  }

  void commit_entries(PgId pg, Sequence through) override {
    const ReplicaState& replica = get_replica(pg);
    if (through > replica.committed && !replica.pending.empty()) {
      buffer_change(log_record::CommitEntries{pg, through});
    }
  }

  void discard_pending(PgId pg) override {
    if (!get_replica(pg).pending.empty()) write_change(log_record::DiscardPending{pg});
  }

  void add_stage(PgId pg, Stage stage) override {
    if (get_replica(pg).stages.contains(stage.activation)) return;
    const bool is_child = pg.get_split_depth() > 0;
    RECKON_ASSERT(!is_child || std::has_single_bit(stage.pool_pg_count), "pg={} pool_pg_count={}",
                  pg, stage.pool_pg_count);
    for (LogEntry& entry : stage.tail) {
      prepare_commit(pg, entry);
      buffer_change(log_record::StageEntry{pg, std::move(entry)});
    }
    write_change(log_record::AddStage{pg, stage.activation, stage.committed, stage.tail.size(),
                                      stage.predecessor, std::move(stage.former_ends),
                                      stage.max_missing_request_time,
                                      is_child ? stage.pool_pg_count : 0});
  }

  void install_stage(PgId pg, ActivationId activation) override {
    RECKON_ASSERT(get_replica(pg).stages.contains(activation), "pg={} activation={}", pg,
                  activation);
    buffer_change(log_record::InstallStage{pg, activation});
    if (!install_write_timer_.is_running()) {
      install_write_timer_.start(kInstallWriteDelay, [this] { log_.request_write(); });
    }
  }

  void remove_stages(PgId pg, ActivationId through) override {
    const auto& stages = get_replica(pg).stages;
    if (!stages.empty() && stages.begin()->first <= through) {
      write_change(log_record::RemoveStages{pg, through});
    }
  }

  void insert_copy(PgId pg, StoredObject object) override {
    RECKON_ASSERT(object.is_valid() && object.info.is_valid());
    state_->statistics.copied_bytes += object.data.size();
    const ObjectRow current = objects_.find_row(pg, object.key).value_or(ObjectRow());
    if (current.info.sequence < object.info.sequence ||
        (current.info.sequence == object.info.sequence &&
         (current.is_placeholder() || objects_.is_corrupt(pg, object.key)))) {
      write_change(log_record::InsertCopy{pg, std::move(object)});
    }
  }

  void insert_placeholder(PgId pg, std::string key, ObjectInfo info,
                          PlaceholderCause cause) override {
    RECKON_ASSERT(info.is_valid() && info.exists());
    const bool lacks_space = cause == PlaceholderCause::LackOfSpace;
    const ObjectRow current = objects_.find_row(pg, key).value_or(ObjectRow());
    const bool is_replaceable = current.is_placeholder() && current.lacks_space;
    if (current.info.sequence < info.sequence ||
        (current.info.sequence == info.sequence && is_replaceable && !lacks_space)) {
      write_change(log_record::InsertPlaceholder{pg, std::move(key), std::move(info), lacks_space});
    }
  }

  RangeSet list_placeholders(PgId pg) const override { return objects_.list_placeholders(pg); }

  void add_claim(PgId pg, SequenceRange range) override {
    if (!get_replica(pg).claims.contains(range)) write_change(log_record::AddClaim{pg, range});
  }

  void raise_purge_floor(PgId pg, Sequence floor) override {
    if (floor > get_replica(pg).purge_floor) write_change(log_record::RaisePurgeFloor{pg, floor});
  }

  std::optional<RequestRow> find_request(PgId pg, const RequestId& id) const override {
    return replicas_.get_replica(pg).requests.find_row(id);
  }

  std::vector<RequestRow> list_requests(PgId pg, SequenceRange range,
                                        size_t max_count) const override {
    return replicas_.get_replica(pg).requests.list_rows(range, max_count);
  }

  void add_requests(PgId pg, std::vector<RequestRow> rows) override {
    if (!rows.empty()) write_change(log_record::AddRequests{pg, std::move(rows)});
  }

  void add_missing_requests(PgId pg, RangeSet sequences, std::vector<RequestRow> rows) override {
    if (sequences.is_empty()) return;
    write_change(log_record::AddRequests{pg, std::move(rows), std::move(sequences)});
  }

  ClusterTime get_max_request_time(PgId pg) const override {
    const ReplicaTable::Replica& replica = replicas_.get_replica(pg);
    return std::max({replica.requests.get_max_creation_time(),
                     replica.state.missing_requests.max_creation_time, get_request_floor()});
  }

  ClusterTime get_request_floor() const override { return replicas_.get_request_floor(); }

  // Logged before the next change or sync, so that an idle store accumulates no records.
  void raise_request_floor(ClusterTime floor) override {
    if (floor > get_request_floor()) {
      replicas_.apply_record(log_record::RaiseRequestFloor{floor}, {});
    }
  }

  void prefetch_object_memory(PgId pg, std::string_view key) const override {
    state_->object_cache.prefetch_object(pg, key);
  }

  bool is_lookup_cached(PgId pg, std::string_view key) override {
    return located_reader_.is_lookup_cached(pg, key);
  }

  void try_read_object(PgId pg, std::string_view key, ByteRange range,
                       Callback<Result<StoredObject>> on_done) override {
    located_reader_.try_read_object(pg, key, range, std::move(on_done));
  }

  void prefetch_object(PgId pg, std::string_view key, Callback<> on_ready) override {
    located_reader_.prefetch_object(pg, key, std::move(on_ready));
  }

  void prefetch_copies(PgId pg, std::span<const StoredObject> copies,
                       Callback<> on_ready) override {
    objects_.prefetch_rows(pg, copies, std::move(on_ready));
  }

  ObjectInfo find_object(PgId pg, std::string_view key) override {
    auto row = objects_.find_row(pg, key);
    return row ? std::move(row->info) : ObjectInfo();
  }

  void read_object(PgId pg, std::string_view key, ByteRange range,
                   Callback<Result<StoredObject>> on_done) override {
    reader_.read_object(pg, key, range, std::move(on_done));
  }

  Task<KeyScan> scan_keys(KeyScanRequest request) override {
    return key_scanner_.scan_keys(std::move(request));
  }

  Task<SequenceScan> scan_sequences(PgId pg, SequenceRange range, size_t max_count) override {
    while (!range.is_empty() && objects_.get_unmigrated_bound(pg) >= range.through) {
      co_await migrator_.wait_for_progress(pg);
    }
    const SequenceRange migrated{std::max(range.after, objects_.get_unmigrated_bound(pg)),
                                 range.through};
    SequenceScan scan =
        co_await objects_.scan_sequences(pg, range.is_empty() ? range : migrated, max_count,
                                         std::bind_front(&LocalStore::prefetch_object, this, pg));
    scan.remainder.after = range.after;
    co_return scan;
  }

  Task<RangeSet> list_verified_sequences(PgId pg, SequenceRange range) override {
    while (!range.is_empty() && objects_.get_unmigrated_bound(pg) > range.after) {
      co_await migrator_.wait_for_progress(pg);
    }
    co_return co_await objects_.list_verified_sequences(pg, range);
  }

  PgContents get_contents(PgId pg) const override { return objects_.get_contents(pg); }

  std::vector<PgId> list_expiring_pgs() const override {
    std::vector<PgId> pgs;
    for (const auto& [pg, pg_state] : objects_.get_state().pgs) {
      if (!pg_state.expiring_digests.ranges.empty()) pgs.push_back(pg);
    }
    return pgs;
  }

  std::vector<RangeDigest> list_expiring_ranges(PgId pg) const override {
    const auto& pgs = objects_.get_state().pgs;
    return pgs.contains(pg) ? pgs.at(pg).expiring_digests.ranges : std::vector<RangeDigest>();
  }

  void start_scrub() override { scrubber_.request_scrub(); }

  Task<void> check_files() override { return state_->segments.check_files(); }

  const std::set<std::pair<PgId, std::string>>& get_corrupt_keys() const override {
    return objects_.get_state().corrupt_keys;
  }

  std::vector<IndexedObject> list_corrupt_objects(size_t max_count) override {
    scrubber_.repeat_scrub_if_due();
    return objects_.list_corrupt_objects(max_count);
  }

  bool does_repair_free_space(PgId pg, std::string_view key) override {
    const std::optional<ObjectRow> row = objects_.find_row(pg, key);
    return row && !row->is_placeholder() &&
           compactor_.can_repair_segment(row->location.position.segment);
  }

  void set_manifest_listener(Callback<PgId, std::string_view> listener) override {
    objects_.set_manifest_listener(std::move(listener));
  }
  void set_marker_listener(Callback<PgId, std::string_view, bool> listener) override {
    objects_.set_marker_listener(std::move(listener));
  }

 private:
  // Loads the index row of the entry's key while the entry is being written.
  void prepare_commit(PgId pg, const LogEntry& entry) {
    // Replay would take an invalid entry for the end of the log.
    RECKON_ASSERT(entry.is_valid() && entry.object.is_valid() && entry.object.info.is_valid());
    if (entry.outcome == MutationOutcome::Applied) {
      prefetch_object(pg, entry.object.key, commit_lookups_.begin_lookup());
    }
  }

  void buffer_change(LogRecord&& record) {
    log_request_floor();
    const RecordLocation location = log_.append_record(record);
    throttle_.charge_bytes(location.get_size() + compactor_.get_record_overhead_bytes());
    replicas_.apply_record(std::move(record), location);
    schedule_maintenance();
  }

  void write_change(LogRecord&& record) {
    buffer_change(std::move(record));
    log_.request_write();
  }

  void log_request_floor() {
    if (logged_request_floor_ == get_request_floor()) return;
    logged_request_floor_ = get_request_floor();
    LogRecord record = log_record::RaiseRequestFloor{logged_request_floor_};
    log_.append_record(record);
  }

  void schedule_maintenance() {
    checkpointer_.check_interval();
    compactor_.request_check();
    location_loader_.check_table();
    key_scanner_.start_requested_scans();
    migrator_.check_sources();
    if (objects_.has_obsolete_rows() || state_->shards.has_obsolete_rows())
      row_remover_.request_run();
  }

  Task<void> remove_obsolete_rows() {
    co_await objects_.remove_obsolete_rows(kRemovedKeysPerStep);
    co_await state_->shards.remove_obsolete_rows(kRemovedKeysPerStep);
    schedule_maintenance();
    co_await sleep_for(scheduler_, kRemovalInterval);
  }

  Scheduler& scheduler_;
  std::unique_ptr<StoreState> state_;
  ObjectIndex& objects_;
  ReplicaTable& replicas_;
  SegmentLog log_;
  ClusterTime logged_request_floor_;
  LookupBarrier commit_lookups_;
  ObjectReader reader_;
  LocatedReader located_reader_;
  KeyScanner key_scanner_;
  Checkpointer checkpointer_;
  LocationLoader location_loader_;
  Scrubber scrubber_;
  WriteThrottle throttle_;
  Compactor compactor_;
  RowMigrator migrator_;
  std::unique_ptr<ShardStore> shards_;
  OnDemandTask row_remover_;
  Timer install_write_timer_{scheduler_};
};

}  // namespace

std::unique_ptr<Store> create_local_store(Scheduler& scheduler, std::unique_ptr<StoreState> state,
                                          const LogEnd& log_end) {
  return std::make_unique<LocalStore>(scheduler, std::move(state), log_end);
}

}  // namespace reckon
