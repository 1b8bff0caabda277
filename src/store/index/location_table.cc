#include "store/index/location_table.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <cstring>

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr uint64_t kFingerprintCount = uint64_t{1} << LocationEntry::kFingerprintBitCount;
// Odd, so that the products of two generations differ in the bits that the table uses.
constexpr uint64_t kGenerationFactor = 0x9e3779b97f4a7c15;
// A partition gets a new snapshot once its later rows cost half as much to load. Partitions reach
// that point together, so the credit spreads their snapshots over many checkpoints.
constexpr size_t kSnapshotDivisor = 2;
constexpr int64_t kSnapshotCreditPerChange = 3;
// The cost of reading a row, in entries.
constexpr size_t kRowCost = 4;

std::optional<LocationEntry> make_entry(uint64_t key_hash, const RecordLocation& location) {
  return LocationEntry::from_location(key_hash % kFingerprintCount, location);
}

void append_entry(std::string& row, const LocationEntry& entry) {
  row.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
}

void toggle_entries(std::string_view row, LocationSet& entries) {
  if (entries.get_size() == 0) entries.reserve_entries(row.size() / sizeof(LocationEntry));
  for (; row.size() >= sizeof(LocationEntry); row.remove_prefix(sizeof(LocationEntry))) {
    LocationEntry entry;
    std::memcpy(static_cast<void*>(&entry), row.data(), sizeof(entry));
    if (!entry.is_empty() && !entries.insert_entry(entry)) entries.erase_entry(entry);
  }
}

uint64_t sum_hashes(const LocationSet& entries) {
  uint64_t hash_sum = 0;
  for (const LocationEntry& entry : entries.get_slots()) {
    if (!entry.is_empty()) hash_sum += entry.compute_hash();
  }
  return hash_sum;
}

IndexKey make_location_row_key(size_t partition_index, uint32_t row_number) {
  return IndexKey(IndexTable::Locations, static_cast<uint16_t>(partition_index), row_number);
}

}  // namespace

LocationTable::LocationTable(Index& index, IndexScanner& scanner,
                             const LocationTableOptions& options, uint64_t hash_seed)
    : index_(index),
      scanner_(scanner),
      hash_seed_(hash_seed),
      hash_mask_(options.key_hash_mask),
      partitions_(size_t{1} << options.partition_bit_count) {}

uint64_t LocationTable::hash_key(Generation generation, std::string_view key) const {
  return (XXH3_64bits_withSeed(key.data(), key.size(), hash_seed_) & hash_mask_) +
         generation * kGenerationFactor;
}

size_t LocationTable::get_partition_index(uint64_t key_hash) const {
  return key_hash / kFingerprintCount & (partitions_.size() - 1);
}

std::optional<RecordExtent> LocationTable::find_extent(uint64_t key_hash) const {
  const LocationEntry* const entry =
      partitions_[get_partition_index(key_hash)].entries.find_entry(key_hash % kFingerprintCount);
  if (entry == nullptr) return std::nullopt;
  return entry->get_extent();
}

void LocationTable::prefetch_entry(uint64_t key_hash) const {
  partitions_[get_partition_index(key_hash)].entries.prefetch_entry(key_hash % kFingerprintCount);
}

std::optional<bool> LocationTable::has_location(uint64_t key_hash,
                                                const RecordLocation& location) const {
  const std::optional<LocationEntry> entry = make_entry(key_hash, location);
  if (!entry) return std::nullopt;
  const Partition& partition = partitions_[get_partition_index(key_hash)];
  if (partition.entries.has_entry(*entry)) return true;
  if (partition.completeness == Completeness::Complete) return false;
  return std::nullopt;
}

void LocationTable::add_location(uint64_t key_hash, const RecordLocation& location) {
  if (change_listener_) change_listener_(location, 1);
  const std::optional<LocationEntry> entry = make_entry(key_hash, location);
  if (!entry) return;
  const size_t index = get_partition_index(key_hash);
  if (partitions_[index].entries.insert_entry(*entry)) ++entry_count_;
  record_change(index, *entry, entry->compute_hash());
}

void LocationTable::remove_location(uint64_t key_hash, const RecordLocation& location) {
  if (change_listener_) change_listener_(location, -1);
  const std::optional<LocationEntry> entry = make_entry(key_hash, location);
  if (!entry) return;
  const size_t index = get_partition_index(key_hash);
  if (partitions_[index].entries.erase_entry(*entry)) --entry_count_;
  record_change(index, *entry, -entry->compute_hash());
}

void LocationTable::record_change(size_t index, const LocationEntry& entry, uint64_t hash_change) {
  Partition& partition = partitions_[index];
  if (!partition.saved.is_saved) return;
  partition.saved.hash_sum += hash_change;
  append_entry(partition.unsaved_changes, entry);

  snapshot_credit_ = std::min<int64_t>(snapshot_credit_ + kSnapshotCreditPerChange, 0);
  const size_t change_cost =
      partition.saved_change_cost + partition.unsaved_changes.size() / sizeof(entry);
  if (snapshot_credit_ < 0 || partition.completeness != Completeness::Complete ||
      change_cost <= partition.entries.get_size() / kSnapshotDivisor + kRowCost) {
    return;
  }
  snapshot_credit_ -= static_cast<int64_t>(partition.entries.get_size() + kRowCost);
  if (sum_hashes(partition.entries) == partition.saved.hash_sum) return write_snapshot(index);
  discard_partition(index);
}

