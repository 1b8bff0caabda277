#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>

#include "protocol/key_range.h"
#include "protocol/object.h"
#include "protocol/pg_record.h"
#include "protocol/version_digest.h"
#include "runtime/task.h"
#include "store/shard_store.h"

namespace reckon {

// What a peering attempt needs its members to store before it can win.
struct Stage {
  ActivationId activation;
  // Entries up to this one are known to be committed.
  Sequence committed = 0;
  // Entries `committed` + 1 and up, which commit if the attempt wins.
  std::vector<LogEntry> tail;
  // The activation whose log this continues. Release 0.1 did not record it.
  ActivationId predecessor;
  // If the attempt wins, the ends of the last activations of the holders that are not its members.
  // Only a rebuild of the monitors reads them. Release 0.2 did not record them.
  ActivationEnds former_ends;
  // Feature level 4. Set if the store lacks the request rows from its watermark to `committed`.
  // None of them has a later creation time.
  std::optional<ClusterTime> max_missing_request_time;
  // PoolInfo::pg_count, which tells the store the keys of a pg with a split depth above 0. Only
  // Store::add_stage() reads it.
  uint32_t pool_pg_count = 0;

  Sequence get_end() const { return committed + tail.size(); }
};

// The committed entries whose request rows a store has yet to fetch. It claims none of them.
struct MissingRequests {
  RangeSet sequences;
  ClusterTime max_creation_time;

  // Returns the sequence numbers whose requests may have been created at or after `time`.
  RangeSet list_sequences_since(ClusterTime time) const {
    return time <= max_creation_time ? sequences : RangeSet();
  }
};

// The state of one pg in one store, apart from its objects and its request table.
struct ReplicaState {
  // The activation of the last installed stage. Pending entries belong to it.
  ActivationId activation;
  // The commit watermark.
  Sequence committed = 0;
  // Entries `committed` + 1 and up, with their data in memory.
  std::deque<LogEntry> pending;
  std::map<ActivationId, Stage> stages;
  // For each write in these ranges, the store has that version of the key or a later one.
  RangeSet claims;
  Sequence purge_floor = 0;
  // Corruption may have removed acknowledged entries of the activations up to this one.
  std::optional<ActivationId> truncated_through;
  // Once claimed, until a rebuild of the index lost these versions. None is a tombstone.
  RangeSet lost_versions;
  // From the stage of `activation`.
  ActivationEnds former_ends;
  MissingRequests missing_requests;

