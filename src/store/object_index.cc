#include "store/object_index.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/codec.h"
#include "common/event_counter.h"
#include "store/index_key.h"

namespace reckon {
namespace {

// Further corrupt keys displace earlier ones, which the next scrub finds again.
constexpr size_t kMaxCorruptKeyCount = 65536;

IndexKey make_object_row_key(PoolId pool, std::string_view key) {
  return IndexKey(IndexTable::Objects, pool.value, key);
}

// Sorts by descending sequence number.
IndexKey make_sequence_row_key(Generation generation, Sequence sequence) {
  return IndexKey(IndexTable::Sequences, generation, ~sequence);
}

IndexKey make_tombstone_row_key(Generation generation, Sequence sequence) {
  return IndexKey(IndexTable::Tombstones, generation, sequence);
}

ObjectRow decode_row(std::string_view value) {
  auto row = decode<ObjectRow>(value);
  RECKON_ASSERT(row, "the index returned a row that the store did not write");
  return std::move(*row);
}

// Returns the values of the next `max_count` rows of `cursor` with keys up to `last_key`.
std::vector<std::string> read_values(IndexCursor& cursor, std::string_view last_key,
                                     size_t max_count) {
  std::vector<std::string> values;
  while (values.size() < max_count && cursor.has_row() && cursor.get_key() <= last_key) {
    values.emplace_back(cursor.get_value());
    cursor.advance_key();
  }
  return values;
}

class PoolCursor final : public KeyCursor {
 public:
  PoolCursor(Index& index, const ObjectIndex& objects, PoolId pool)
      : objects_(objects),
        pool_(pool),
        prefix_(make_object_row_key(pool, "")),
        rows_(index.open_cursor(prefix_)) {}

  void seek_key(std::string_view key) override {
    rows_->seek_key(make_object_row_key(pool_, key));
    load_visible_row();
  }

  void advance_key() override {
    if (!object_) return;
    rows_->advance_key();
    load_visible_row();
  }

  const IndexedObject* get_object() const override { return object_ ? &*object_ : nullptr; }

 private:
  void load_visible_row() {
    for (object_.reset(); rows_->has_row(); rows_->advance_key()) {
      ObjectRow row = decode_row(rows_->get_value());
      if (!objects_.is_visible(pool_, row)) continue;
      object_ = {{pool_, row.pg_index},
                 std::string(rows_->get_key().substr(prefix_.size())),
                 std::move(row.info)};
      return;
    }
  }

