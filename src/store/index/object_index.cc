#include "store/index/object_index.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/index_key.h"

namespace reckon {
namespace {

// Further corrupt keys displace earlier ones, which the next scrub finds again.
constexpr size_t kMaxCorruptKeyCount = 65536;

// Sorts by descending sequence number.
IndexKey make_sequence_row_key(Generation generation, Sequence sequence) {
  return IndexKey(IndexTable::Sequences, generation, ~sequence);
}

IndexKey make_tombstone_row_key(Generation generation, Sequence sequence) {
  return IndexKey(IndexTable::Tombstones, generation, sequence);
}

}  // namespace

ObjectRow decode_object_row(std::string_view value) {
  auto row = decode_stored<ObjectRow>(value);
  RECKON_ASSERT(row, "the index returned a row that the store did not write");
  return std::move(*row);
}

bool ObjectIndex::is_row_cached(PgId pg, std::string_view key) {
  return index_.is_value_cached(make_object_row_key(pg.pool, key));
}

void ObjectIndex::prefetch_row(PgId pg, std::string_view key, Callback<> on_ready) {
  index_.prefetch_value(make_object_row_key(pg.pool, key), std::move(on_ready));
}

void ObjectIndex::prefetch_rows(PgId pg, std::span<const StoredObject> objects,
                                Callback<> on_ready) {
  std::vector<std::string> row_keys;
  row_keys.reserve(objects.size());
  for (const StoredObject& object : objects) {
    row_keys.emplace_back(make_object_row_key(pg.pool, object.key));
  }
  index_.prefetch_batch(std::move(row_keys), std::move(on_ready));
}

std::optional<ObjectRow> ObjectIndex::find_any_row(PoolId pool, std::string_view key) {
  const std::string_view value = index_.find_value(make_object_row_key(pool, key));
  if (value.empty()) return std::nullopt;
  return decode_object_row(value);
}

std::optional<ObjectRow> ObjectIndex::find_row(PgId pg, std::string_view key) {
  auto row = find_any_row(pg.pool, key);
  if (row && (row->pg_index != pg.index || !is_visible(pg.pool, *row))) row.reset();
  return row;
}

bool ObjectIndex::is_visible(PoolId pool, const ObjectRow& row) const {
  const auto position = state_.pgs.find(PgId{pool, row.pg_index});
  return position != state_.pgs.end() && position->second.generation == row.generation;
}

Task<SequenceScan> ObjectIndex::scan_sequences(PgId pg, SequenceRange range, size_t max_count) {
  const Generation generation = get_generation(pg);
  if (generation == 0 || range.is_empty()) co_return {.remainder = {range.after, range.after}};
  ReferenceScan references = co_await scanner_.scan_references(
      {IndexTable::Sequences, pg.pool, generation, ~range.through, ~(range.after + 1)}, max_count);
  SequenceScan scan{.remainder = range};
  if (get_generation(pg) != generation) co_return scan;
  scan.remainder.through = references.next_number ? ~*references.next_number : range.after;
  for (std::string& key : references.keys) {
    if (auto row = find_row(pg, key)) {
      scan.objects.push_back({pg, std::move(key), std::move(row->info)});
    }
  }
  co_return scan;
}

Generation ObjectIndex::get_generation(PgId pg) const {
  const auto position = state_.pgs.find(pg);
  return position == state_.pgs.end() ? 0 : position->second.generation;
}

IndexedPg& ObjectIndex::get_or_create_pg(PgId pg) {
  IndexedPg& pg_state = state_.pgs[pg];
  if (pg_state.generation == 0) pg_state.generation = ++state_.last_generation;
  return pg_state;
}

void ObjectIndex::insert_version(PgId pg, const StoredObject& object,
                                 const RecordLocation& location) {
  const Sequence sequence = object.info.sequence;
  bool has_existed = false;
  if (const auto old_row = find_any_row(pg.pool, object.key)) {
    if (is_visible(pg.pool, *old_row)) {
      const ObjectInfo& old_info = old_row->info;
      if (old_info.sequence > sequence) return;
      has_existed = old_info.exists();
      if (old_info.kind == ObjectKind::Manifest && old_info.sequence < sequence &&
          manifest_listener_) {
        manifest_listener_(pg, object.key);
      }
    }
    unlink_row(pg.pool, *old_row);
    cache_.erase_object(pg, object.key);
    if (is_corrupt(pg, object.key)) state_.corrupt_keys.erase({pg, object.key});
  }

  IndexedPg& pg_state = get_or_create_pg(pg);
  ObjectRow row{pg.index, pg_state.generation, object.info};
  if (object.info.exists()) {
    row.location = location;
    if (row.is_placeholder()) {
      pg_state.placeholders.add(SequenceRange{sequence - 1, sequence});
    } else {
      segments_.add_live_bytes(location.position.segment, location.get_size());
      state_.data_bytes += location.data_size;
    }
    ++pg_state.object_count;
    ++state_.object_count;
    if (!has_existed) empty_ranges_.record_creation(pg.pool, object.key);
  } else {
    index_.put_value(make_tombstone_row_key(row.generation, sequence), object.key);
    pg_state.lowest_tombstone = std::min(pg_state.lowest_tombstone, sequence);
    schedule_purge(pg, pg_state);
    empty_ranges_.record_deletion(pg.pool, object.key);
  }
  index_.put_value(make_object_row_key(pg.pool, object.key), encode_stored(row).view());
  index_.put_value(make_sequence_row_key(row.generation, sequence), object.key);
}

void ObjectIndex::unlink_row(PoolId pool, const ObjectRow& row) {
  index_.erase_value(make_sequence_row_key(row.generation, row.info.sequence));
  if (!row.info.exists()) {
    return index_.erase_value(make_tombstone_row_key(row.generation, row.info.sequence));
  }
  if (!row.is_placeholder()) {
    segments_.add_live_bytes(row.location.position.segment,
                             -static_cast<int64_t>(row.location.get_size()));
    state_.data_bytes -= row.location.data_size;
  }
  if (!is_visible(pool, row)) return;
  IndexedPg& pg_state = state_.pgs.at(PgId{pool, row.pg_index});
  --pg_state.object_count;
  --state_.object_count;
  if (row.is_placeholder()) {
    pg_state.placeholders.remove(SequenceRange{row.info.sequence - 1, row.info.sequence});
  }
}

void ObjectIndex::erase_key(PoolId pool, std::string_view key) {
  if (const auto row = find_any_row(pool, key)) unlink_row(pool, *row);
  index_.erase_value(make_object_row_key(pool, key));
}

bool ObjectIndex::check_liveness(PgId pg, std::string_view key, const RecordLocation& location) {
  const auto row = find_any_row(pg.pool, key);
  if (!row || row->location != location) return false;
  if (is_visible(pg.pool, *row)) return true;
  erase_key(pg.pool, key);
  return false;
}

void ObjectIndex::set_manifest_listener(Callback<PgId, std::string_view> listener) {
  manifest_listener_ = std::move(listener);
}

void ObjectIndex::drop_pg(PgId pg) {
  const auto node = state_.pgs.extract(pg);
  if (node.empty()) return;
  state_.dropped_generations.emplace(node.mapped().generation, pg.pool);
  state_.object_count -= node.mapped().object_count;
  cache_.erase_pg(pg);
  state_.purgeable_pgs.erase(pg);
  std::erase_if(state_.corrupt_keys, [pg](const auto& key) { return key.first == pg; });
}

void ObjectIndex::set_purge_floor(PgId pg, Sequence floor) {
  IndexedPg& pg_state = get_or_create_pg(pg);
  pg_state.purge_floor = floor;
  schedule_purge(pg, pg_state);
}

void ObjectIndex::schedule_purge(PgId pg, const IndexedPg& pg_state) {
  if (pg_state.lowest_tombstone <= pg_state.purge_floor) state_.purgeable_pgs.insert(pg);
}

bool ObjectIndex::has_obsolete_rows() const {
  return !state_.dropped_generations.empty() || !state_.purgeable_pgs.empty();
}

Task<void> ObjectIndex::remove_obsolete_rows(size_t max_count) {
  if (!state_.dropped_generations.empty()) {
    co_await remove_dropped_rows(max_count);
  } else if (!state_.purgeable_pgs.empty()) {
    co_await purge_tombstones(max_count);
  }
}

Task<void> ObjectIndex::remove_dropped_rows(size_t max_count) {
  const auto [generation, pool] = *state_.dropped_generations.begin();
  if (removal_range_.generation != generation) {
    removal_range_ = {IndexTable::Sequences, pool, generation, 0, UINT64_MAX};
  }
  const ReferenceScan scan = co_await scanner_.scan_references(removal_range_, max_count);
  for (const std::string& key : scan.keys) erase_key(pool, key);
  if (scan.next_number) {
    removal_range_.first_number = *scan.next_number;
  } else {
    state_.dropped_generations.erase({generation, pool});
    RECKON_COUNT_EVENT("store_dropped_pg_removed");
  }
}

Task<void> ObjectIndex::purge_tombstones(size_t max_count) {
  const PgId pg = *state_.purgeable_pgs.begin();
  const IndexedPg initial = state_.pgs.at(pg);
  const ReferenceScan scan =
      co_await scanner_.scan_references({IndexTable::Tombstones, pg.pool, initial.generation,
                                         initial.lowest_tombstone, initial.purge_floor},
                                        max_count);
  if (get_generation(pg) != initial.generation) co_return;
  for (const std::string& key : scan.keys) {
    erase_key(pg.pool, key);
    RECKON_COUNT_EVENT("store_tombstone_purged");
  }
  // A lower tombstone may have been copied during the scan.
  IndexedPg& pg_state = state_.pgs.at(pg);
  if (pg_state.lowest_tombstone < initial.lowest_tombstone) co_return;
  pg_state.lowest_tombstone = scan.next_number.value_or(initial.purge_floor + 1);
  if (pg_state.lowest_tombstone > pg_state.purge_floor) state_.purgeable_pgs.erase(pg);
}

void ObjectIndex::mark_corrupt(PgId pg, std::string_view key) {
  if (is_corrupt(pg, key)) return;
  RECKON_COUNT_EVENT("store_corrupt_object_found");
  spdlog::warn("the record of key {:?} in pg {} is corrupt", key, pg);
  auto& keys = state_.corrupt_keys;
  if (keys.size() == kMaxCorruptKeyCount) keys.erase(std::prev(keys.end()));
  keys.emplace(pg, key);
}

bool ObjectIndex::is_corrupt(PgId pg, std::string_view key) const {
  return !state_.corrupt_keys.empty() && state_.corrupt_keys.contains({pg, std::string(key)});
}

std::vector<IndexedObject> ObjectIndex::list_corrupt_objects(size_t max_count) {
  std::vector<IndexedObject> objects;
  const auto& keys = state_.corrupt_keys;
  for (auto position = keys.lower_bound(std::exchange(next_corrupt_key_, {}));
       position != keys.end(); ++position) {
    if (objects.size() == max_count) {
      next_corrupt_key_ = *position;
      break;
    }
    const auto& [pg, key] = *position;
    if (auto row = find_row(pg, key)) objects.push_back({pg, key, std::move(row->info)});
  }
  return objects;
}

RangeSet ObjectIndex::list_placeholders(PgId pg) const {
  const auto position = state_.pgs.find(pg);
  return position == state_.pgs.end() ? RangeSet() : position->second.placeholders;
}

}  // namespace reckon