  Sequence get_end() const { return committed + pending.size(); }
  // Returns whether the log of `activation` may once have extended past get_end().
  bool is_truncated() const { return activation <= truncated_through; }
};

struct IndexedObject {
  PgId pg;
  std::string key;
  ObjectInfo info;
};

struct PgContents {
  // Of the current versions that are not tombstones. It is equal in all stores that claim the whole
  // history up to the same watermark.
  VersionDigest digest;
  ObjectUsage usage;
  // Chunks that belong to no object: those of open uploads, and those that await collection.
  uint64_t upload_bytes = 0;
  // The rest of the records of these versions: headers, keys, metadata, manifests and markers.
  uint64_t overhead_bytes = 0;
  // The sum of ShardId::get_digest() over the locators among these versions.
  VersionDigest locator_digest;
  // The sizes of their content.
  uint64_t coded_bytes = 0;
  // Set while Store::is_migrating(). The sizes and `usage` are then estimates, and the digests
  // include versions of other pgs.
  bool is_estimate = false;
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;
  // Stored keys that are not tombstones.
  uint64_t object_count = 0;
  // Only the reserve is left. Callers refuse puts and copies; every method still works.
  bool is_full = false;
  // The log cannot write its next batch, so no change becomes durable until the disk has room.
  bool is_out_of_space = false;
};

// For metrics. Counters start at zero when the store is opened.
struct StoreStatistics {
  uint64_t log_write_count = 0;
  uint64_t log_written_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t segment_count = 0;
  // The part of StoreUsage::used_bytes that is the index.
  uint64_t index_bytes = 0;
  // The part of StoreUsage::live_bytes that is object data.
  uint64_t data_bytes = 0;
  uint64_t compacted_segment_count = 0;
  uint64_t relocated_bytes = 0;
  // Syncs that waited for compaction.
  uint64_t throttled_sync_count = 0;
  // Object data passed to insert_copy().
  uint64_t copied_bytes = 0;
  uint64_t object_cache_hit_count = 0;
  uint64_t location_entry_count = 0;
  // False while the table is loaded or rebuilt, during which some gets read the index.
  bool is_location_table_complete = false;
  uint64_t scrubbed_bytes = 0;
  // The time since the last complete scrub ended or the store was created.
  Duration scrub_age{};
  uint64_t completed_scrub_count = 0;
  bool is_scrubbing = false;
  // Current versions that are known to be corrupt, plus 1 while a scrub has yet to find some
  // that get_corrupt_keys() lacks.
  uint64_t corrupt_object_count = 0;
};

// Selects committed keys of one pool.
struct KeyScanRequest {
  PoolId pool;
  // With a delimiter, only the first selected key of each common prefix is returned.
  KeyRange range;
  size_t max_object_count = std::numeric_limits<size_t>::max();
  bool includes_tombstones = false;
  // Ascending. By default, all pgs.
  std::optional<std::span<const uint32_t>> pg_indexes;
  // If set, the range ends before this key.
  std::optional<std::string> end_key;
};

struct KeyScan {
  // Ascending.
  std::vector<IndexedObject> objects;
  // The scan covered every key below this one. Absent if it reached the end of the range.
  std::optional<std::string> next_key;
};

struct SequenceScan {
  // By descending sequence number.
  std::vector<IndexedObject> objects;
  // The part of the range that the scan did not cover.
  SequenceRange remainder;
};

// Why a version is stored without its data.
enum class PlaceholderCause : uint8_t {
  // No holder could supply the data. The version counts as a corrupt object.
  Corruption = 0,
  // This store was full.
  LackOfSpace = 1,
};

// The replicas on one storage node. Not thread-safe.
//
// A change is visible at once and becomes durable later, in order, without further calls. After a
// crash the store has the state after some prefix of the changes, which includes every change that
// a completed sync_changes() followed. A write waits for free space; any other
// failure stops the process.
class Store {
 public:
  virtual ~Store() = default;

  virtual StoreId get_store_id() const = 0;
  // The other methods neither take nor return shard sets.
  virtual ShardStore& get_shards() = 0;
  virtual StoreUsage get_usage() const = 0;
  virtual StoreStatistics get_statistics() const = 0;
  // Returns whether disk use is so close to its bound that callers should keep few entries pending.
  virtual bool is_over_budget() const = 0;

  // Calls `on_durable` once every earlier change is durable. Callbacks run in order, and never
  // inside this call. They are delayed while compaction is behind.
  virtual void sync_changes(Callback<> on_durable) = 0;
  // Returns how long the oldest write in flight has been waiting for the disk.
  virtual Duration get_write_delay() const = 0;

  // Replica state.

  // Returns the pgs that have been changed and not dropped, sorted.
  virtual std::vector<PgId> list_pgs() const = 0;
  // Returns the default state for an unknown pg. Valid until the store is next changed.
  virtual const ReplicaState& get_replica(PgId pg) const = 0;
  // Resets `pg` to the default state, with no objects or requests, in time independent of its size.
  virtual void drop_pg(PgId pg) = 0;
  // Increases with each drop and split, which are the only changes that remove claims.
  virtual uint64_t get_drop_count() const = 0;
  // Returns at least the pgs with pending entries, in any order, and in time independent of the
  // number of idle pgs.
  virtual std::vector<PgId> list_uncommitted_pgs() const = 0;

  // Splits, which need feature level 5. No change may create a pg for which has_relative() holds.

