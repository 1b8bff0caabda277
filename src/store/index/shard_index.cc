#include "store/index/shard_index.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "common/result.h"
#include "common/stored_value.h"

namespace reckon {
namespace {

constexpr size_t kVerifiedRowsPerStep = 256;

IndexKey make_shard_row_key(Generation generation, Sequence version) {
  return IndexKey(IndexTable::Shards, generation, version);
}

ShardRow decode_shard_row(std::string_view value) {
  const auto row = decode_stored<ShardRow>(value);
  RECKON_ASSERT(row, "the index returned a shard row that the store did not write");
  return *row;
}

uint64_t parse_shard_key_field(std::string_view row_key, size_t field_index) {
  const char* const field = &row_key[sizeof(IndexTable) + field_index * sizeof(uint64_t)];
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(field));
}

}  // namespace

ShardRowEntry ShardRowEntry::parse_row(std::string_view row_key, std::string_view value) {
  return {parse_shard_key_field(row_key, 0), parse_shard_key_field(row_key, 1),
          decode_shard_row(value)};
}

ShardRow make_shard_row(const log_record::InsertShard& record, const RecordLocation& location) {
  return {record.locator.content_hash, get_key_hash(record.object.key), location};
}

std::vector<std::pair<SourceId, const IndexedSet*>> ShardIndex::State::list_totals() const {
  std::vector<std::pair<SourceId, const IndexedSet*>> list;
  list.reserve(sets.size() + sources.size());
  for (const auto& [id, set] : sets) list.emplace_back(SourceId{id, set.generation}, &set);
  for (const auto& [id, set] : sources) list.emplace_back(id, &set);
  return list;
}

Generation ShardIndex::get_generation(PgId set) const {
  const auto position = state_.sets.find(set);
  return position == state_.sets.end() ? 0 : position->second.generation;
}

ShardSetContents ShardIndex::get_contents(PgId set) const {
  const auto position = state_.sets.find(set);
  if (position == state_.sets.end()) return {};
  ShardSetContents contents = position->second.contents;
  for (const SourceId id : state_.splits.get_sources(set)) {
    const ShardSetContents& inherited = state_.sources.at(id).contents;
    contents.digest += inherited.digest;
    contents.size_bytes += estimate_share(inherited.size_bytes, id, set);
    contents.corrupt_count += inherited.corrupt_count;
  }
  return contents;
}

absl::InlinedVector<SourceId, 2> ShardIndex::list_generations(PgId set) const {
  absl::InlinedVector<SourceId, 2> ids = {{set, get_generation(set)}};
  const std::span<const SourceId> sources = state_.splits.get_sources(set);
  ids.insert(ids.end(), sources.begin(), sources.end());
  return ids;
}

IndexedSet& ShardIndex::get_totals(SourceId id) {
  const auto source = state_.sources.find(id);
  return source == state_.sources.end() ? state_.sets.at(id.pg) : source->second;
}

Result<void> ShardIndex::check_no_relative(PgId set) const {
  const auto& sets = state_.sets;
  if (sets.contains(set) || !(find_ancestor_in(sets, set) || has_descendant_in(sets, set)))
    return {};
  return make_error(ErrorCode::Unavailable, "the store has an ancestor or a descendant of set {}",
                    set);
}

PgId ShardIndex::resolve_set(PgId set, std::string_view key) const {
  if (!state_.splits.has_splits(set.pool)) return set;
  return state_.splits.resolve_pg(set, get_key_hash(key), state_.sets);
}

IndexKey ShardIndex::make_row_key(PgId set, Sequence version) const {
  return make_shard_row_key(get_generation(set), version);
}

void ShardIndex::prefetch_row(PgId set, Sequence version, Callback<> on_ready) {
  for (const SourceId id : state_.splits.get_sources(set)) {
    on_ready = [this, id, version, on_ready = std::move(on_ready)]() mutable {
      index_.prefetch_value(make_shard_row_key(id.generation, version), std::move(on_ready));
    };
  }
  index_.prefetch_value(make_row_key(set, version), std::move(on_ready));
}

std::optional<ShardRow> ShardIndex::find_generation_row(Generation generation, Sequence version) {
  const std::string_view value = index_.find_value(make_shard_row_key(generation, version));
  if (value.empty()) return std::nullopt;
  return decode_shard_row(value);
}