  const ObjectIndex& objects_;
  PoolId pool_;
  std::string prefix_;
  std::unique_ptr<IndexCursor> rows_;
  std::optional<IndexedObject> object_;
};

}  // namespace

bool ObjectIndex::is_row_cached(PgId pg, std::string_view key) {
  return index_.is_value_cached(make_object_row_key(pg.pool, key));
}

void ObjectIndex::prefetch_row(PgId pg, std::string_view key, Callback<> on_ready) {
  index_.prefetch_value(make_object_row_key(pg.pool, key), std::move(on_ready));
}

std::optional<ObjectRow> ObjectIndex::find_any_row(PoolId pool, std::string_view key) {
  const std::string_view value = index_.find_value(make_object_row_key(pool, key));
  if (value.empty()) return std::nullopt;
  return decode_row(value);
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

std::vector<IndexedObject> ObjectIndex::list_by_sequence(PgId pg, SequenceRange range,
                                                         size_t max_count) {
  const auto position = state_.pgs.find(pg);
  if (position == state_.pgs.end() || range.is_empty()) return {};
  const Generation generation = position->second.generation;
  const auto cursor = index_.open_cursor(std::string(IndexKey(IndexTable::Sequences, generation)));
  cursor->seek_key(make_sequence_row_key(generation, range.through));
  std::vector<IndexedObject> objects;
  for (std::string& key :
       read_values(*cursor, make_sequence_row_key(generation, range.after + 1), max_count)) {
    if (auto row = find_row(pg, key)) objects.push_back({pg, std::move(key), std::move(row->info)});
  }
  return objects;
}

std::unique_ptr<KeyCursor> ObjectIndex::open_cursor(PoolId pool) {
  return std::make_unique<PoolCursor>(index_, *this, pool);
}

IndexedPg& ObjectIndex::get_or_create_pg(PgId pg) {
  IndexedPg& pg_state = state_.pgs[pg];
  if (pg_state.generation == 0) pg_state.generation = ++state_.last_generation;
  return pg_state;
}

void ObjectIndex::insert_version(PgId pg, const StoredObject& object,
                                 const RecordLocation& location) {
  const Sequence sequence = object.info.sequence;
  if (const auto old_row = find_any_row(pg.pool, object.key)) {
    if (is_visible(pg.pool, *old_row)) {
      const ObjectInfo& old_info = old_row->info;
      if (old_info.sequence > sequence) return;
      if (old_info.kind == ObjectKind::Manifest && old_info.sequence < sequence &&
          manifest_listener_) {
        manifest_listener_(pg, object.key);
      }
    }
    unlink_row(pg.pool, *old_row);
    if (is_corrupt(pg, object.key)) state_.corrupt_keys.erase({pg, object.key});
  }

  IndexedPg& pg_state = get_or_create_pg(pg);
  ObjectRow row{pg.index, pg_state.generation, object.info};
  if (object.info.exists()) {
    row.location = location;
    segments_.add_live_bytes(location.position.segment, location.get_size());
    ++pg_state.object_count;
    ++state_.object_count;
  } else {
    index_.put_value(make_tombstone_row_key(row.generation, sequence), object.key);
    pg_state.lowest_tombstone = std::min(pg_state.lowest_tombstone, sequence);
    schedule_purge(pg, pg_state);
  }
  index_.put_value(make_object_row_key(pg.pool, object.key), encode(row).view());
  index_.put_value(make_sequence_row_key(row.generation, sequence), object.key);
}

void ObjectIndex::unlink_row(PoolId pool, const ObjectRow& row) {
  index_.erase_value(make_sequence_row_key(row.generation, row.info.sequence));
  if (!row.info.exists()) {
    return index_.erase_value(make_tombstone_row_key(row.generation, row.info.sequence));
  }
  segments_.add_live_bytes(row.location.position.segment,
                           -static_cast<int64_t>(row.location.get_size()));
  if (is_visible(pool, row)) {
    --state_.pgs.at(PgId{pool, row.pg_index}).object_count;
    --state_.object_count;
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

void ObjectIndex::remove_obsolete_rows(size_t max_count) {
  if (!state_.dropped_generations.empty()) return remove_dropped_rows(max_count);
  if (!state_.purgeable_pgs.empty()) purge_tombstones(max_count);
}

void ObjectIndex::remove_dropped_rows(size_t max_count) {
  const auto [generation, pool] = *state_.dropped_generations.begin();
  const std::string prefix(IndexKey(IndexTable::Sequences, generation));
  const auto cursor = index_.open_cursor(prefix);
  cursor->seek_key(removal_key_.starts_with(prefix) ? removal_key_ : prefix);
  const auto keys = read_values(*cursor, make_sequence_row_key(generation, 0), max_count);
  if (cursor->has_row()) {
    removal_key_ = cursor->get_key();
  } else {
    state_.dropped_generations.erase(state_.dropped_generations.begin());
    RECKON_COUNT_EVENT("store_dropped_pg_removed");
  }
  for (const std::string& key : keys) erase_key(pool, key);
}

void ObjectIndex::purge_tombstones(size_t max_count) {
  const PgId pg = *state_.purgeable_pgs.begin();
  IndexedPg& pg_state = state_.pgs.at(pg);
  const Generation generation = pg_state.generation;
  const auto cursor = index_.open_cursor(std::string(IndexKey(IndexTable::Tombstones, generation)));
  cursor->seek_key(make_tombstone_row_key(generation, pg_state.lowest_tombstone));
  const auto keys =
      read_values(*cursor, make_tombstone_row_key(generation, pg_state.purge_floor), max_count);
  const auto next_row = cursor->has_row() ? find_row(pg, cursor->get_value()) : std::nullopt;
  pg_state.lowest_tombstone = next_row ? next_row->info.sequence : IndexedPg().lowest_tombstone;
  if (keys.size() < max_count) state_.purgeable_pgs.erase(pg);
  for (const std::string& key : keys) {
    erase_key(pg.pool, key);
    RECKON_COUNT_EVENT("store_tombstone_purged");
  }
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
  for (const auto& [pg, key] : state_.corrupt_keys) {
    if (objects.size() == max_count) break;
    if (auto row = find_row(pg, key)) objects.push_back({pg, key, std::move(row->info)});
  }
  return objects;
}

}  // namespace reckon
