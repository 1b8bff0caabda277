#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "store/index/location_table.h"
#include "store/index/split_table.h"
#include "store/log/segment_table.h"
#include "store/shard_store.h"

namespace reckon {

// The value of a row in IndexTable::Shards.
struct ShardRow {
  uint64_t content_hash = 0;
  uint64_t key_hash = 0;
  // Empty for a placeholder.
  RecordLocation location;
  bool is_corrupt = false;

  bool has_record() const { return location.header_size > 0; }
};

// A decoded row with its key.
struct ShardRowEntry {
  static ShardRowEntry parse_row(std::string_view row_key, std::string_view value);

  ShardId get_id() const { return {version, row.content_hash}; }

  Generation generation = 0;
  Sequence version = 0;
  ShardRow row;
};

struct IndexedSet {
  Generation generation = 0;
  ShardSetContents contents;
};

// The shards of each set, by version. Keeps the live bytes of the segments and the location table
// up to date. Its generations are independent of those of ObjectIndex.
class ShardIndex {
 public:
  // The part of a checkpoint that is not in rows.
  struct State {
    absl::btree_map<PgId, IndexedSet> sets;
    Generation last_generation = 0;
    // Their rows are invisible, and not all removed yet.
    std::set<std::pair<PgId, Generation>> dropped_generations;
    // These two include the invisible rows.
    uint64_t row_count = 0;
    uint64_t data_bytes = 0;
    // A source's contents include the rows of its dropped descendants until those are erased.
    std::map<SourceId, IndexedSet> sources;
    SplitTable splits;

    // Returns every set and source.
    std::vector<std::pair<SourceId, const IndexedSet*>> list_totals() const;
  };

  struct RowScan {
    std::vector<ShardRowEntry> entries;
    // See ShardScan.
    std::optional<Sequence> next_version;
  };

  ShardIndex(Index& index, IndexScanner& scanner, SegmentTable& segments, LocationTable& locations)
      : index_(index), scanner_(scanner), segments_(segments), locations_(locations) {}

  const State& get_state() const { return state_; }
  void restore_state(State state) { state_ = std::move(state); }
  // While is_migrating(), the size is an estimate, and the rest includes shards of other sets.
  ShardSetContents get_contents(PgId set) const;

  IndexKey make_row_key(PgId set, Sequence version) const;
  void prefetch_row(PgId set, Sequence version, Callback<> on_ready);
  std::optional<ShardRow> find_row(PgId set, Sequence version);
  // The result describes the set at the time that the task completes. These two see no row of a
  // source.
  Task<RowScan> scan_rows(PgId set, Sequence first_version, size_t max_count);
  // Passes all rows of `set` to `visit_rows`, and reports damage if they do not match its digest.
  // One call may run at a time.
  Task<void> verify_rows(PgId set, absl::FunctionRef<Task<void>(const RowScan&)> visit_rows);

  // See the ObjectIndex methods of the same names.
  uint64_t hash_key(Generation generation, Sequence version) const;
  std::optional<RecordExtent> find_extent(PgId set, Sequence version) const;
  std::optional<bool> has_location(PgId set, Sequence version,
                                   const RecordLocation& location) const;
  PgId resolve_set(PgId set, std::string_view key) const;
  // These two take the id of an ancestor too.
  bool check_liveness(const log_record::InsertShard& record, const RecordLocation& location);
  void cache_row(const log_record::InsertShard& record, const RecordLocation& location);
  // Fails with Unavailable if the store has an ancestor or a descendant of `set`.
  Result<void> check_no_relative(PgId set) const;
  bool is_migrating(PgId set) const { return !state_.splits.get_sources(set).empty(); }
  void restore_generations(const State& state);
  // As ObjectIndex::restore_row(). `id` is a set with its generation, or a source.
  void restore_row(SourceId id, Sequence version, const ShardRow& row);
  // Moves up to `max_count` rows of `source` to its descendants, and returns the version at which
  // to continue. After the last row, removes the source.
  Task<std::optional<Sequence>> move_source_rows(SourceId source, Sequence first_version,
                                                 size_t max_count);

  // Applies a record whose pg is a shard set.
  void apply_record(const LogRecord& record, const RecordLocation& location);
  // Has no effect if the set has the version with another hash, or if `row` is a placeholder and
  // the set has the version.
  void insert_row(PgId set, Sequence version, const ShardRow& row);
  // Has no effect unless the shard's record is at `position`.
  void mark_corrupt(PgId set, Sequence version, LogPosition position);
  // `listener` runs after each new mark.
  void set_corruption_listener(Callback<> listener) { corruption_listener_ = std::move(listener); }

  bool has_obsolete_rows() const { return !state_.dropped_generations.empty(); }
  Task<void> remove_obsolete_rows(size_t max_count);

 private:
  struct Verification {
    Generation generation = 0;
    // The digest of the rows from `next_version` on.
    Sequence next_version = 0;
    VersionDigest remainder;
  };

  struct FoundRow {
    // The set itself, or one of its sources.
    SourceId owner;
    ShardRow row;
  };

  // Returns 0 for an unknown set.
  Generation get_generation(PgId set) const;
  // Returns the generation of `set`, and then its sources.
  absl::InlinedVector<SourceId, 2> list_generations(PgId set) const;
  IndexedSet& get_totals(SourceId id);
  std::optional<ShardRow> find_generation_row(Generation generation, Sequence version);
  std::optional<FoundRow> find_owned_row(PgId set, Sequence version);
  void split_set(PgId set, uint32_t pool_pg_count);
  Task<RowScan> scan_generation(Generation generation, Sequence first_version, size_t max_count);
  // These two add (`sign` 1) or remove (-1) what a row contributes to the store and to its set.
  void count_row(const ShardRowEntry& entry, int64_t sign);
  void count_visible_row(IndexedSet& set, const ShardRowEntry& entry, int64_t sign);
  // These two also change the index. `id` is a set with its generation, or a source.
  void add_row(SourceId id, Sequence version, const ShardRow& row);
  void remove_row(SourceId id, Sequence version, const ShardRow& row);
  void erase_row(PgId set, ShardId id);
  void erase_invisible_row(const ShardRowEntry& entry);
  // Erases any invisible row that refers to the record at `location`.
  void release_record(const log_record::InsertShard& record, const RecordLocation& location);

  Index& index_;
  IndexScanner& scanner_;
  SegmentTable& segments_;
  LocationTable& locations_;
  State state_;
  Verification verification_;
  // Where the removal of a dropped generation continues, so that it need not skip the erased rows.
  std::pair<PgId, Generation> removed_generation_;
  Sequence next_removed_version_ = 0;
  Callback<> corruption_listener_;
};

// Returns the row of an intact `record` at `location`.
ShardRow make_shard_row(const log_record::InsertShard& record, const RecordLocation& location);

}  // namespace reckon
