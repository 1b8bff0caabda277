#pragma once

#include "store/index/location_set.h"
#include "store/index/sequence_table.h"

namespace reckon {

// Maps the hash of a key to the record of its current version, in memory. It is derived from the
// index rows, and at all times holds a subset of their locations: all of them once is_complete().
// Keys may share a hash, so callers compare the key of the record that they read, and use the index
// if it differs or if the table has no entry. See journal/location-table.md.
//
// Partitions grow, load and save independently, so none of these holds the loop for long. A saved
// partition is a series of index rows, which a checkpoint makes durable together with the rows that
// they describe. Each row lists entries to add if absent and to remove if present.
class LocationTable {
 public:
  struct SavedPartition {
    bool is_saved = false;
    uint32_t row_count = 0;
    // Of the entries. Changes maintain it, so it shows whether the rows were read back correctly.
    uint64_t hash_sum = 0;
  };

  // The part of a checkpoint that is not in rows. Empty if no partition is saved.
  using State = std::vector<SavedPartition>;

  // The table is complete, as for an empty index.
  LocationTable(Index& index, IndexScanner& scanner, const LocationTableOptions& options,
                uint64_t hash_seed);

  // One key has a different hash in each generation, so no lookup finds a row of a dropped pg.
  uint64_t hash_key(Generation generation, std::string_view key) const;
  // Returns nothing unless exactly one entry has `key_hash`. It may be that of another key.
  std::optional<RecordExtent> find_extent(uint64_t key_hash) const;
  // Returns whether a row with `key_hash` has `location`, or nothing if only the index can tell.
  std::optional<bool> has_location(uint64_t key_hash, const RecordLocation& location) const;
  // Lets the cache miss of a later call overlap other work.
  void prefetch_entry(uint64_t key_hash) const;
  size_t get_entry_count() const { return entry_count_; }
  bool is_complete() const { return incomplete_count_ == 0; }

  // One of these must be called whenever a row gains or loses a location.
  void add_location(uint64_t key_hash, const RecordLocation& location);
  void remove_location(uint64_t key_hash, const RecordLocation& location);

  // `listener` receives the location of each of those calls, and 1 or -1.
  void set_change_listener(Callback<const RecordLocation&, int> listener) {
    change_listener_ = std::move(listener);
  }
  // Starts to rebuild the partition of a row's location if it is complete and lacks it.
  void verify_location(uint64_t key_hash, const RecordLocation& location);

  // Writes the unsaved changes of the saved partitions to the index.
  State save_state();
  // Precedes all changes. The table is then empty and incomplete.
  void restore_state(const State& state);

  size_t get_partition_count() const { return partitions_.size(); }
  // Completes the partition from its rows. If they do not match their digest, erases them.
  Task<void> load_partition(size_t index);

  // Between these calls, pass every row's location to add_scanned_location().
  void begin_scan();
  void finish_scan();
  void add_scanned_location(uint64_t key_hash, const RecordLocation& location);

  bool has_unsaved_partitions() const { return saved_count_ < partitions_.size(); }
  // Saves the partition if it is complete and unsaved, and returns the number of bytes.
  size_t save_partition(size_t index);

 private:
  enum class Completeness : uint8_t { Complete, Incomplete, Scanning };

  struct Partition {
    LocationSet entries;
    Completeness completeness = Completeness::Complete;
    SavedPartition saved;
    // What loading the rows after the first costs, in entries.
    size_t saved_change_cost = 0;
    // The encoded entries that were added or removed since the last row. Only while it is saved.
    std::string unsaved_changes;
  };

  size_t get_partition_index(uint64_t key_hash) const;
  void record_change(size_t index, const LocationEntry& entry, uint64_t hash_change);
  void append_row(size_t index, std::string_view entries);
  void erase_rows(size_t index);
  void discard_partition(size_t index);
  // Replaces the rows of a complete partition with one.
  void write_snapshot(size_t index);
  void set_entries(Partition& partition, LocationSet entries, Completeness completeness);

  Index& index_;
  IndexScanner& scanner_;
  uint64_t hash_seed_;
  uint64_t hash_mask_;
  std::vector<Partition> partitions_;
  size_t entry_count_ = 0;
  size_t incomplete_count_ = 0;
  size_t saved_count_ = 0;
  // The number of entries that snapshots may write. Each change adds to it.
  int64_t snapshot_credit_ = 0;
  Callback<const RecordLocation&, int> change_listener_;
};

}  // namespace reckon