void LocationTable::verify_location(uint64_t key_hash, const RecordLocation& location) {
  if (has_location(key_hash, location) == false) discard_partition(get_partition_index(key_hash));
}

void LocationTable::discard_partition(size_t index) {
  RECKON_COUNT_EVENT("store_location_partition_discarded");
  spdlog::warn("partition {} of the location table does not match the index; rebuilding it", index);
  erase_rows(index);
  set_entries(partitions_[index], {}, Completeness::Incomplete);
}

void LocationTable::append_row(size_t index, std::string_view entries) {
  if (entries.empty()) return;
  index_.put_value(make_location_row_key(index, partitions_[index].saved.row_count++), entries);
}

void LocationTable::erase_rows(size_t index) {
  Partition& partition = partitions_[index];
  for (uint32_t number = 0; number < partition.saved.row_count; ++number) {
    index_.erase_value(make_location_row_key(index, number));
  }
  if (std::exchange(partition.saved, {}).is_saved) --saved_count_;
  partition.saved_change_cost = 0;
  std::string().swap(partition.unsaved_changes);
}

void LocationTable::write_snapshot(size_t index) {
  erase_rows(index);
  Partition& partition = partitions_[index];
  partition.saved = {.is_saved = true, .hash_sum = sum_hashes(partition.entries)};
  ++saved_count_;
  std::string row;
  row.reserve(partition.entries.get_size() * sizeof(LocationEntry));
  for (const LocationEntry& entry : partition.entries.get_slots()) {
    if (!entry.is_empty()) append_entry(row, entry);
  }
  append_row(index, row);
}

size_t LocationTable::save_partition(size_t index) {
  const Partition& partition = partitions_[index];
  if (partition.saved.is_saved || partition.completeness != Completeness::Complete) return 0;
  write_snapshot(index);
  return partition.entries.get_size() * sizeof(LocationEntry);
}

LocationTable::State LocationTable::save_state() {
  State state;
  if (saved_count_ == 0) return state;
  state.reserve(partitions_.size());
  for (size_t index = 0; index < partitions_.size(); ++index) {
    Partition& partition = partitions_[index];
    std::string changes;
    changes.swap(partition.unsaved_changes);
    if (!changes.empty()) {
      partition.saved_change_cost += changes.size() / sizeof(LocationEntry) + kRowCost;
    }
    append_row(index, changes);
    state.push_back(partition.saved);
  }
  return state;
}

void LocationTable::restore_state(const State& state) {
  for (size_t index = 0; index < partitions_.size(); ++index) {
    set_entries(partitions_[index], {}, Completeness::Incomplete);
    if (state.size() != partitions_.size() || !state[index].is_saved) continue;
    partitions_[index].saved = state[index];
    ++saved_count_;
  }
}

void LocationTable::set_entries(Partition& partition, LocationSet entries,
                                Completeness completeness) {
  entry_count_ += entries.get_size() - partition.entries.get_size();
  partition.entries = std::move(entries);
  if (partition.completeness != Completeness::Complete) --incomplete_count_;
  if (completeness != Completeness::Complete) ++incomplete_count_;
  partition.completeness = completeness;
}

// Checkpoints may append rows meanwhile. No row changes, because only a complete partition gets a
// snapshot.
Task<void> LocationTable::load_partition(size_t index) {
  Partition& partition = partitions_[index];
  if (!partition.saved.is_saved || partition.completeness == Completeness::Complete) co_return;
  const std::string prefix(IndexKey(IndexTable::Locations, static_cast<uint16_t>(index)));
  LocationSet entries;
  size_t change_cost = 0;
  bool is_row_missing = false;
  for (uint32_t number = 0; number < partition.saved.row_count && !is_row_missing;) {
    co_await scanner_.yield_to_loop();
    std::string start_key(make_location_row_key(index, number));
    ScanStep step = co_await scanner_.open_step(prefix, std::move(start_key));
    is_row_missing = !step.has_row();
    for (; step.has_row() && number < partition.saved.row_count; step.advance_key()) {
      toggle_entries(step.get_value(), entries);
      if (number++ > 0) change_cost += step.get_value().size() / sizeof(LocationEntry) + kRowCost;
    }
  }
  toggle_entries(partition.unsaved_changes, entries);
  if (sum_hashes(entries) != partition.saved.hash_sum) co_return discard_partition(index);
  RECKON_COUNT_EVENT("store_location_partition_loaded");
  partition.saved_change_cost = change_cost;
  set_entries(partition, std::move(entries), Completeness::Complete);
}

void LocationTable::begin_scan() {
  for (Partition& partition : partitions_) {
    if (partition.completeness == Completeness::Incomplete) {
      partition.completeness = Completeness::Scanning;
    }
  }
}

void LocationTable::add_scanned_location(uint64_t key_hash, const RecordLocation& location) {
  Partition& partition = partitions_[get_partition_index(key_hash)];
  if (partition.completeness != Completeness::Scanning) return;
  const std::optional<LocationEntry> entry = make_entry(key_hash, location);
  if (entry && partition.entries.insert_entry(*entry)) ++entry_count_;
}

void LocationTable::finish_scan() {
  for (Partition& partition : partitions_) {
    if (partition.completeness != Completeness::Scanning) continue;
    partition.completeness = Completeness::Complete;
    --incomplete_count_;
  }
}

}  // namespace reckon
