#include "store/index/object_index.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "protocol/shard.h"
#include "store/index/index_key.h"

namespace reckon {
namespace {

// A failure stops the process, but the call that found it returns. This never completes then, so
// that no caller acts on an incomplete scan.
Future<> suspend_if_failed(const Index& index) {
  Future<> is_intact;
  if (index.get_status()) is_intact.get_callback()();
  return is_intact;
}

// Unsigned arithmetic, because release 0.3 accepted manifests of any size.
void count_upload_bytes(IndexedPg& pg, std::string_view key, const ObjectInfo& info, int64_t sign) {
  const uint64_t change = sign * info.size_bytes;
  const KeySpace space = get_key_space(key);
  if (space == KeySpace::Chunk && info.kind == ObjectKind::Inline) pg.upload_bytes += change;
  if (space == KeySpace::Object && info.kind == ObjectKind::Manifest) pg.upload_bytes -= change;
}

uint64_t get_overhead_bytes(std::string_view key, const ObjectRow& row) {
  const KeySpace space = get_key_space(key);
  // A user cannot delete a receipt, so one of the usual size must not keep a pool full.
  constexpr uint64_t kMaxReceiptSize = 256;
  if (space == KeySpace::Receipt && row.location.get_size() <= kMaxReceiptSize) return 0;
  const bool is_content = row.info.kind == ObjectKind::Inline &&
                          (space == KeySpace::Object || space == KeySpace::Chunk);
  return is_content ? row.location.header_size : row.location.get_size();
}

// `sign` is 1 to add the version and -1 to remove it.
void count_version(IndexedPg& pg, std::string_view key, const ObjectInfo& info, int64_t sign) {
  const VersionDigest digest = VersionDigest::from_version(key, info.sequence);
  const VersionDigest change = sign > 0 ? digest : -digest;
  pg.range_digests.apply_change(info.sequence, change);
  if (!info.exists()) return;
  pg.object_count += change.version_count;
  pg.object_hash_sum += change.hash_sum;
  count_upload_bytes(pg, key, info, sign);
  if (info.is_coded()) {
    const VersionDigest locator = ShardId::from_locator(info).get_digest();
    pg.locator_digest += sign > 0 ? locator : -locator;
    pg.coded_bytes += sign * info.size_bytes;
  }
  if (info.get_lifetime()) pg.expiring_digests.apply_change(info.sequence, change);
  if (get_key_space(key) == KeySpace::Object) {
    pg.usage += {change.version_count, sign * info.size_bytes};
  }
}

// A row counts in the digest of all versions and, unless it is a tombstone, in that of the objects.
VersionDigest compute_row_digest(std::string_view key, const ObjectInfo& info) {
  const VersionDigest version = VersionDigest::from_version(key, info.sequence);
  VersionDigest digest = version;
  if (info.exists()) digest += version;
  return digest;
}

}  // namespace

void IndexedPg::add_version(std::string_view key, const ObjectInfo& info) {
  count_version(*this, key, info, 1);
}

void IndexedPg::remove_version(std::string_view key, const ObjectInfo& info) {
  count_version(*this, key, info, -1);
}

ObjectRow decode_object_row(std::string_view value) {
  auto row = decode_stored<ObjectRow>(value);
  RECKON_ASSERT(row, "the index returned a row that the store did not write");
  return std::move(*row);
}

const IndexedPg* ObjectIndex::State::find_totals(SourceId id) const {
  const auto pg = pgs.find(id.pg);
  if (pg != pgs.end() && pg->second.generation == id.generation) return &pg->second;
  const auto source = sources.find(id);
  return source == sources.end() ? nullptr : &source->second;
}

std::vector<std::pair<SourceId, const IndexedPg*>> ObjectIndex::State::list_totals() const {
  std::vector<std::pair<SourceId, const IndexedPg*>> list;
  list.reserve(pgs.size() + sources.size());
  for (const auto& [pg, totals] : pgs) list.emplace_back(SourceId{pg, totals.generation}, &totals);
  for (const auto& [id, totals] : sources) list.emplace_back(id, &totals);
  return list;
}

void ObjectIndex::restore_state(State state) {
  state_ = std::move(state);
  if (state_.has_overhead_bytes) return;
  // Earlier releases did not record that they had displaced keys.
  state_.has_unlisted_corruption = state_.corrupt_keys.size() >= max_corrupt_key_count_;
  migrate_rows();
}

void ObjectIndex::migrate_rows() {
  if (!state_.has_digests) {
    for (auto& [pg, pg_state] : state_.pgs) pg_state.object_count = 0;
  }
  uint64_t object_count = 0;
  std::vector<std::pair<Generation, SequenceRow>> tombstones;
  const std::string prefix{IndexKey(IndexTable::Objects)};
  auto cursor = index_.open_cursor(prefix, CursorMode::Blocking);
  for (cursor->seek_key(prefix); cursor->has_row(); cursor->advance_key()) {
    if (cursor->get_value().empty()) continue;
    const auto [pool, key] = parse_object_row_key(cursor->get_key());
    const ObjectRow row = decode_object_row(cursor->get_value());
    if (!row.info.exists() && !state_.has_digests) {
      tombstones.push_back({row.generation, {row.info.sequence, std::string(key)}});
    }
    if (!find_row_pg(pool, key, row)) continue;
    IndexedPg& pg_state = state_.pgs.at(PgId{pool, row.pg_index});
    if (!state_.has_digests) {
      pg_state.add_version(key, row.info);
    } else if (!state_.has_upload_bytes) {
      count_upload_bytes(pg_state, key, row.info, 1);
    }
    if (row.info.exists()) pg_state.overhead_bytes += get_overhead_bytes(key, row);
    if (row.info.exists()) ++object_count;
  }
  cursor.reset();
  if (object_count != state_.object_count) {
    index_.report_damage(fmt::format("it has rows for {} objects, but its checkpoint counts {}",
                                     object_count, state_.object_count));
  }
  for (const auto& [generation, row] : tombstones) {
    index_.erase_value(IndexKey(IndexTable::Tombstones, generation, row.sequence));
    sequences_.put_row(generation, row.sequence, row.key, /*is_tombstone=*/true);
  }
  state_.has_digests = state_.has_upload_bytes = state_.has_overhead_bytes = has_migrated_ = true;
}

bool ObjectIndex::is_row_cached(PgId pg, std::string_view key) {
  return index_.is_value_cached(make_object_row_key(pg.pool, key));
}

bool ObjectIndex::is_row_buffered(PgId pg, std::string_view key) {
  return index_.is_value_buffered(make_object_row_key(pg.pool, key));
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
  if (row && find_row_pg(pg.pool, key, *row) != pg) row.reset();
  return row;
}

absl::InlinedVector<SourceId, 2> ObjectIndex::list_key_generations(PgId pg,
                                                                   std::string_view key) const {
  absl::InlinedVector<SourceId, 2> ids = {{pg, get_generation(pg)}};
  const std::span<const SourceId> sources = state_.splits.get_sources(pg);
  if (!sources.empty() && state_.splits.has_key(pg, key)) {
    ids.insert(ids.end(), sources.begin(), sources.end());
  }
  return ids;
}

std::optional<RecordExtent> ObjectIndex::find_extent(PgId pg, std::string_view key) const {
  for (const SourceId id : list_key_generations(pg, key)) {
    if (auto extent = locations_.find_extent(locations_.hash_key(id.generation, key)))
      return extent;
  }
  return std::nullopt;
}

std::optional<bool> ObjectIndex::has_location(PgId pg, std::string_view key,
                                              const RecordLocation& location) const {
  // An invisible row has another hash, and keeps its record until it is removed.
  bool is_certain = state_.dropped_generations.empty() && state_.sources.empty();
  for (const SourceId id : list_key_generations(pg, key)) {
    const std::optional<bool> is_current =
        locations_.has_location(locations_.hash_key(id.generation, key), location);
    if (is_current == true) return true;
    is_certain &= is_current.has_value();
  }
  return is_certain ? std::optional(false) : std::nullopt;
}

void ObjectIndex::cache_row(PgId pg, const StoredObject& object, const RecordLocation& location) {
  for (const SourceId id : list_key_generations(pg, object.key)) {
    if (locations_.has_location(locations_.hash_key(id.generation, object.key), location) != true ||
        is_row_buffered(pg, object.key)) {
      continue;
    }
    const ObjectRow row{id.pg.index, id.generation, object.info, location};
    index_.cache_value(make_object_row_key(pg.pool, object.key), encode_stored(row).view());
  }
}

std::optional<PgId> ObjectIndex::find_row_pg(PoolId pool, std::string_view key,
                                             const ObjectRow& row) const {
  const SourceId id = row.get_source_id(pool);
  if (get_generation(id.pg) == id.generation) return id.pg;
  if (!state_.sources.contains(id)) return std::nullopt;
  return state_.splits.find_heir(id, get_key_hash(key));
}

Task<SequenceScan> ObjectIndex::scan_sequences(PgId pg, SequenceRange range, size_t max_count,
                                               RowPrefetcher prefetch_row) {
  const Generation generation = get_generation(pg);
  if (generation == 0 || range.is_empty()) co_return {.remainder = {range.after, range.after}};
  const SequenceSelection selection{pg.pool, generation, range};
  SequenceRows found = co_await sequences_.scan_rows(selection, max_count, std::move(prefetch_row));
  if (get_generation(pg) != generation) co_return {.remainder = range};
  SequenceScan scan{.remainder = found.remainder};
  for (SequenceRow& row : found.rows) {
    std::optional<ObjectRow> object_row = resolve_row(selection, row);
    if (object_row) scan.objects.push_back({pg, std::move(row.key), std::move(object_row->info)});
  }
  co_await suspend_if_failed(index_);
  co_return scan;
}

std::optional<ObjectRow> ObjectIndex::resolve_row(const SequenceSelection& selection,
                                                  const SequenceRow& row) {
  std::optional<ObjectRow> object_row = find_any_row(selection.pool, row.key);
  if (object_row && object_row->generation == selection.generation &&
      object_row->info.sequence == row.sequence && object_row->info.exists() != row.is_tombstone) {
    return object_row;
  }
  index_.report_damage(fmt::format("key {:?} lacks the row of sequence number {} in generation {}",
                                   row.key, row.sequence, selection.generation));
  return std::nullopt;
}

Task<RangeSet> ObjectIndex::list_verified_sequences(PgId pg, SequenceRange range) {
  const Generation generation = get_generation(pg);
  if (generation == 0 || range.is_empty()) co_return RangeSet();
  const RangeDigest expected = state_.pgs.at(pg).range_digests.find_enclosing_range(range);
  const RangeSet sequences = co_await sequences_.verify_rows(generation, expected);
  co_await suspend_if_failed(index_);
  RangeSet requested;
  if (get_generation(pg) == generation) requested.add(range);
  co_return sequences.get_intersection(requested);
}

Task<void> ObjectIndex::verify_rows(
    absl::FunctionRef<Task<void>(const std::vector<ObjectRowEntry>&)> visit_rows) {
  const std::string prefix{IndexKey(IndexTable::Objects)};
  verification_ = {prefix};
  for (const auto& [id, totals] : state_.list_totals()) {
    VersionDigest& remainder = verification_->remainders[id.generation];
    remainder = totals->range_digests.sum_digests();
    remainder += {totals->object_count, totals->object_hash_sum};
  }
  while (verification_) {
    const std::vector<ObjectRowEntry> entries =
        verify_step(co_await scanner_.open_step(prefix, verification_->next_row_key));
    co_await suspend_if_failed(index_);
    co_await visit_rows(entries);
  }
}

std::vector<ObjectRowEntry> ObjectIndex::verify_step(ScanStep step) {
  std::vector<ObjectRowEntry> entries;
  auto& [next_row_key, remainders] = *verification_;
  for (; step.has_row(); step.advance_key()) {
    if (step.get_value().empty()) continue;
    const auto [pool, key] = parse_object_row_key(step.get_key());
    ObjectRow row = decode_object_row(step.get_value());
    if (find_totals(row.get_source_id(pool)) == nullptr) continue;
    remainders[row.generation] += -compute_row_digest(key, row.info);
    if (row.has_record()) {
      locations_.verify_location(locations_.hash_key(row.generation, key), row.location);
    }
    const std::optional<PgId> pg = find_row_pg(pool, key, row);
    if (pg) entries.push_back({*pg, std::string(key), std::move(row)});
  }
  if (const std::optional<std::string_view> row_key = step.get_next_key()) {
    next_row_key = *row_key;
    return entries;
  }
  for (const auto& [id, totals] : state_.list_totals()) {
    if (remainders[id.generation] == VersionDigest()) continue;
    index_.report_damage(fmt::format("the object rows of pg {} do not match their digest", id.pg));
  }
  verification_.reset();
  return entries;
}

void ObjectIndex::update_verification(PoolId pool, std::string_view key, const ObjectRow& row,
                                      bool is_added) {
  if (!verification_ ||
      std::string_view(make_object_row_key(pool, key)) < verification_->next_row_key) {
    return;
  }
  const VersionDigest digest = compute_row_digest(key, row.info);
  verification_->remainders[row.generation] += is_added ? digest : -digest;
}

PgContents ObjectIndex::get_contents(PgId pg) const {
  const auto position = state_.pgs.find(pg);
  if (position == state_.pgs.end()) return {};
  PgContents contents{.is_estimate = is_migrating(pg)};
  int64_t upload_bytes = 0;
  const auto add_totals = [&](SourceId id, const IndexedPg& totals) {
    const auto get_share = [&](auto total) { return estimate_share(total, id, pg); };
    // With the whole digests of the sources, two stores that agree still have the same versions.
    contents.digest += {totals.object_count, totals.object_hash_sum};
    contents.locator_digest += totals.locator_digest;
    contents.usage += {get_share(totals.usage.object_count), get_share(totals.usage.size_bytes)};
    contents.overhead_bytes += get_share(totals.overhead_bytes);
    contents.coded_bytes += get_share(totals.coded_bytes);
    upload_bytes += get_share(totals.upload_bytes);
  };
  add_totals({pg, position->second.generation}, position->second);
  for (const SourceId id : state_.splits.get_sources(pg)) add_totals(id, state_.sources.at(id));
  contents.upload_bytes = std::max<int64_t>(upload_bytes, 0);
  return contents;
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
                                 const RecordLocation& location, bool lacks_space) {
  const std::string& key = object.key;
  if (!state_.splits.has_key(pg, key)) {
    RECKON_COUNT_EVENT("store_sibling_version_ignored");
    return;
  }
  locations_.prefetch_entry(locations_.hash_key(get_generation(pg), key));
  const std::optional<ObjectRow> old_row = find_any_row(pg.pool, key);
  const ObjectInfo* const old_info =
      old_row && find_row_pg(pg.pool, key, *old_row) ? &old_row->info : nullptr;
  if (old_info != nullptr && old_info->sequence > object.info.sequence) return;

  const ObjectRow row{pg.index, get_or_create_pg(pg).generation, object.info,
                      object.info.exists() ? location : RecordLocation(), lacks_space};
  if (old_row) {
    cache_.erase_object(pg, key);
    if (is_corrupt(pg, key)) remove_corruption_mark({pg, key});
  }
  const bool is_same_version = old_info != nullptr && *old_info == object.info;
  if (is_same_version && old_row->generation == row.generation) {
    unlink_location(pg.pool, key, *old_row);
    link_location(pg.pool, key, row);
  } else if (is_same_version) {
    unlink_row(pg.pool, key, *old_row);
    link_row(pg.pool, key, row);
  } else {
    const ObjectKind old_kind = old_info == nullptr ? ObjectKind::Tombstone : old_info->kind;
    if (old_kind == ObjectKind::Manifest && manifest_listener_) manifest_listener_(pg, key);
    if (marker_listener_ && get_key_space(key) == KeySpace::Upload &&
        object.info.exists() == (old_kind == ObjectKind::Tombstone)) {
      marker_listener_(pg, key, object.info.exists());
    }
    if (!object.info.exists()) {
      empty_ranges_.record_deletion(pg.pool, key);
    } else if (old_kind == ObjectKind::Tombstone) {
      empty_ranges_.record_creation(pg.pool, key);
    }
    if (old_row) unlink_row(pg.pool, key, *old_row);
    link_row(pg.pool, key, row);
  }
  index_.put_value(make_object_row_key(pg.pool, key), encode_stored(row).view());
  if (object.info.is_disputed) mark_corrupt(pg, key);
}

void ObjectIndex::link_row(PoolId pool, std::string_view key, const ObjectRow& row) {
  const Sequence sequence = row.info.sequence;
  const PgId pg{pool, row.pg_index};
  IndexedPg& pg_state = *find_totals(row.get_source_id(pool));
  sequences_.put_row(row.generation, sequence, key, !row.info.exists());
  pg_state.add_version(key, row.info);
  update_verification(pool, key, row, /*is_added=*/true);
  link_location(pool, key, row);
  if (row.info.exists()) {
    ++state_.object_count;
    return;
  }
  pg_state.lowest_tombstone = std::min(pg_state.lowest_tombstone, sequence);
  if (purge_.pg == pg) purge_.lowest_tombstone = std::min(purge_.lowest_tombstone, sequence);
  schedule_purge(pg, pg_state);
}

void ObjectIndex::unlink_row(PoolId pool, std::string_view key, const ObjectRow& row) {
  sequences_.erase_row(row.generation, row.info.sequence, key);
  unlink_location(pool, key, row);
  IndexedPg* const totals = find_totals(row.get_source_id(pool));
  if (totals == nullptr) return;
  totals->remove_version(key, row.info);
  update_verification(pool, key, row, /*is_added=*/false);
  if (row.info.exists()) --state_.object_count;
}

void ObjectIndex::link_location(PoolId pool, std::string_view key, const ObjectRow& row) {
  IndexedPg& totals = *find_totals(row.get_source_id(pool));
  if (row.is_placeholder()) {
    totals.placeholders.add(SequenceRange{row.info.sequence - 1, row.info.sequence});
  } else if (row.info.exists()) {
    segments_.add_live_bytes(row.location.position.segment, row.location.get_size());
    locations_.add_location(locations_.hash_key(row.generation, key), row.location);
    state_.data_bytes += row.location.data_size;
    totals.overhead_bytes += get_overhead_bytes(key, row);
  }
}

void ObjectIndex::unlink_location(PoolId pool, std::string_view key, const ObjectRow& row) {
  IndexedPg* const totals = find_totals(row.get_source_id(pool));
  if (row.is_placeholder()) {
    if (totals == nullptr) return;
    totals->placeholders.remove(SequenceRange{row.info.sequence - 1, row.info.sequence});
  } else if (row.info.exists()) {
    segments_.add_live_bytes(row.location.position.segment,
                             -static_cast<int64_t>(row.location.get_size()));
    locations_.remove_location(locations_.hash_key(row.generation, key), row.location);
    state_.data_bytes -= row.location.data_size;
    if (totals != nullptr) totals->overhead_bytes -= get_overhead_bytes(key, row);
  }
}

void ObjectIndex::erase_row(PoolId pool, std::string_view key, const ObjectRow& row) {
  unlink_row(pool, key, row);
  index_.erase_value(make_object_row_key(pool, key));
}

bool ObjectIndex::check_liveness(PgId pg, std::string_view key, const RecordLocation& location) {
  if (const std::optional<bool> is_current = has_location(pg, key, location)) return *is_current;
  const auto row = find_any_row(pg.pool, key);
  if (!row || row->location != location) return false;
  if (find_row_pg(pg.pool, key, *row)) return true;
  erase_row(pg.pool, key, *row);
  return false;
}

void ObjectIndex::set_manifest_listener(Callback<PgId, std::string_view> listener) {
  manifest_listener_ = std::move(listener);
}

void ObjectIndex::set_marker_listener(Callback<PgId, std::string_view, bool> listener) {
  marker_listener_ = std::move(listener);
}

void ObjectIndex::drop_pg(PgId pg) {
  const auto node = state_.pgs.extract(pg);
  if (node.empty()) return;
  state_.dropped_generations.emplace(node.mapped().generation, pg.pool);
  state_.object_count -= node.mapped().object_count;
  state_.splits.sources_by_pg.erase(pg);
  forget_pg(pg);
}

void ObjectIndex::forget_pg(PgId pg) {
  cache_.erase_pg(pg);
  state_.purgeable_pgs.erase(pg);
  for (auto* const keys : {&state_.corrupt_keys, &last_listed_keys_, &displaceable_keys_}) {
    keys->erase(keys->lower_bound({pg, {}}), keys->lower_bound({{pg.pool, pg.index + 1}, {}}));
  }
}

void ObjectIndex::set_purge_floor(PgId pg, Sequence floor) {
  IndexedPg& pg_state = get_or_create_pg(pg);
  pg_state.purge_floor = floor;
  // Copies above the floor, and migrating rows, may still fill the gap between two ranges.
  if (!is_migrating(pg)) pg_state.range_digests.merge_ranges(floor);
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

Task<void> ObjectIndex::erase_versions(SequenceSelection& remainder, size_t max_count) {
  const SequenceRows scan = co_await sequences_.scan_rows(remainder, max_count);
  for (const SequenceRow& row : scan.rows) {
    if (const auto object_row = resolve_row(remainder, row)) {
      erase_row(remainder.pool, row.key, *object_row);
    }
    if (remainder.has_only_tombstones) RECKON_COUNT_EVENT("store_tombstone_purged");
  }
  remainder.range = scan.remainder;
}

Task<void> ObjectIndex::remove_dropped_rows(size_t max_count) {
  const auto [generation, pool] = *state_.dropped_generations.begin();
  if (dropped_rows_.generation != generation) dropped_rows_ = {pool, generation, {0, UINT64_MAX}};
  co_await erase_versions(dropped_rows_, max_count);
  if (!dropped_rows_.range.is_empty()) co_return;
  state_.dropped_generations.erase({generation, pool});
  RECKON_COUNT_EVENT("store_dropped_pg_removed");
}

Task<void> ObjectIndex::purge_tombstones(size_t max_count) {
  if (purge_.remainder.range.is_empty()) {
    const PgId pg = *state_.purgeable_pgs.begin();
    const IndexedPg& pg_state = state_.pgs.at(pg);
    const SequenceRange range{pg_state.lowest_tombstone - 1, pg_state.purge_floor};
    purge_ = {pg, {pg.pool, pg_state.generation, range, true}, range.through + 1};
  }
  co_await erase_versions(purge_.remainder, max_count);
  if (!purge_.remainder.range.is_empty() ||
      get_generation(purge_.pg) != purge_.remainder.generation) {
    co_return;
  }
  IndexedPg& pg_state = state_.pgs.at(purge_.pg);
  pg_state.lowest_tombstone = purge_.lowest_tombstone;
  if (pg_state.lowest_tombstone > pg_state.purge_floor) state_.purgeable_pgs.erase(purge_.pg);
}

void ObjectIndex::mark_corrupt(PgId pg, std::string_view key) {
  if (is_corrupt(pg, key)) return;
  RECKON_COUNT_EVENT("store_corrupt_object_found");
  spdlog::warn("the record of key {:?} in pg {} is corrupt", key, pg);
  auto& keys = state_.corrupt_keys;
  if (keys.size() >= max_corrupt_key_count_) {
    RECKON_COUNT_EVENT("store_corrupt_key_displaced");
    const auto displaced_key = *(displaceable_keys_.empty() ? keys : displaceable_keys_).rbegin();
    remove_corruption_mark(displaced_key);
    state_.has_unlisted_corruption = true;
  }
  keys.emplace(pg, key);
  if (corruption_listener_) corruption_listener_();
}

bool ObjectIndex::can_mark_corrupt() const {
  return state_.corrupt_keys.size() < max_corrupt_key_count_ || !displaceable_keys_.empty();
}

void ObjectIndex::remove_corruption_mark(const std::pair<PgId, std::string>& key) {
  for (auto* const keys : {&state_.corrupt_keys, &last_listed_keys_, &displaceable_keys_}) {
    keys->erase(key);
  }
}

bool ObjectIndex::is_corrupt(PgId pg, std::string_view key) const {
  return !state_.corrupt_keys.empty() && state_.corrupt_keys.contains({pg, std::string(key)});
}

std::vector<IndexedObject> ObjectIndex::list_corrupt_objects(size_t max_count) {
  std::vector<IndexedObject> objects;
  const auto& keys = state_.corrupt_keys;
  displaceable_keys_.merge(std::exchange(last_listed_keys_, {}));
  for (auto position = keys.lower_bound(std::exchange(next_corrupt_key_, {}));
       position != keys.end(); ++position) {
    if (max_count-- == 0) {
      next_corrupt_key_ = *position;
      break;
    }
    const auto& [pg, key] = *position;
    if (!is_row_cached(pg, key)) {
      prefetch_row(pg, key, [] {});
    } else if (auto row = find_row(pg, key)) {
      objects.push_back({pg, key, std::move(row->info)});
      last_listed_keys_.insert(*position);
    }
  }
  return objects;
}

RangeSet ObjectIndex::list_placeholders(PgId pg) const {
  const auto position = state_.pgs.find(pg);
  RangeSet sequences = position == state_.pgs.end() ? RangeSet() : position->second.placeholders;
  for (const SourceId id : state_.splits.get_sources(pg)) {
    sequences.add(state_.sources.at(id).placeholders);
  }
  return sequences;
}

}  // namespace reckon