std::optional<ShardIndex::FoundRow> ShardIndex::find_owned_row(PgId set, Sequence version) {
  for (const SourceId id : list_generations(set)) {
    const std::optional<ShardRow> row = find_generation_row(id.generation, version);
    if (row && (id.pg == set || state_.splits.find_heir(id, row->key_hash) == set)) {
      return FoundRow{id, *row};
    }
  }
  return std::nullopt;
}

std::optional<ShardRow> ShardIndex::find_row(PgId set, Sequence version) {
  const std::optional<FoundRow> found = find_owned_row(set, version);
  return found ? std::optional(found->row) : std::nullopt;
}

Task<ShardIndex::RowScan> ShardIndex::scan_generation(Generation generation, Sequence first_version,
                                                      size_t max_count) {
  std::string prefix(IndexKey(IndexTable::Shards, generation));
  std::string start_key(make_shard_row_key(generation, first_version));
  ScanStep step = co_await scanner_.open_step(std::move(prefix), std::move(start_key));
  RowScan scan{.next_version = first_version};
  for (; step.has_row() && scan.entries.size() < max_count; step.advance_key()) {
    scan.next_version = parse_shard_key_field(step.get_key(), 1) + 1;
    if (step.get_value().empty()) continue;
    scan.entries.push_back(ShardRowEntry::parse_row(step.get_key(), step.get_value()));
  }
  // The successor of the highest version is 0.
  if (!step.get_next_key() || *scan.next_version < first_version) scan.next_version.reset();
  co_return scan;
}

Task<ShardIndex::RowScan> ShardIndex::scan_rows(PgId set, Sequence first_version,
                                                size_t max_count) {
  const Generation generation = get_generation(set);
  RowScan scan = co_await scan_generation(generation, first_version, max_count);
  if (get_generation(set) != generation) co_return {.next_version = first_version};
  co_return scan;
}

Task<void> ShardIndex::verify_rows(PgId set,
                                   absl::FunctionRef<Task<void>(const RowScan&)> visit_rows) {
  const Generation generation = get_generation(set);
  if (generation == 0) co_return;
  verification_ = {generation, 0, state_.sets.at(set).contents.digest};
  while (true) {
    const RowScan scan =
        co_await scan_generation(generation, verification_.next_version, kVerifiedRowsPerStep);
    if (get_generation(set) != generation) co_return;
    for (const ShardRowEntry& entry : scan.entries) {
      verification_.remainder += -entry.get_id().get_digest();
    }
    if (scan.next_version) {
      verification_.next_version = *scan.next_version;
    } else if (verification_.remainder != VersionDigest()) {
      co_return index_.report_damage(
          fmt::format("the rows of shard set {} do not match their digest", set));
    }
    co_await visit_rows(scan);
    if (!scan.next_version) co_return;
  }
}

uint64_t ShardIndex::hash_key(Generation generation, Sequence version) const {
  return locations_.hash_key(generation, IndexKey(IndexTable::Shards, version));
}

std::optional<RecordExtent> ShardIndex::find_extent(PgId set, Sequence version) const {
  for (const SourceId id : list_generations(set)) {
    if (auto extent = locations_.find_extent(hash_key(id.generation, version))) return extent;
  }
  return std::nullopt;
}

std::optional<bool> ShardIndex::has_location(PgId set, Sequence version,
                                             const RecordLocation& location) const {
  std::optional<bool> result = false;
  for (const SourceId id : list_generations(set)) {
    const std::optional<bool> is_live =
        locations_.has_location(hash_key(id.generation, version), location);
    if (is_live == true) return true;
    if (!is_live) result.reset();
  }
  return result;
}

bool ShardIndex::check_liveness(const log_record::InsertShard& record,
                                const RecordLocation& location) {
  release_record(record, location);
  const PgId set = resolve_set(record.pg, record.object.key);
  const Sequence version = record.object.info.sequence;
  if (const std::optional<bool> is_live = has_location(set, version, location)) return *is_live;
  const std::optional<ShardRow> row = find_row(set, version);
  return row && row->location == location;
}

