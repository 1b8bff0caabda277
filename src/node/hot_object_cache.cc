#include "node/hot_object_cache.h"

#include <algorithm>

#include "common/event_counter.h"
#include "map/placement.h"
#include "pg/context/transfer_options.h"
#include "protocol/map_age.h"

namespace reckon {
namespace {

// Each holds at most kMaxInlineSize.
constexpr size_t kMaxFillCount = 32;
// Leaves time for a second member before the clients turn to the members themselves.
constexpr Duration kFillTimeout = 500ms;
// Of the key, the info and the cache's own structures.
constexpr size_t kEntryOverheadSize = 2 * kKiB;

StoredObject select_range(const StoredObject& object, ByteRange range) {
  const uint64_t length = range.get_clamped_length(object.data.size());
  if (length == 0 || length > range.length_limit) return {{}, object.info, object.metadata};
  return {{}, object.info, object.metadata, object.data.slice(range.offset, length)};
}

}  // namespace

HotObjectCache::HotObjectCache(const HotObjectOptions& options, Scheduler& scheduler,
                               Messenger& messenger, const MapFollower& maps)
    : lifetime_(options.cache_lifetime),
      scheduler_(scheduler),
      messenger_(messenger),
      maps_(maps),
      entries_(scheduler, options.cache_bytes) {}

void HotObjectCache::read_object(PgId pg, const ReadRequest& request,
                                 Callback<Result<StoredObject>> on_done) {
  // Without heartbeat replies, the node would not learn of a revoked key or a deleted pool.
  if (!is_current_map_age(maps_.get_max_map_age())) {
    return on_done(make_error(ErrorCode::Unavailable,
                              "this cache node has no contact with the monitors; read a member"));
  }
  Key key{pg.pool, request.key, *request.cached_version};
  const Entry* const entry = entries_.find_value(key);
  if (entry != nullptr && scheduler_.get_time() < entry->expiry_time) {
    RECKON_COUNT_EVENT("node_hot_object_cache_hit");
    return on_done(select_range(entry->object, request.range));
  }
  const bool is_being_fetched = waiters_.contains(key);
  if (!is_being_fetched && waiters_.size() == kMaxFillCount) {
    return on_done(make_error(ErrorCode::Unavailable,
                              "this cache node is fetching {} records; read a member",
                              kMaxFillCount));
  }
  waiters_[key].push_back({request.range, std::move(on_done)});
  if (!is_being_fetched) tasks_.spawn(fill_entry(pg, std::move(key)));
}

Task<void> HotObjectCache::fill_entry(PgId pg, Key key) {
  entries_.erase_value(key);
  const MonotonicTime expiry_time = scheduler_.get_time() + lifetime_;
  const Result<StoredObject> object = co_await fetch_object(pg, key);
  if (object) {
    RECKON_COUNT_EVENT("node_hot_object_cache_filled");
    entries_.insert_value(key, kEntryOverheadSize + object->metadata.size() + object->data.size(),
                          {*object, expiry_time});
  }
  std::vector<Waiter> waiters = std::move(waiters_.extract(key).mapped());
  for (Waiter& waiter : waiters) {
    waiter.on_done(object ? select_range(*object, waiter.range) : object);
  }
}

Task<Result<StoredObject>> HotObjectCache::fetch_object(PgId pg, Key key) {
  const MapPointer map = maps_.get_map();
  const ReplicaSet members = compute_replica_set(*map, pg);
  const uint32_t first_index = scheduler_.generate_random();
  for (size_t offset = 0; offset < members.size(); ++offset) {
    const NodeId member = members[(first_index + offset) % members.size()];
    Result<ReadResult> result = co_await messenger_.call(
        {member, map->find_node(member)->address}, CacheFillRequest{key.pool, key.stored_key},
        make_transfer_options(kFillTimeout, Channel::Bulk));
    if (!result) continue;
    if (!key.version.matches_record(key.stored_key, result->info)) break;
    // A small frame shares its buffer with others.
    if (result->data.size() < kMinBulkSize) {
      result->data = Bytes::copy_from(result->data.view());
      result->metadata = Bytes::copy_from(result->metadata.view());
    }
    co_return StoredObject{
        {}, std::move(result->info), std::move(result->metadata), std::move(result->data)};
  }
  RECKON_COUNT_EVENT("node_hot_object_fill_failed");
  co_return make_error(ErrorCode::Unavailable,
                       "no member of pg {} gave this cache node the requested version", pg);
}

}  // namespace reckon
