#include "store/read/object_reader.h"

#include "common/event_counter.h"
#include "common/result.h"
#include "runtime/deferred_check.h"

namespace reckon {
namespace {

// A frame does not copy such data, so its transport runs the check.
constexpr size_t kMinDeferredSize = 128 * kKiB;

bool is_content(const ObjectInfo& info) {
  return info.kind == ObjectKind::Inline && !info.is_coded();
}

ByteRange clamp_range(ByteRange range, uint64_t size) {
  const uint64_t length = std::min(range.length, size - std::min(range.offset, size));
  if (length == 0 || length > range.length_limit) return {0, 0};
  return {range.offset, length};
}

ByteRange expand_to_blocks(ByteRange range, uint64_t size) {
  const uint64_t begin = range.offset / kDataBlockSize * kDataBlockSize;
  const uint64_t end_block = (range.offset + range.length + kDataBlockSize - 1) / kDataBlockSize;
  return clamp_range({begin, end_block * kDataBlockSize - begin}, size);
}

}  // namespace

ByteRange select_data_range(const ObjectInfo& info, ByteRange range, uint64_t data_size) {
  return clamp_range(is_content(info) ? range : ByteRange(), data_size);
}

void ObjectReader::read_object(PgId pg, std::string_view key, ByteRange range,
                               Callback<Result<StoredObject>> on_done, Verification verification) {
  state_.page_cache_budget.record_read();
  if (std::optional<StoredObject> object = state_.object_cache.find_object(pg, key)) {
    ++state_.statistics.object_cache_hit_count;
    range = clamp_range(range, object->data.size());
    object->data = object->data.slice(range.offset, range.length);
    return on_done(std::move(*object));
  }
  if (!state_.object_cache.record_miss(pg, key)) {
    return read_from_log(pg, key, range, ReadSource::PageCache, std::move(on_done), verification);
  }
  read_from_log(
      pg, key, range, ReadSource::PageCache,
      [this, pg, on_done = std::move(on_done)](Result<StoredObject> object) mutable {
        if (object) insert_into_cache(pg, *object);
        on_done(std::move(object));
      },
      verification);
}

void ObjectReader::insert_into_cache(PgId pg, const StoredObject& object) {
  if (!ObjectCache::is_cacheable(object)) return;
  // The version may have been replaced while it was read.
  const std::optional<ObjectRow> row = state_.objects.find_row(pg, object.key);
  if (row && row->info == object.info) state_.object_cache.insert_object(pg, object);
}

void ObjectReader::read_from_log(PgId pg, std::string_view key, ByteRange range, ReadSource source,
                                 Callback<Result<StoredObject>> on_done,
                                 Verification verification) {
  ObjectRow row = state_.objects.find_row(pg, key).value_or(ObjectRow());
  if (!row.info.exists()) return on_done(StoredObject{std::string(key), std::move(row.info)});
  if (row.info.is_disputed) state_.objects.mark_corrupt(pg, key);
  if (row.lacks_space) {
    return on_done(make_error(ErrorCode::Corrupt, "this node had no space for version {} of pg {}",
                              row.info.sequence, pg));
  }
  if (row.is_placeholder()) {
    state_.objects.mark_corrupt(pg, key);
    return on_done(make_error(ErrorCode::Corrupt,
                              "version {} of pg {} was corrupt on the node that it was copied from",
                              row.info.sequence, pg));
  }

  const RecordLocation& location = row.location;
  const ByteRange unlimited_range =
      select_data_range(row.info, {range.offset, range.length}, location.data_size);
  range = select_data_range(row.info, range, location.data_size);
  // The caller repeats a read that exceeds its `length_limit`, so it needs no metadata yet.
  if (range.length < unlimited_range.length) {
    return on_done(StoredObject{std::string(key), std::move(row.info)});
  }
  const ByteRange blocks = expand_to_blocks(range, location.data_size);
  Read read{pg, std::string(key), row.info.sequence, location, range, blocks, std::move(on_done)};
  if (*is_cache_damaged_ && is_cache_damaged_->exchange(false)) {
    RECKON_COUNT_EVENT("store_cached_object_damaged");
    state_.record_cache.erase_all_records();
  }
  const Bytes* const record =
      is_cacheable(read, source) ? state_.record_cache.find_record(location.position) : nullptr;
  if (record == nullptr) return start_log_read(std::move(read), source);
  // A node interprets manifests and locators itself, so only content is left to a sender.
  const bool is_deferred = verification == Verification::Deferrable && is_content(row.info) &&
                           range.length >= kMinDeferredSize;
  if (!is_deferred || !try_deferred_read(read, *record))
    start_cached_read(std::move(read), *record);
}

bool ObjectReader::is_cacheable(const Read& read, ReadSource source) {
  return source == ReadSource::PageCache && read.location.data_size > ObjectCache::kMaxDataSize;
}

void ObjectReader::start_log_read(Read read, ReadSource source) {
  if (read.blocks.offset > 0) return scope_.spawn(read_header_and_blocks(std::move(read), source));
  const RecordLocation location = read.location;
  const uint64_t size = location.header_size + read.blocks.length;
  auto handle_contents = [this, source, read = std::move(read)](Result<Bytes> result) mutable {
    const Bytes contents = std::move(result).value_or(Bytes());
    const Bytes blocks = contents.slice(read.location.header_size);
    auto object = decode_object(read, contents, blocks, find_precomputed_checksums(blocks));
    if (is_cacheable(read, source) && object && contents.size() == read.location.get_size()) {
      state_.record_cache.record_miss(read.location.position, contents.view());
    }
    finish_read(read, std::move(object));
  };
  log_.read_range(location.position, size, guard_.bind(std::move(handle_contents)), source,
                  /*data_offset=*/location.header_size);
}

void ObjectReader::start_cached_read(Read read, const Bytes& record) {
  const Bytes blocks =
      record.slice(read.location.header_size + read.blocks.offset, read.blocks.length);
  if (auto object = decode_object(read, record, blocks, {})) {
    ++state_.statistics.object_cache_hit_count;
    return read.on_done(std::move(*object));
  }
  RECKON_COUNT_EVENT("store_cached_object_damaged");
  state_.record_cache.erase_record(read.location.position);
  start_log_read(std::move(read), ReadSource::PageCache);
}

bool ObjectReader::try_deferred_read(Read& read, const Bytes& record) {
  std::optional<StoredObject> object = decode_header(read, record);
  if (!object) return false;
  const Bytes data = record.slice(read.location.header_size);
  object->data = attach_deferred_check(
      data.slice(read.range.offset, read.range.length),
      [header = record.view(), data = data.view(),
       is_damaged = is_cache_damaged_](std::string_view piece) {
        const ByteRange blocks = expand_to_blocks(
            {static_cast<uint64_t>(piece.data() - data.data()), piece.size()}, data.size());
        const bool is_intact = RecordCodec::verify_blocks(
            header, blocks.offset, data.substr(blocks.offset, blocks.length));
        if (!is_intact) *is_damaged = true;
        return is_intact;
      });
  ++state_.statistics.object_cache_hit_count;
  read.on_done(std::move(*object));
  return true;
}

Task<void> ObjectReader::read_header_and_blocks(Read read, ReadSource source) {
  const auto [segment, offset] = read.location.position;
  const uint64_t header_size = read.location.header_size;
  // Both reads start now, because compaction may remove the segment.
  const auto header_read = log_.read_range({segment, offset}, header_size, source);
  const auto blocks_read = log_.read_range({segment, offset + header_size + read.blocks.offset},
                                           read.blocks.length, source, /*data_offset=*/0);
  const Bytes header = (co_await header_read).value_or(Bytes());
  const Bytes blocks = (co_await blocks_read).value_or(Bytes());
  finish_read(read, decode_object(read, header, blocks, find_precomputed_checksums(blocks)));
}

std::optional<StoredObject> ObjectReader::decode_header(const Read& read,
                                                        const Bytes& header) const {
  auto decoded = state_.codec.decode_header(header, read.location.position);
  StoredObject* const object = decoded ? find_record_object(decoded->record) : nullptr;
  if (object == nullptr || decoded->location != read.location || object->key != read.key ||
      object->info.sequence != read.sequence) {
    return std::nullopt;
  }
  return std::move(*object);
}

std::optional<StoredObject> ObjectReader::decode_object(const Read& read, const Bytes& header,
                                                        const Bytes& blocks,
                                                        std::string_view checksums) const {
  std::optional<StoredObject> object = decode_header(read, header);
  if (!object || blocks.size() != read.blocks.length ||
      !RecordCodec::verify_blocks(header.view(), read.blocks.offset, blocks.view(), checksums)) {
    return std::nullopt;
  }
  object->data = blocks.slice(read.range.offset - read.blocks.offset, read.range.length);
  return object;
}

void ObjectReader::finish_read(Read& read, std::optional<StoredObject> object) {
  if (object) return read.on_done(std::move(*object));
  const LogPosition position = read.location.position;
  const auto row = state_.objects.find_row(read.pg, read.key);
  if (row && row->location == read.location) state_.objects.mark_corrupt(read.pg, read.key);
  read.on_done(make_error(ErrorCode::Corrupt,
                          "the record at offset {} of segment {} (pg {}) is unreadable or corrupt",
                          position.offset, position.segment, read.pg));
}

}  // namespace reckon