void ShardIndex::cache_row(const log_record::InsertShard& record, const RecordLocation& location) {
  const Sequence version = record.object.info.sequence;
  const PgId set = resolve_set(record.pg, record.object.key);
  // Only the index knows which row has a mark.
  if (get_contents(set).corrupt_count > 0) return;
  for (const SourceId id : list_generations(set)) {
    const IndexKey row_key = make_shard_row_key(id.generation, version);
    if (locations_.has_location(hash_key(id.generation, version), location) == true &&
        !index_.is_value_buffered(row_key)) {
      index_.cache_value(row_key, encode_stored(make_shard_row(record, location)).view());
    }
  }
}

void ShardIndex::apply_record(const LogRecord& record, const RecordLocation& location) {
  if (const auto* shard = std::get_if<log_record::InsertShard>(&record)) {
    insert_row(shard->pg, shard->object.info.sequence, make_shard_row(*shard, location));
  } else if (const auto* placeholder = std::get_if<log_record::InsertShardPlaceholder>(&record)) {
    insert_row(placeholder->pg, placeholder->id.version,
               {placeholder->id.content_hash, placeholder->key_hash, {}, /*is_corrupt=*/true});
  } else if (const auto* erasure = std::get_if<log_record::EraseVersion>(&record)) {
    erase_row(erasure->pg, erasure->id);
  } else if (const auto* split = std::get_if<log_record::SplitPg>(&record)) {
    split_set(split->pg, split->pool_pg_count);
  } else if (const auto set = state_.sets.extract(std::get<log_record::DropPg>(record).pg)) {
    state_.dropped_generations.emplace(set.key(), set.mapped().generation);
    state_.splits.sources_by_pg.erase(set.key());
  }
}

void ShardIndex::split_set(PgId set, uint32_t pool_pg_count) {
  const auto parent = state_.sets.extract(set);
  if (parent.empty()) return;
  for (const PgId child : {set.get_lower_child(), set.get_upper_child()}) {
    state_.sets[child].generation = ++state_.last_generation;
  }
  std::optional<SourceId> source;
  if (parent.mapped().contents.digest != VersionDigest()) {
    source = {set, parent.mapped().generation};
    state_.sources.emplace(*source, parent.mapped());
  }
  state_.splits.record_split(set, pool_pg_count, source);
}

Task<std::optional<Sequence>> ShardIndex::move_source_rows(SourceId source, Sequence first_version,
                                                           size_t max_count) {
  const RowScan scan = co_await scan_generation(source.generation, first_version, max_count);
  for (const ShardRowEntry& entry : scan.entries) {
    remove_row(source, entry.version, entry.row);
    if (const std::optional<PgId> heir = state_.splits.find_heir(source, entry.row.key_hash)) {
      RECKON_COUNT_EVENT("store_shard_row_migrated");
      add_row({*heir, get_generation(*heir)}, entry.version, entry.row);
    }
  }
  if (scan.next_version) co_return scan.next_version;
  // No row enters a source, so its digest shows whether the scan was complete.
  if (state_.sources.at(source).contents.digest != VersionDigest()) {
    index_.report_damage(
        fmt::format("the rows of split shard set {} do not match their digest", source.pg));
  } else {
    state_.sources.erase(source);
    state_.splits.remove_source(source);
  }
  co_return std::nullopt;
}

void ShardIndex::restore_generations(const State& state) {
  state_.last_generation = state.last_generation;
  state_.splits = state.splits;
  for (const auto& [id, set] : state.sets) state_.sets[id].generation = set.generation;
  for (const auto& [id, set] : state.sources) state_.sources[id].generation = id.generation;
}

void ShardIndex::restore_row(SourceId id, Sequence version, const ShardRow& row) {
  if (!find_generation_row(id.generation, version)) add_row(id, version, row);
}

void ShardIndex::add_row(SourceId id, Sequence version, const ShardRow& row) {
  count_visible_row(get_totals(id), {id.generation, version, row}, 1);
  index_.put_value(make_shard_row_key(id.generation, version), encode_stored(row).view());
}

void ShardIndex::remove_row(SourceId id, Sequence version, const ShardRow& row) {
  count_visible_row(get_totals(id), {id.generation, version, row}, -1);
  index_.erase_value(make_shard_row_key(id.generation, version));
}

