#include "pg/shards/coded_reader.h"

#include "common/event_counter.h"
#include "runtime/background.h"

namespace reckon {
namespace {

// Each further attempt follows a new version of the key or of the slot table.
constexpr int kMaxDecodingAttemptCount = 4;
// From this size, joining or reconstructing the shards costs more than a thread handoff.
constexpr uint64_t kMinBackgroundDecodingSize = 512 * kKiB;
// During a repair, this much of a fetch is attributed to it. More may be an overload, for which
// clients must shrink their windows. See journal/coded-repair.md.
constexpr Duration kMaxRepairDelay = 150ms;

StoredObject restore_record(StoredObject record, Bytes data) {
  record.info.sequence = get_write_sequence(record.info.get_version());
  record.info.original_version = {};
  record.info.content_hash = 0;
  record.data = std::move(data);
  return record;
}

}  // namespace

Task<Result<StoredObject>> CodedReader::read_content(PgId pg, StoredObject record,
                                                     ByteRange range) {
  for (int attempt = 0; attempt < kMaxDecodingAttemptCount; ++attempt) {
    if (!record.info.is_coded()) co_return record;
    const Result<Locator> locator = parse_locator(record);
    RECKON_CO_RETURN_IF_ERROR(locator);
    const uint64_t size_bytes = get_selected_size(*locator, range);
    if (size_bytes == 0 || record.info.is_disputed) co_return restore_record(std::move(record), {});

    const ShardId id = ShardId::from_locator(record.info);
    if (std::optional<Bytes> data = cache_.find_range({pg, id}, range.offset, size_bytes)) {
      ++statistics_.cache_hit_count;
      co_return restore_record(std::move(record), std::move(*data));
    }
    const Result<SlotTablePointer> table = co_await load_table(pg);
    RECKON_CO_RETURN_IF_ERROR(table);
    const Epoch epoch = context_.map->get_epoch();
    CodedRecord coded{pg, *table, id, *locator};
    Result<Bytes> data = co_await read_range(std::move(coded), range);
    ++(data ? statistics_.decoded_count : statistics_.failed_count);
    if (data) co_return restore_record(std::move(record), std::move(*data));
    if (!has_error_code(data, ErrorCode::NotFound)) {
      follower_.mark_stale(pg);
      co_return forward_error(data);
    }

    // The shards may have been collected or moved.
    RECKON_COUNT_EVENT("pg_coded_read_repeated");
    const Future<Result<StoredObject>> read;
    read_record_(pg, record.key, range, make_deferred_callback(context_.scheduler, read));
    Result<StoredObject> current = co_await read;
    RECKON_CO_RETURN_IF_ERROR(current);
    record = std::move(*current);
    if (!record.info.is_coded() || ShardId::from_locator(record.info) != id) continue;
    const bool is_table_current = co_await follower_.seek_later_table(pg, (*table)->version);
    if (context_.slot_tables.find_table(pg) != *table) continue;
    // An older map would have hidden a new holder.
    if (!is_table_current || !context_.services.has_monitor_lease() ||
        context_.map->get_epoch() != epoch) {
      co_return make_error(ErrorCode::Unavailable,
                           "{}; the monitors have not confirmed the holders", data.error().message);
    }
    RECKON_COUNT_EVENT("pg_coded_record_unreadable");
    co_return make_error(ErrorCode::Corrupt, "the object is corrupt: {}", data.error().message);
  }
  co_return make_error(
      ErrorCode::Unavailable,
      "the key or the slot table of pg {} changed during {} reads of shards; retry", pg,
      kMaxDecodingAttemptCount);
}

Task<Result<SlotTablePointer>> CodedReader::load_table(PgId pg) {
  if (!context_.slot_tables.find_table(pg)) co_await follower_.seek_later_table(pg, 0);
  if (SlotTablePointer table = context_.slot_tables.find_table(pg)) co_return table;
  co_return make_error(ErrorCode::Unavailable,
                       "neither the monitors nor a member have sent the slot table of pg {}", pg);
}

// A second miss loads the whole record, which also serves a client that reads it in ranges.
Task<Result<Bytes>> CodedReader::read_range(CodedRecord record, ByteRange range) {
  const DecodedCache::Key key{record.pg, record.id};
  const bool is_shared = cache_waiters_.contains(key);
  if (is_shared || cache_.record_miss(key, record.locator.size_bytes)) {
    const Result<Bytes> content = co_await load_whole_record(record);
    if (content) co_return content->slice(range.offset, range.length);
    // The fetch of another read may have used an earlier table or map, so it proves no absence.
    if (!is_shared || !has_error_code(content, ErrorCode::NotFound)) co_return content;
  }
  co_return co_await decode_range(std::move(record), range);
}

Task<Result<Bytes>> CodedReader::load_whole_record(CodedRecord record) {
  std::vector<Future<Result<Bytes>>>& waiters = cache_waiters_[{record.pg, record.id}];
  const Future<Result<Bytes>> content = waiters.emplace_back();
  if (waiters.size() == 1) tasks_.spawn(fill_cache(std::move(record)));
  co_return co_await content;
}

Task<void> CodedReader::fill_cache(CodedRecord record) {
  const DecodedCache::Key key{record.pg, record.id};
  const Result<Bytes> content = co_await decode_range(std::move(record), ByteRange());
  if (content) cache_.insert_content(key, *content);
  const auto waiters = cache_waiters_.extract(key);
  for (const Future<Result<Bytes>>& waiter : waiters.mapped()) waiter.get_callback()(content);
}

Task<Result<Bytes>> CodedReader::decode_range(CodedRecord record, ByteRange range) {
  const SlotSet slots = get_overlapping_slots(record.locator, range);
  const uint64_t size_bytes = slots.count() * get_shard_size(record.locator);
  const AdmissionPermit permit(decodings_, size_bytes);
  if (!permit.is_granted()) {
    RECKON_COUNT_EVENT("pg_coded_read_shed");
    co_return make_error(ErrorCode::Overloaded,
                         "storage node {} is fetching {} bytes of shards; retry later",
                         context_.self.node_id, decodings_.get_total_bytes());
  }
  const MonotonicTime start_time = context_.scheduler.get_time();
  HolderWait wait{record.pg, start_time + client_.get_hedge_delay()};
  Result<ShardDecoder> decoder =
      co_await client_.fetch_shards(std::move(record), slots, /*is_background=*/false);
  RECKON_CO_RETURN_IF_ERROR(decoder);
  wait.end_time = context_.scheduler.get_time();
  if (context_.recovery_throttle.is_repairing()) {
    wait.start_time = std::clamp(wait.end_time - kMaxRepairDelay, start_time, wait.start_time);
  }
  auto decode = [shards = std::move(*decoder), range] { return shards.read_range(range); };
  Result<Bytes> data;
  if (size_bytes < kMinBackgroundDecodingSize) {
    data = decode();
  } else {
    const Future<Result<Bytes>> decoding =
        compute_in_background(context_.scheduler, std::move(decode));
    data = co_await decoding;
  }
  if (wait.end_time > wait.start_time) holder_wait_ = wait;
  co_return data;
}

}  // namespace reckon