  // Atomically gives both children the state and the requests of `pg`, and each its objects. `pg`
  // is then as after drop_pg(). No listener runs. Has no effect for an unknown pg. `pool_pg_count`
  // is PoolInfo::pg_count.
  virtual void split_pg(PgId pg, uint32_t pool_pg_count) = 0;
  // These three search list_pgs().
  virtual std::optional<PgId> find_ancestor(PgId pg) const = 0;
  virtual bool has_descendant(PgId pg) const = 0;
  bool has_relative(PgId pg) const { return find_ancestor(pg) || has_descendant(pg); }
  // Returns whether index rows of `pg` have yet to move from an ancestor, which may be so again
  // after a restart. Meanwhile scan_sequences() and list_verified_sequences() wait for the rows
  // that they need, get_contents() estimates, list_placeholders() may include versions of other
  // pgs, and the two lists of expiring versions are incomplete.
  virtual bool is_migrating(PgId pg) const = 0;

  // Adds a pending entry, whose sequence number is get_end() + 1.
  virtual void append_entry(PgId pg, LogEntry entry) = 0;
  // Commits the pending entries up to `through`, if any. Each raises the watermark, is claimed,
  // and, if it is Applied, replaces a lower version of its key, unless a split has given that key
  // to another pg. This change alone starts no disk write.
  virtual void commit_entries(PgId pg, Sequence through) = 0;
  // Removes the pending entries and their request rows.
  virtual void discard_pending(PgId pg) = 0;

  // Has no effect if the pg has a stage for `stage.activation`.
  virtual void add_stage(PgId pg, Stage stage) = 0;
  // Atomically, for the existing stage `activation`: commits the pending entries up to its end and
  // discards the others; commits its tail entries above the watermark; sets the watermark to its
  // end and the activation to `activation`; and removes the stages up to `activation`. The write
  // of this change alone is delayed.
  virtual void install_stage(PgId pg, ActivationId activation) = 0;
  virtual void remove_stages(PgId pg, ActivationId through) = 0;

  // Stores a committed version from another holder. It replaces a lower version of the key, or the
  // same version if that is a placeholder or was found corrupt, and is otherwise ignored.
  virtual void insert_copy(PgId pg, StoredObject object) = 0;
  // Replaces a lower version of `key` with the version `info` without its data. Reads fail until
  // insert_copy() or a later version replaces it.
  virtual void insert_placeholder(PgId pg, std::string key, ObjectInfo info,
                                  PlaceholderCause cause) = 0;
  // Returns the sequence numbers of the current versions that are placeholders.
  virtual RangeSet list_placeholders(PgId pg) const = 0;
  virtual void add_claim(PgId pg, SequenceRange range) = 0;
  // Lets the store remove tombstones up to `floor` in the background.
  virtual void raise_purge_floor(PgId pg, Sequence floor) = 0;

  // Request table. Each pending or committed entry outside ReplicaState::missing_requests has a
  // row, which may be removed once its creation time is below the store's request floor.

  virtual std::optional<RequestRow> find_request(PgId pg, const RequestId& id) const = 0;
  // Returns the first `max_count` rows in `range`, by ascending sequence number.
  virtual std::vector<RequestRow> list_requests(PgId pg, SequenceRange range,
                                                size_t max_count) const = 0;
  // Adds ascending rows of committed entries that the store lacks. The pg has no pending entry.
  // Rows at or below the pg's watermark or its highest row are ignored.
  virtual void add_requests(PgId pg, std::vector<RequestRow> rows) = 0;
  // Removes `sequences` from the pg's missing requests. `rows` are their rows, ascending.
  virtual void add_missing_requests(PgId pg, RangeSet sequences, std::vector<RequestRow> rows) = 0;
  // Returns an upper bound of the creation times of the pg's rows, missing and expired ones
  // included.
  virtual ClusterTime get_max_request_time(PgId pg) const = 0;
  virtual ClusterTime get_request_floor() const = 0;
  // This change alone starts no disk write.
  virtual void raise_request_floor(ClusterTime floor) = 0;

  // Committed objects.

