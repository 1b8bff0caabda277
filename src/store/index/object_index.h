#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "store/index/empty_range_table.h"
#include "store/index/location_table.h"
#include "store/index/object_cache.h"
#include "store/index/sequence_table.h"
#include "store/index/split_table.h"
#include "store/log/segment_table.h"

namespace reckon {

// The value of a row in IndexTable::Objects.
struct ObjectRow {
  static constexpr size_t kVersion1FieldCount = 4;
  uint32_t pg_index = 0;
  Generation generation = 0;
  ObjectInfo info;
  // Empty for a tombstone or a placeholder, which exist only in the index.
  RecordLocation location;
  // Of a placeholder. See PlaceholderCause::LackOfSpace.
  bool lacks_space = false;

  bool is_placeholder() const { return info.exists() && location.header_size == 0; }
  bool has_record() const { return info.exists() && !is_placeholder(); }
  // Names the generation of the row, whether or not its pg has split.
  SourceId get_source_id(PoolId pool) const { return {{pool, pg_index}, generation}; }
};

ObjectRow decode_object_row(std::string_view value);

struct ObjectRowEntry {
  PgId pg;
  std::string key;
  ObjectRow row;
};

struct IndexedPg {
  static constexpr size_t kVersion1FieldCount = 5;
  Generation generation = 0;
  uint64_t object_count = 0;
  Sequence purge_floor = 0;
  // The pg has no tombstone below this.
  Sequence lowest_tombstone = std::numeric_limits<Sequence>::max();
  // See Store::list_placeholders().
  RangeSet placeholders;
  // With `object_count`, PgContents::digest.
  uint64_t object_hash_sum = 0;
  ObjectUsage usage;
  RangeDigests range_digests;
  // The sizes of the chunks less those of the manifests. Negative while chunks await copying.
  int64_t upload_bytes = 0;
  // Of the versions that have a lifetime. These ranges are never merged.
  RangeDigests expiring_digests;
  // See PgContents.
  uint64_t overhead_bytes = 0;
  VersionDigest locator_digest;
  uint64_t coded_bytes = 0;

  // Each updates the counts and digests.
  void add_version(std::string_view key, const ObjectInfo& info);
  void remove_version(std::string_view key, const ObjectInfo& info);
};

// The current version of each key, by key and by sequence number. Keeps the live bytes of the
// segments, the location table and the object cache up to date.
class ObjectIndex {
 public:
  // The part of a checkpoint that is not in rows.
  struct State {
    static constexpr size_t kVersion1FieldCount = 7;
    absl::btree_map<PgId, IndexedPg> pgs;
    Generation last_generation = 0;
    // Their rows are invisible, and not all removed yet.
    std::set<std::pair<Generation, PoolId>> dropped_generations;
    // These may have tombstones at or below their purge floor.
    std::set<PgId> purgeable_pgs;
    std::set<std::pair<PgId, std::string>> corrupt_keys;
    uint64_t object_count = 0;
    // The part of the live bytes that is object data.
    uint64_t data_bytes = 0;
    // False in a checkpoint of format version 1.
    bool has_digests = false;
    // False in a checkpoint of release 0.1 or 0.2.
    bool has_upload_bytes = false;
    // False in a checkpoint of release 0.3 or earlier.
    bool has_overhead_bytes = false;
    // Since the last scrub began, damage was found whose keys `corrupt_keys` lacks.
    bool has_unlisted_corruption = false;
    // These two need feature level 5. A source's totals, and `object_count`, include the rows of
    // its dropped descendants until those are erased.
    std::map<SourceId, IndexedPg> sources;
    SplitTable splits;

    // Returns the totals of a pg's present generation or of a source, or null.
    const IndexedPg* find_totals(SourceId id) const;
    // Returns those of every pg and source.
    std::vector<std::pair<SourceId, const IndexedPg*>> list_totals() const;
  };

  ObjectIndex(Index& index, IndexScanner& scanner, SegmentTable& segments, LocationTable& locations,
              ObjectCache& cache, const StoreOptions& options)
      : index_(index),
        scanner_(scanner),
        sequences_(index, scanner),
        segments_(segments),
        locations_(locations),
        cache_(cache),
        max_corrupt_key_count_(options.max_corrupt_key_count),
        empty_ranges_(options) {}

