#pragma once

#include "store/store.h"

namespace reckon::simulation {

enum class IndexFaultScope : uint8_t {
  // Lookups and reads of the key are wrong. Scans and digests are right.
  Lookups,
  // Scans and digests agree with the wrong row, so only another store can show the fault.
  WholeIndex,
};

// Forwards to a store, but returns chosen index rows as outdated, missing or resurrected.
class FaultyIndexStore final : public Store {
 public:
  FaultyIndexStore(Store& store, ShardStore& shards) : store_(store), shards_(shards) {}

  // Returns `object` for its key, until the store is given the current version again or a later
  // one. With the default `object.info`, the row is missing.
  void set_wrong_row(PgId pg, StoredObject object, IndexFaultScope scope);
  // `pg` may have split since.
  void clear_wrong_row(PgId pg, const std::string& key);

  void drop_pg(PgId pg) override;
  void split_pg(PgId pg, uint32_t pool_pg_count) override;
  void insert_copy(PgId pg, StoredObject object) override;
  ObjectInfo find_object(PgId pg, std::string_view key) override;
  void read_object(PgId pg, std::string_view key, ByteRange range,
                   Callback<Result<StoredObject>> on_done) override;
  void try_read_object(PgId pg, std::string_view key, ByteRange range,
                       Callback<Result<StoredObject>> on_done) override;
  Task<KeyScan> scan_keys(KeyScanRequest request) override;
  Task<SequenceScan> scan_sequences(PgId pg, SequenceRange range, size_t max_count) override;
  Task<RangeSet> list_verified_sequences(PgId pg, SequenceRange range) override;
  PgContents get_contents(PgId pg) const override;
  std::vector<PgId> list_expiring_pgs() const override;
  std::vector<RangeDigest> list_expiring_ranges(PgId pg) const override;

  StoreId get_store_id() const override { return store_.get_store_id(); }
  ShardStore& get_shards() override { return shards_; }
  StoreUsage get_usage() const override { return store_.get_usage(); }
  StoreStatistics get_statistics() const override { return store_.get_statistics(); }
  bool is_over_budget() const override { return store_.is_over_budget(); }
  void sync_changes(Callback<> on_durable) override { store_.sync_changes(std::move(on_durable)); }
  Duration get_write_delay() const override { return store_.get_write_delay(); }
  std::vector<PgId> list_pgs() const override { return store_.list_pgs(); }
  const ReplicaState& get_replica(PgId pg) const override { return store_.get_replica(pg); }
  std::optional<PgId> find_ancestor(PgId pg) const override { return store_.find_ancestor(pg); }
  uint64_t get_drop_count() const override { return store_.get_drop_count(); }
  std::vector<PgId> list_uncommitted_pgs() const override { return store_.list_uncommitted_pgs(); }
  bool has_descendant(PgId pg) const override { return store_.has_descendant(pg); }
  bool is_migrating(PgId pg) const override { return store_.is_migrating(pg); }
  void append_entry(PgId pg, LogEntry entry) override { store_.append_entry(pg, std::move(entry)); }
  void commit_entries(PgId pg, Sequence through) override { store_.commit_entries(pg, through); }
  void discard_pending(PgId pg) override { store_.discard_pending(pg); }
  void add_stage(PgId pg, Stage stage) override { store_.add_stage(pg, std::move(stage)); }
  void install_stage(PgId pg, ActivationId activation) override {
    store_.install_stage(pg, activation);
  }
  void remove_stages(PgId pg, ActivationId through) override { store_.remove_stages(pg, through); }
  void insert_placeholder(PgId pg, std::string key, ObjectInfo info,
                          PlaceholderCause cause) override {
    store_.insert_placeholder(pg, std::move(key), std::move(info), cause);
  }
  RangeSet list_placeholders(PgId pg) const override { return store_.list_placeholders(pg); }
  void add_claim(PgId pg, SequenceRange range) override { store_.add_claim(pg, range); }
  void raise_purge_floor(PgId pg, Sequence floor) override { store_.raise_purge_floor(pg, floor); }
  std::optional<RequestRow> find_request(PgId pg, const RequestId& id) const override {
    return store_.find_request(pg, id);
  }
  std::vector<RequestRow> list_requests(PgId pg, SequenceRange range,
                                        size_t max_count) const override {
    return store_.list_requests(pg, range, max_count);
  }
  void add_requests(PgId pg, std::vector<RequestRow> rows) override {
    store_.add_requests(pg, std::move(rows));
  }
  void add_missing_requests(PgId pg, RangeSet sequences, std::vector<RequestRow> rows) override {
    store_.add_missing_requests(pg, std::move(sequences), std::move(rows));
  }
  ClusterTime get_max_request_time(PgId pg) const override {
    return store_.get_max_request_time(pg);
  }
  ClusterTime get_request_floor() const override { return store_.get_request_floor(); }
  void raise_request_floor(ClusterTime floor) override { store_.raise_request_floor(floor); }
  bool is_lookup_cached(PgId pg, std::string_view key) override {
    return store_.is_lookup_cached(pg, key);
  }
  void prefetch_object(PgId pg, std::string_view key, Callback<> on_ready) override {
    store_.prefetch_object(pg, key, std::move(on_ready));
  }
  void prefetch_copies(PgId pg, std::span<const StoredObject> copies,
                       Callback<> on_ready) override {
    store_.prefetch_copies(pg, copies, std::move(on_ready));
  }
  void start_scrub() override { store_.start_scrub(); }
  Task<void> check_files() override { return store_.check_files(); }
  const std::set<std::pair<PgId, std::string>>& get_corrupt_keys() const override {
    return store_.get_corrupt_keys();
  }
  std::vector<IndexedObject> list_corrupt_objects(size_t max_count) override {
    return store_.list_corrupt_objects(max_count);
  }
  bool does_repair_free_space(PgId pg, std::string_view key) override {
    return store_.does_repair_free_space(pg, key);
  }
  void set_manifest_listener(Callback<PgId, std::string_view> listener) override {
    store_.set_manifest_listener(std::move(listener));
  }
  void set_marker_listener(Callback<PgId, std::string_view, bool> listener) override {
    store_.set_marker_listener(std::move(listener));
  }

 private:
  struct WrongRow {
    StoredObject object;
    IndexFaultScope scope = IndexFaultScope::Lookups;
    // The version that `object` hides.
    Sequence hidden_sequence = 0;
  };

  const WrongRow* find_wrong_row(PgId pg, std::string_view key) const;
  // Returns the wrong rows with IndexFaultScope::WholeIndex.
  std::vector<IndexedObject> list_wrong_scan_rows() const;

  Store& store_;
  ShardStore& shards_;
  std::map<std::pair<PgId, std::string>, WrongRow> wrong_rows_;
};

}  // namespace reckon::simulation
