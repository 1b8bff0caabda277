#include "store/index/shard_index.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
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

Generation ShardIndex::get_generation(PgId set) const {
  const auto position = state_.sets.find(set);
  return position == state_.sets.end() ? 0 : position->second.generation;
}

ShardSetContents ShardIndex::get_contents(PgId set) const {
  const auto position = state_.sets.find(set);
  return position == state_.sets.end() ? ShardSetContents() : position->second.contents;
}

IndexKey ShardIndex::make_row_key(PgId set, Sequence version) const {
  return make_shard_row_key(get_generation(set), version);
}

void ShardIndex::prefetch_row(PgId set, Sequence version, Callback<> on_ready) {
  index_.prefetch_value(make_row_key(set, version), std::move(on_ready));
}

std::optional<ShardRow> ShardIndex::find_row(PgId set, Sequence version) {
  const std::string_view value = index_.find_value(make_row_key(set, version));
  if (value.empty()) return std::nullopt;
  return decode_shard_row(value);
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
  verification_ = {generation, 0, get_contents(set).digest};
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
  return locations_.find_extent(hash_key(get_generation(set), version));
}

std::optional<bool> ShardIndex::has_location(PgId set, Sequence version,
                                             const RecordLocation& location) const {
  return locations_.has_location(hash_key(get_generation(set), version), location);
}

bool ShardIndex::check_liveness(PgId set, Sequence version, const RecordLocation& location) {
  release_record(set, version, location);
  if (const std::optional<bool> is_live = has_location(set, version, location)) return *is_live;
  const std::optional<ShardRow> row = find_row(set, version);
  return row && row->location == location;
}

void ShardIndex::cache_row(const log_record::InsertShard& record, const RecordLocation& location) {
  const Sequence version = record.object.info.sequence;
  // Only the index knows which row has a mark.
  if (get_contents(record.pg).corrupt_count > 0 ||
      has_location(record.pg, version, location) != true ||
      index_.is_value_buffered(make_row_key(record.pg, version))) {
    return;
  }
  index_.cache_value(make_row_key(record.pg, version),
                     encode_stored(make_shard_row(record, location)).view());
}

void ShardIndex::apply_record(const LogRecord& record, const RecordLocation& location) {
  if (const auto* shard = std::get_if<log_record::InsertShard>(&record)) {
    insert_row(shard->pg, shard->object.info.sequence, make_shard_row(*shard, location));
  } else if (const auto* placeholder = std::get_if<log_record::InsertShardPlaceholder>(&record)) {
    insert_row(placeholder->pg, placeholder->id.version,
               {placeholder->id.content_hash, placeholder->key_hash, {}, /*is_corrupt=*/true});
  } else if (const auto* erasure = std::get_if<log_record::EraseVersion>(&record)) {
    erase_row(erasure->pg, erasure->id);
  } else if (const auto set = state_.sets.extract(std::get<log_record::DropPg>(record).pg)) {
    state_.dropped_generations.emplace(set.key(), set.mapped().generation);
  }
}

void ShardIndex::insert_row(PgId set, Sequence version, const ShardRow& row) {
  const std::optional<ShardRow> old_row = find_row(set, version);
  if (old_row && (old_row->content_hash != row.content_hash || !row.has_record())) return;
  IndexedSet& indexed = state_.sets[set];
  if (indexed.generation == 0) indexed.generation = ++state_.last_generation;
  if (old_row) count_visible_row(indexed, {indexed.generation, version, *old_row}, -1);
  count_visible_row(indexed, {indexed.generation, version, row}, 1);
  index_.put_value(make_shard_row_key(indexed.generation, version), encode_stored(row).view());
}

void ShardIndex::erase_row(PgId set, ShardId id) {
  const std::optional<ShardRow> row = find_row(set, id.version);
  if (!row || row->content_hash != id.content_hash) return;
  IndexedSet& indexed = state_.sets.at(set);
  count_visible_row(indexed, {indexed.generation, id.version, *row}, -1);
  index_.erase_value(make_shard_row_key(indexed.generation, id.version));
}

void ShardIndex::erase_invisible_row(const ShardRowEntry& entry) {
  count_row(entry, -1);
  index_.erase_value(make_shard_row_key(entry.generation, entry.version));
}

void ShardIndex::release_record(PgId set, Sequence version, const RecordLocation& location) {
  const auto& dropped = state_.dropped_generations;
  for (auto position = dropped.lower_bound({set, 0});
       position != dropped.end() && position->first == set; ++position) {
    const Generation generation = position->second;
    std::optional<bool> has_row = locations_.has_location(hash_key(generation, version), location);
    if (!has_row) {
      const std::string_view value = index_.find_value(make_shard_row_key(generation, version));
      has_row = !value.empty() && decode_shard_row(value).location == location;
    }
    if (*has_row) erase_invisible_row({generation, version, {.location = location}});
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