  // A hint: starts moving a cached object into the CPU's cache, so that other work overlaps that.
  virtual void prefetch_object_memory(PgId /*pg*/, std::string_view /*key*/) const {}
  // Returns whether try_read_object() will not block the loop to read the index. For a corrupt key,
  // the same then holds for find_object().
  virtual bool is_lookup_cached(PgId pg, std::string_view key) = 0;
  // As read_object(), but a small object needs no index row. May also fail with Unavailable, after
  // which prefetch_object() and read_object() give the answer. Large data that was verified when it
  // was cached may have a DeferredCheck instead of being verified again.
  virtual void try_read_object(PgId pg, std::string_view key, ByteRange range,
                               Callback<Result<StoredObject>> on_done) = 0;
  // Calls `on_ready`, possibly inside this call, when find_object() will not wait for the disk.
  virtual void prefetch_object(PgId pg, std::string_view key, Callback<> on_ready) = 0;
  // As above, for the keys of `copies`. It is fastest if `on_ready` passes them to insert_copy().
  virtual void prefetch_copies(PgId pg, std::span<const StoredObject> copies,
                               Callback<> on_ready) = 0;
  virtual ObjectInfo find_object(PgId pg, std::string_view key) = 0;
  // Reads the version that is current at the time of the call, verifying its checksums. An absent
  // key gives a tombstone. `on_done` may run inside this call. The only error is Corrupt.
  virtual void read_object(PgId pg, std::string_view key, ByteRange range,
                           Callback<Result<StoredObject>> on_done) = 0;

  // These two scan the start of a range, for a bounded time, and may return fewer objects than
  // requested, or none. The result describes the store at the time that the task completes.

  virtual Task<KeyScan> scan_keys(KeyScanRequest request) = 0;
  // Returns the newest current versions in `range`, tombstones included.
  virtual Task<SequenceScan> scan_sequences(PgId pg, SequenceRange range, size_t max_count) = 0;

  // Returns the sequence numbers in `range` of every version that is current throughout the call,
  // and of some that were replaced meanwhile. A digest that no scan has produced confirms them.
  virtual Task<RangeSet> list_verified_sequences(PgId pg, SequenceRange range) = 0;
  virtual PgContents get_contents(PgId pg) const = 0;
  // Returns the pgs that have a current version with a lifetime, sorted.
  virtual std::vector<PgId> list_expiring_pgs() const = 0;
  // Returns short, ascending ranges that contain all those versions, with the digests of only them.
  virtual std::vector<RangeDigest> list_expiring_ranges(PgId pg) const = 0;

  // Starts a scrub now, or after the one that is running.
  virtual void start_scrub() = 0;
  // Stops the process if another program has removed or replaced a file of the log.
  virtual Task<void> check_files() = 0;
  // Returns the keys whose current versions a read, compaction or scrub found corrupt, up to
  // StoreOptions::max_corrupt_key_count.
  virtual const std::set<std::pair<PgId, std::string>>& get_corrupt_keys() const = 0;
  // Returns up to `max_count` of those versions. The next call continues with the others, and later
  // calls return any whose index rows were not yet in memory. The caller attempts their repair
  // before the next call. Calls must continue, because they pace and repeat a scrub that finds more
  // corrupt keys than the store lists.
  virtual std::vector<IndexedObject> list_corrupt_objects(size_t max_count) = 0;
  // Returns whether corrupt records, that of `key` among them, keep a segment with garbage, and the
  // disk has room to repair them and compact it, which frees more than it takes. A lookup.
  virtual bool does_repair_free_space(PgId pg, std::string_view key) = 0;

  // `listener` receives the key when a later version replaces a Manifest. It runs inside the
  // change, so it must not call the store.
  virtual void set_manifest_listener(Callback<PgId, std::string_view> listener) = 0;
  // As above, when a key in KeySpace::Upload is created or deleted, but not by drop_pg(). The last
  // argument is whether the key now exists.
  virtual void set_marker_listener(Callback<PgId, std::string_view, bool> listener) = 0;
};

}  // namespace reckon
