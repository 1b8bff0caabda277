#include "store/read/located_reader.h"

#include "common/event_counter.h"
#include "common/result.h"

namespace reckon {
namespace {

// Nearly all headers are shorter, apart from the padding of large records. The row of a longer one
// comes from the index.
constexpr uint32_t kHeaderPrefetchSize = 1536;

// Returns null if `located` is invalid or belongs to another key with the same hash.
StoredObject* find_matching_object(std::optional<LocatedRecord>& located, PgId pg,
                                   std::string_view key) {
  StoredObject* const object = located ? find_record_object(located->record) : nullptr;
  if (object != nullptr && object->key == key && find_record_pg(located->record)->overlaps(pg)) {
    return object;
  }
  RECKON_COUNT_EVENT("store_located_record_rejected");
  return nullptr;
}

}  // namespace

std::optional<RecordExtent> LocatedReader::find_small_record(PgId pg, std::string_view key) const {
  const std::optional<RecordExtent> extent = state_.objects.find_extent(pg, key);
  if (!extent || !extent->is_small || state_.objects.is_corrupt(pg, key)) return std::nullopt;
  return extent;
}

bool LocatedReader::is_lookup_cached(PgId pg, std::string_view key) {
  return state_.object_cache.has_object(pg, key) || find_small_record(pg, key) ||
         state_.objects.is_row_cached(pg, key);
}

void LocatedReader::try_read_object(PgId pg, std::string_view key, ByteRange range,
                                    Callback<Result<StoredObject>> on_done) {
  const std::optional<RecordExtent> extent =
      state_.object_cache.has_object(pg, key) ? std::nullopt : find_small_record(pg, key);
  if (!extent) {
    return object_reader_.read_object(pg, key, range, std::move(on_done), Verification::Deferrable);
  }

  state_.page_cache_budget.record_read();
  auto handle_contents = [this, pg, key = std::string(key), range, position = extent->position,
                          on_done = std::move(on_done)](const Result<Bytes>& contents) mutable {
    auto located = contents ? state_.codec.decode_record(*contents, position) : std::nullopt;
    StoredObject* const object = find_matching_object(located, pg, key);
    // ObjectReader marks a disputed or corrupt version.
    if (object == nullptr || object->info.is_disputed) {
      return on_done(make_error(ErrorCode::Unavailable,
                                "the record at offset {} of segment {} does not match its key",
                                position.offset, position.segment));
    }
    // The version may have been replaced while it was read.
    if (state_.object_cache.record_miss(pg, key) && ObjectCache::is_cacheable(*object) &&
        state_.objects.has_location(pg, key, located->location) == true) {
      state_.object_cache.insert_object(pg, *object);
    }
    range = select_data_range(object->info, range, object->data.size());
    object->data = object->data.slice(range.offset, range.length);
    on_done(std::move(*object));
  };
  log_.read_range(extent->position, extent->size, guard_.bind(std::move(handle_contents)));
}

void LocatedReader::prefetch_object(PgId pg, std::string_view key, Callback<> on_ready) {
  ObjectIndex& objects = state_.objects;
  const bool is_index_cached =
      state_.locations.get_entry_count() <= state_.options.locations.max_cached_row_count;
  const std::optional<RecordExtent> extent =
      is_index_cached ? std::nullopt : objects.find_extent(pg, key);
  if (!extent || objects.is_row_buffered(pg, key)) {
    return objects.prefetch_row(pg, key, std::move(on_ready));
  }
  auto handle_contents = [this, pg, key = std::string(key), position = extent->position,
                          on_ready = std::move(on_ready)](const Result<Bytes>& contents) mutable {
    auto located = contents ? state_.codec.decode_header(*contents, position) : std::nullopt;
    if (const StoredObject* const object = find_matching_object(located, pg, key)) {
      state_.objects.cache_row(pg, *object, located->location);
    }
    state_.objects.prefetch_row(pg, key, std::move(on_ready));
  };
  const size_t size = kHeaderPrefetchSize + (extent->is_small ? 0 : File::kSectorSize);
  log_.read_range(extent->position, std::min<size_t>(extent->size, size),
                  guard_.bind(std::move(handle_contents)));
}

}  // namespace reckon