void ShardIndex::insert_row(PgId set, Sequence version, const ShardRow& row) {
  const std::optional<FoundRow> old = find_owned_row(set, version);
  if (old && (old->row.content_hash != row.content_hash || !row.has_record())) return;
  IndexedSet& indexed = state_.sets[set];
  if (indexed.generation == 0) indexed.generation = ++state_.last_generation;
  if (old) remove_row(old->owner, version, old->row);
  add_row({set, indexed.generation}, version, row);
}

void ShardIndex::erase_row(PgId set, ShardId id) {
  const std::optional<FoundRow> found = find_owned_row(set, id.version);
  if (!found || found->row.content_hash != id.content_hash) return;
  remove_row(found->owner, id.version, found->row);
}

void ShardIndex::erase_invisible_row(const ShardRowEntry& entry) {
  count_row(entry, -1);
  index_.erase_value(make_shard_row_key(entry.generation, entry.version));
}

void ShardIndex::release_record(const log_record::InsertShard& record,
                                const RecordLocation& location) {
  const auto& dropped = state_.dropped_generations;
  if (dropped.empty() && state_.sources.empty()) return;
  const Sequence version = record.object.info.sequence;
  const uint64_t key_hash = get_key_hash(record.object.key);
  const auto has_row = [&](Generation generation) {
    const auto is_located = locations_.has_location(hash_key(generation, version), location);
    if (is_located) return *is_located;
    const std::optional<ShardRow> row = find_generation_row(generation, version);
    return row && row->location == location;
  };
  for (const PgId set : state_.splits.list_lineage(record.pg, key_hash)) {
    for (auto position = dropped.lower_bound({set, 0});
         position != dropped.end() && position->first == set; ++position) {
      if (!has_row(position->second)) continue;
      erase_invisible_row({position->second, version, {.location = location}});
    }
    for (auto position = state_.sources.lower_bound({set, 0});
         position != state_.sources.end() && position->first.pg == set; ++position) {
      const SourceId id = position->first;
      if (state_.splits.find_heir(id, key_hash) || !has_row(id.generation)) continue;
      if (const auto row = find_generation_row(id.generation, version))
        remove_row(id, version, *row);
    }
  }
}

void ShardIndex::mark_corrupt(PgId set, Sequence version, LogPosition position) {
  std::optional<ShardRow> row = find_row(set, version);
  if (!row || row->is_corrupt || row->location.position != position) return;
  RECKON_COUNT_EVENT("store_corrupt_shard_found");
  spdlog::warn("the record of version {} in shard set {} is corrupt", version, set);
  row->is_corrupt = true;
  insert_row(set, version, *row);
  if (corruption_listener_) corruption_listener_();
}

void ShardIndex::count_row(const ShardRowEntry& entry, int64_t sign) {
  state_.row_count += sign;
  if (!entry.row.has_record()) return;
  const RecordLocation& location = entry.row.location;
  state_.data_bytes += sign * location.data_size;
  segments_.add_live_bytes(location.position.segment,
                           sign * static_cast<int64_t>(location.get_size()));
  const uint64_t key_hash = hash_key(entry.generation, entry.version);
  if (sign > 0) {
    locations_.add_location(key_hash, location);
  } else {
    locations_.remove_location(key_hash, location);
  }
}

void ShardIndex::count_visible_row(IndexedSet& set, const ShardRowEntry& entry, int64_t sign) {
  count_row(entry, sign);
  const VersionDigest digest = entry.get_id().get_digest();
  const VersionDigest change = sign > 0 ? digest : -digest;
  set.contents.digest += change;
  set.contents.size_bytes += sign * entry.row.location.data_size;
  if (entry.row.is_corrupt) set.contents.corrupt_count += sign;
  if (entry.generation == verification_.generation && entry.version >= verification_.next_version) {
    verification_.remainder += change;
  }
}

Task<void> ShardIndex::remove_obsolete_rows(size_t max_count) {
  if (!has_obsolete_rows()) co_return;
  if (!state_.dropped_generations.contains(removed_generation_)) {
    removed_generation_ = *state_.dropped_generations.begin();
  }
  const RowScan scan =
      co_await scan_generation(removed_generation_.second, next_removed_version_, max_count);
  for (const ShardRowEntry& entry : scan.entries) erase_invisible_row(entry);
  next_removed_version_ = scan.next_version.value_or(0);
  if (!scan.next_version) state_.dropped_generations.erase(removed_generation_);
}

}  // namespace reckon
