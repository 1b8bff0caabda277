#include "pg/read/upload_directory.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "pg/context/layout_check.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/store_scan.h"
#include "protocol/large_object.h"

namespace reckon {
namespace {

constexpr size_t kMaxStepReadCount = 128;

}  // namespace

void UploadDirectory::record_change(std::string_view marker_key, bool exists) {
  MarkerId id(marker_key);
  if (const auto known = object_keys_.extract(id)) sorted_markers_.erase({known.mapped(), id});
  if (exists) {
    unread_markers_.insert(std::move(id));
  } else {
    unread_markers_.erase(id);
  }
}

Task<Result<ListResult>> UploadDirectory::list_keys(const ListRequest& request,
                                                    std::vector<PgView> views) {
  const MapPointer map = context_.map;
  const PoolInfo* const pool = map->find_pool(pool_);
  if (pool == nullptr) {
    co_return make_error(ErrorCode::PoolNotFound, "pool id {} was deleted", pool_);
  }
  last_use_time_ = context_.scheduler.get_time();
  const MonotonicTime deadline = last_use_time_ + context_.options.max_list_duration;
  std::erase_if(views,
                [&](const PgView& view) { return !has_whole_history(context_.store, {&view, 1}); });
  ListResult result{get_pg_indexes(views)};
  while (true) {
    if (scan_start_key_) co_await scan_markers();
    const bool is_scan_complete = !scan_start_key_;
    const Result<bool> has_read_all = co_await read_markers(*pool, views);
    RECKON_CO_RETURN_IF_ERROR(has_read_all);
    if (is_scan_complete && *has_read_all) break;
    if (context_.scheduler.get_time() >= deadline) {
      result.batch.next_key = request.range.start_key;
      co_return result;
    }
    co_await sleep_for(context_.scheduler, 0s);
  }
  result.batch = co_await select_keys(request, PgFinder(*pool, views));
  // A pg may have been dropped or split meanwhile.
  if (!has_whole_history(context_.store, views)) result = {};
  co_return result;
}

Task<void> UploadDirectory::scan_markers() {
  const KeyScanRequest request{
      pool_, {std::string(1, static_cast<char>(KeySpace::Upload)), *scan_start_key_}};
  KeyScan scan = co_await context_.store.scan_keys(request);
  // A concurrent listing has taken this step.
  if (scan_start_key_ != request.range.start_key) co_return;
  for (const IndexedObject& row : scan.objects) record_change(row.key, /*exists=*/true);
  scan_start_key_ = std::move(scan.next_key);
}

Task<Result<bool>> UploadDirectory::read_markers(const PoolInfo& pool,
                                                 std::span<const PgView> views) {
  TaskScope tasks;
  std::vector<std::tuple<PgId, MarkerId, Future<Result<StoredObject>>>> reads;
  for (const PgView& view : views) {
    const KeyScanRequest markers = make_marker_scan_request(pool, view.pg.index);
    for (auto id = unread_markers_.lower_bound(markers.range.start_key);
         id != unread_markers_.end() && (!markers.end_key || *id < *markers.end_key) &&
         reads.size() < kMaxStepReadCount;
         ++id) {
      RECKON_COUNT_EVENT("pg_upload_name_read");
      reads.emplace_back(
          view.pg, *id,
          start_task(tasks, read_through_holders(context_, view, *id, {.length = 0})));
    }
  }
  for (const auto& [pg, id, read] : reads) {
    const Result<StoredObject> stored = co_await read;
    RECKON_CO_RETURN_IF_ERROR(stored);
    // A pg that has split lacks the marker, which the listings of its child still need.
    RECKON_CO_RETURN_IF_ERROR(check_layout(*context_.map, context_.store, pg));
    const Result<UploadMarker> marker = decode_stored<UploadMarker>(stored->data);
    if (unread_markers_.erase(id) == 0 || !marker || stored->info.tag != kMultipartTag) continue;
    const std::string object_key = make_object_key(marker->object_name);
    if (!is_valid_key(object_key)) continue;
    object_keys_.emplace(id, object_key);
    sorted_markers_.emplace(object_key, id);
  }
  co_return reads.size() < kMaxStepReadCount;
}

Task<KeyBatch> UploadDirectory::select_keys(const ListRequest& request, PgFinder pgs) {
  KeyBatch batch;
  auto position = sorted_markers_.lower_bound({request.range.start_key, {}});
  for (size_t count = 0; position != sorted_markers_.end(); ++count) {
    // A copy, because `sorted_markers_` may change during the prefetch.
    const auto entry = *position;
    const auto& [object_key, id] = entry;
    if (!object_key.starts_with(request.range.prefix)) break;
    if (batch.entries.size() == request.max_entry_count ||
        (count >= kMaxBatchEntryCount && object_key > request.range.start_key)) {
      batch.next_key = object_key;
      break;
    }
    const std::optional<PgId> pg = pgs.find_pg(id);
    if (pg) co_await context_.prefetch_object(*pg, id);
    if (pg && context_.store.find_object(*pg, id).exists()) {
      batch.entries.push_back({object_key});
      position = sorted_markers_.lower_bound({request.range.get_next_start_key(object_key), {}});
    } else {
      position = sorted_markers_.upper_bound(entry);
    }
  }
  co_return batch;
}

}  // namespace reckon