  const State& get_state() const { return state_; }
  // Computes the digests and counts that `state` lacks from all rows. Blocks.
  void restore_state(State state);
  // Returns whether restore_state() did so.
  bool has_migrated() const { return has_migrated_; }

  bool is_row_cached(PgId pg, std::string_view key);
  // See Index::is_value_buffered().
  bool is_row_buffered(PgId pg, std::string_view key);
  void prefetch_row(PgId pg, std::string_view key, Callback<> on_ready);
  void prefetch_rows(PgId pg, std::span<const StoredObject> objects, Callback<> on_ready);
  std::optional<ObjectRow> find_row(PgId pg, std::string_view key);
  Task<SequenceScan> scan_sequences(PgId pg, SequenceRange range, size_t max_count,
                                    RowPrefetcher prefetch_row);
  Task<RangeSet> list_verified_sequences(PgId pg, SequenceRange range);
  // Passes all visible object rows to `visit_rows`, and reports damage if they do not match the
  // digests of their pgs. One call may run at a time.
  Task<void> verify_rows(
      absl::FunctionRef<Task<void>(const std::vector<ObjectRowEntry>&)> visit_rows);
  PgContents get_contents(PgId pg) const;
  EmptyRangeTable& get_empty_ranges() { return empty_ranges_; }
  // Returns the pg of `row`, the row of `key`. It is invisible if that pg has been dropped.
  std::optional<PgId> find_row_pg(PoolId pool, std::string_view key, const ObjectRow& row) const;
  // Returns the row of `key` even if it is invisible.
  std::optional<ObjectRow> find_any_row(PoolId pool, std::string_view key);

  // These three use only the LocationTable. The record of the first may be that of another key.
  std::optional<RecordExtent> find_extent(PgId pg, std::string_view key) const;
  // Returns what check_liveness() would for a record of `key`, or nothing if that needs a lookup.
  std::optional<bool> has_location(PgId pg, std::string_view key,
                                   const RecordLocation& location) const;
  // If the record of `object` at `location` is current, puts its row in the cache of the index.
  void cache_row(PgId pg, const StoredObject& object, const RecordLocation& location);

  // Makes `object` current, unless its key has a higher version or a split has given it to another
  // pg. An empty `location` makes it a placeholder.
  void insert_version(PgId pg, const StoredObject& object, const RecordLocation& location,
                      bool lacks_space = false);
  // Returns whether the current version of `key` is at `location`. Removes an invisible row for
  // `key`, so a false result means that `location` does not count as live.
  bool check_liveness(PgId pg, std::string_view key, const RecordLocation& location);
  void set_manifest_listener(Callback<PgId, std::string_view> listener);
  void set_marker_listener(Callback<PgId, std::string_view, bool> listener);

  // These two leave obsolete rows.
  void drop_pg(PgId pg);
  void set_purge_floor(PgId pg, Sequence floor);
  bool has_obsolete_rows() const;
  // Removes up to `max_count` keys of one pg.
  Task<void> remove_obsolete_rows(size_t max_count);

  // Leaves the rows of `pg` as a source.
  void split_pg(PgId pg, uint32_t pool_pg_count);
  void record_pool_pg_count(PoolId pool, uint32_t pg_count);
  // Returns the pg that now has the role of `pg` in a record of `key`.
  PgId resolve_pg(PgId pg, std::string_view key) const;
  bool is_migrating(PgId pg) const { return !state_.splits.get_sources(pg).empty(); }
  // Returns a sequence number above which no source has a row of `pg`. The two sequence scans see
  // no row of a source.
  Sequence get_unmigrated_bound(PgId pg) const;
  // Returns the source that determines this bound.
  std::optional<SourceId> find_next_source(PgId pg) const;
  // These three move the newest digest range of a source to its descendants. The last removes a
  // source that is empty, and takes the start of the range.
  SequenceSelection begin_range_migration(SourceId source) const;
  Task<void> move_source_rows(SequenceSelection& remainder, size_t max_count);
  void finish_range_migration(SourceId source, Sequence after);

  // These two rebuild an index. The first gives an empty one the pgs and sources of `state`,
  // without rows. The second ignores a row of any other generation, or of a key that has one.
  void restore_generations(const State& state);
  void restore_row(PoolId pool, std::string_view key, const ObjectRow& row);

