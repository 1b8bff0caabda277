#include "store/index/record_rows.h"

namespace reckon {

PgId RecordRows::resolve_pg(LogRecord& record) const {
  const PgId pg = *find_record_pg(record);
  const std::string& key = find_record_object(record)->key;
  return pg.is_shard_set() ? shards_.resolve_set(pg, key) : objects_.resolve_pg(pg, key);
}

std::optional<IndexKey> RecordRows::find_row_key(LogRecord& record) const {
  if (const auto* const erasure = std::get_if<log_record::EraseVersion>(&record)) {
    return shards_.make_row_key(erasure->pg, erasure->id.version);
  }
  const StoredObject* const object = find_record_object(record);
  if (object == nullptr) return std::nullopt;
  const PgId pg = *find_record_pg(record);
  return pg.is_shard_set() ? shards_.make_row_key(pg, object->info.sequence)
                           : make_object_row_key(pg.pool, object->key);
}

void RecordRows::prefetch_liveness(LocatedRecord& located, Callback<> on_ready) {
  const PgId pg = resolve_pg(located.record);
  const StoredObject& object = *find_record_object(located.record);
  if (pg.is_shard_set()) {
    // The row of a live shard is needed too if the set has corruption marks.
    if (!shards_.has_location(pg, object.info.sequence, located.location).has_value() ||
        shards_.get_contents(pg).corrupt_count > 0) {
      return shards_.prefetch_row(pg, object.info.sequence, std::move(on_ready));
    }
  } else if (!objects_.has_location(pg, object.key, located.location).has_value()) {
    return objects_.prefetch_row(pg, object.key, std::move(on_ready));
  }
  on_ready();
}

bool RecordRows::check_liveness(LocatedRecord& located) {
  if (const auto* const shard = std::get_if<log_record::InsertShard>(&located.record)) {
    return shards_.check_liveness(*shard, located.location);
  }
  return objects_.check_liveness(resolve_pg(located.record),
                                 find_record_object(located.record)->key, located.location);
}

void RecordRows::cache_row(LocatedRecord& located) {
  if (const auto* const shard = std::get_if<log_record::InsertShard>(&located.record)) {
    return shards_.cache_row(*shard, located.location);
  }
  objects_.cache_row(resolve_pg(located.record), *find_record_object(located.record),
                     located.location);
}

void RecordRows::move_row(LocatedRecord& original, const RecordLocation& location) {
  cache_row(original);
  const PgId pg = resolve_pg(original.record);
  if (const auto* const shard = std::get_if<log_record::InsertShard>(&original.record)) {
    return shards_.insert_row(pg, shard->object.info.sequence, make_shard_row(*shard, location));
  }
  objects_.insert_version(pg, *find_record_object(original.record), location);
}

void RecordRows::mark_corrupt(LocatedRecord& located) {
  const PgId pg = resolve_pg(located.record);
  const StoredObject& object = *find_record_object(located.record);
  const LogPosition position = located.location.position;
  if (pg.is_shard_set()) return shards_.mark_corrupt(pg, object.info.sequence, position);
  const std::optional<ObjectRow> row = objects_.find_row(pg, object.key);
  if (row && row->has_record() && row->location.position == position) {
    objects_.mark_corrupt(pg, object.key);
  }
}

}  // namespace reckon
