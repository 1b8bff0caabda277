#include "store/read/shard_reader.h"

#include "common/result.h"

namespace reckon {
namespace {

// Returns nothing unless an intact record of that shard is at `position`.
Task<std::optional<Shard>> read_shard_record(StoreState& state, SegmentLog& log, PgId set,
                                             ShardId id, LogPosition position, size_t size,
                                             ReadSource source) {
  const Result<Bytes> contents = co_await log.read_range(position, size, source);
  auto located = contents ? state.codec.decode_record(*contents, position) : std::nullopt;
  auto* const record = located ? std::get_if<log_record::InsertShard>(&located->record) : nullptr;
  if (record == nullptr || !record->pg.overlaps(set) || record->get_id() != id) {
    co_return std::nullopt;
  }
  StoredObject& object = record->object;
  co_return Shard{{static_cast<SlotIndex>(set.get_shard_slot()), std::move(record->locator),
                   std::move(object.key), std::move(object.info), std::move(object.metadata)},
                  std::move(object.data)};
}

Future<> prefetch_shard_row(ShardIndex& shards, PgId set, Sequence version) {
  Future<> prefetch;
  shards.prefetch_row(set, version, prefetch.get_callback());
  return prefetch;
}

}  // namespace

Task<Result<Shard>> read_stored_shard(StoreState& state, SegmentLog& log, PgId set, ShardId id,
                                      ReadSource source) {
  if (const std::optional<RecordExtent> extent = state.shards.find_extent(set, id.version)) {
    auto shard =
        co_await read_shard_record(state, log, set, id, extent->position, extent->size, source);
    // A source also has the shards of the set's siblings.
    if (shard && state.shards.get_state().splits.has_key(set, shard->header.key)) {
      co_return std::move(*shard);
    }
  }
  co_await prefetch_shard_row(state.shards, set, id.version);
  RECKON_CO_RETURN_IF_ERROR(state.shards.check_no_relative(set));
  const std::optional<ShardRow> row = state.shards.find_row(set, id.version);
  if (!row || row->content_hash != id.content_hash) {
    co_return make_error(ErrorCode::NotFound,
                         "shard set {} has no version {} with content_hash={:016x}", set,
                         id.version, id.content_hash);
  }
  if (row->has_record()) {
    const LogPosition position = row->location.position;
    auto shard = co_await read_shard_record(state, log, set, id, position, row->location.get_size(),
                                            ReadSource::Disk);
    if (shard) co_return std::move(*shard);
    state.shards.mark_corrupt(set, id.version, position);
  }
  co_return make_error(ErrorCode::Corrupt, "version {} of shard set {} is unreadable or corrupt",
                       id.version, set);
}

}  // namespace reckon