  // Marks the current version of `key`, until it is replaced or a later mark displaces it.
  void mark_corrupt(PgId pg, std::string_view key);
  // Returns whether mark_corrupt() would displace no key that awaits its first repair attempt.
  bool can_mark_corrupt() const;
  void set_unlisted_corruption(bool exists) { state_.has_unlisted_corruption = exists; }
  // `listener` runs after each new mark.
  void set_corruption_listener(Callback<> listener) { corruption_listener_ = std::move(listener); }
  bool is_corrupt(PgId pg, std::string_view key) const;
  std::vector<IndexedObject> list_corrupt_objects(size_t max_count);
  RangeSet list_placeholders(PgId pg) const;

 private:
  struct Purge {
    PgId pg;
    SequenceSelection remainder;
    // IndexedPg::lowest_tombstone once `remainder` is empty.
    Sequence lowest_tombstone = 0;
  };

  struct Verification {
    std::string next_row_key;
    // The digests of the rows from `next_row_key` on.
    absl::flat_hash_map<Generation, VersionDigest> remainders;
  };

  void migrate_rows();
  // Advances `verification_`, or ends it after the last row. Returns the visible rows.
  std::vector<ObjectRowEntry> verify_step(ScanStep step);
  void update_verification(PoolId pool, std::string_view key, const ObjectRow& row, bool is_added);
  void remove_corruption_mark(const std::pair<PgId, std::string>& key);
  IndexedPg& get_or_create_pg(PgId pg);
  // Returns 0 for a pg without rows.
  Generation get_generation(PgId pg) const;
  IndexedPg* find_totals(SourceId id) { return const_cast<IndexedPg*>(state_.find_totals(id)); }
  // Returns the generation of `pg`, and then the sources that may have its row of `key`.
  absl::InlinedVector<SourceId, 2> list_key_generations(PgId pg, std::string_view key) const;
  // Removes `pg` from the caches and from the sets of corrupt keys and purgeable pgs.
  void forget_pg(PgId pg);
  // These two add and remove everything that `row` contributes, except the row itself.
  void link_row(PoolId pool, std::string_view key, const ObjectRow& row);
  void unlink_row(PoolId pool, std::string_view key, const ObjectRow& row);
  // These two do so for its location alone.
  void link_location(PoolId pool, std::string_view key, const ObjectRow& row);
  void unlink_location(PoolId pool, std::string_view key, const ObjectRow& row);
  void erase_row(PoolId pool, std::string_view key, const ObjectRow& row);
  // Returns the object row of the version that `row` names, or reports damage to the index.
  std::optional<ObjectRow> resolve_row(const SequenceSelection& selection, const SequenceRow& row);
  void schedule_purge(PgId pg, const IndexedPg& pg_state);
  // Erases the newest versions of `remainder`, and narrows it to the others.
  Task<void> erase_versions(SequenceSelection& remainder, size_t max_count);
  Task<void> remove_dropped_rows(size_t max_count);
  Task<void> purge_tombstones(size_t max_count);

  Index& index_;
  IndexScanner& scanner_;
  SequenceTable sequences_;
  SegmentTable& segments_;
  LocationTable& locations_;
  ObjectCache& cache_;
  size_t max_corrupt_key_count_;
  State state_{.has_digests = true, .has_upload_bytes = true, .has_overhead_bytes = true};
  bool has_migrated_ = false;
  EmptyRangeTable empty_ranges_;
  // Where the removal of dropped rows continues, so that it need not skip the erased rows.
  SequenceSelection dropped_rows_;
  Purge purge_;
  std::optional<Verification> verification_;
  // Where list_corrupt_objects() continues, so that irreparable objects do not hide the others.
  std::pair<PgId, std::string> next_corrupt_key_;
  // The corrupt keys that its last call returned, and some of those that earlier calls returned.
  std::set<std::pair<PgId, std::string>> last_listed_keys_;
  std::set<std::pair<PgId, std::string>> displaceable_keys_;
  Callback<> corruption_listener_;
  Callback<PgId, std::string_view> manifest_listener_;
  Callback<PgId, std::string_view, bool> marker_listener_;
};

}  // namespace reckon
