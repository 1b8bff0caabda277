#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "store/index/empty_range_table.h"
#include "store/index/location_table.h"
#include "store/index/object_cache.h"
#include "store/index/sequence_table.h"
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
  // Returns false if `row`, a row of `pool`, belongs to a pg that has been dropped.
  bool is_visible(PoolId pool, const ObjectRow& row) const;

  // These three use only the LocationTable. The record of the first may be that of another key.
  std::optional<RecordExtent> find_extent(PgId pg, std::string_view key) const;
  // Returns what check_liveness() would for a record of `key`, or nothing if that needs a lookup.
  std::optional<bool> has_location(PgId pg, std::string_view key,
                                   const RecordLocation& location) const;
  // If the record of `object` at `location` is current, puts its row in the cache of the index.
  void cache_row(PgId pg, const StoredObject& object, const RecordLocation& location);

  // Makes `object` current, unless its key has a higher version. An empty `location` makes it a
  // placeholder.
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
  std::optional<ObjectRow> find_any_row(PoolId pool, std::string_view key);
  // These two add and remove everything that `row` contributes, except the row itself.
  void link_row(PgId pg, std::string_view key, const ObjectRow& row);
  void unlink_row(PoolId pool, std::string_view key, const ObjectRow& row);
  // These two do so for its location alone.
  void link_location(PgId pg, std::string_view key, const ObjectRow& row);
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
