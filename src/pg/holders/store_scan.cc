#include "pg/holders/store_scan.h"

#include "map/pg_layout.h"

namespace reckon {
namespace {

void append_to_batch(KeyScan scan, KeyBatch& batch) {
  for (IndexedObject& object : scan.objects) {
    batch.entries.push_back({std::move(object.key), std::move(object.info)});
  }
  batch.next_key = std::move(scan.next_key);
}

}  // namespace

bool has_whole_history(const Store& store, std::span<const PgView> views) {
  return std::ranges::all_of(views, [&](const PgView& view) {
    return store.get_replica(view.pg).claims.get_prefix_end() >= view.committed;
  });
}

Task<std::optional<ListResult>> scan_existing_keys(PgContext& context, const ListRequest& request,
                                                   std::span<const PgView> views,
                                                   const CompletePgs& others) {
  const auto is_complete = [&] {
    return has_whole_history(context.store, views) &&
           (others.pg_indexes.empty() || others.drop_count == context.store.get_drop_count());
  };
  if (!is_complete()) co_return std::nullopt;
  std::vector<uint32_t> pg_indexes(views.size() + others.pg_indexes.size());
  std::ranges::merge(get_pg_indexes(views), others.pg_indexes, pg_indexes.begin());
  if (pg_indexes.empty()) co_return ListResult();
  const MonotonicTime deadline = context.scheduler.get_time() + context.options.max_list_duration;
  KeyScanRequest step{.pool = request.pool,
                      .range = request.range,
                      .pg_indexes = pg_indexes,
                      .end_key = request.end_key};
  const size_t max_entry_count = std::min(request.max_entry_count, kMaxBatchEntryCount);
  KeyBatch batch;
  while (true) {
    step.max_object_count = max_entry_count - batch.entries.size();
    append_to_batch(co_await context.store.scan_keys(step), batch);
    // A pg may have been dropped since the preceding step.
    if (!is_complete()) co_return std::nullopt;
    if (!batch.next_key || batch.entries.size() == max_entry_count ||
        context.scheduler.get_time() >= deadline) {
      co_return ListResult{std::move(pg_indexes), std::move(batch)};
    }
    step.range.start_key = *batch.next_key;
    co_await sleep_for(context.scheduler, 0s);
  }
}

Task<StoreScan> scan_all_keys(PgContext& context, ScanStoreRequest request) {
  const std::vector<uint32_t> pg_indexes = get_pg_indexes(request.views);
  const KeyScanRequest step{.pool = request.pool,
                            .range = {request.range.prefix, request.range.start_key},
                            .includes_tombstones = true,
                            .pg_indexes = pg_indexes};
  StoreScan scan;
  append_to_batch(co_await context.store.scan_keys(step), scan.batch);
  for (const uint32_t pg_index : pg_indexes) {
    const ReplicaState& state = context.store.get_replica({request.pool, pg_index});
    scan.claims.push_back({state.claims, state.purge_floor});
  }
  co_return scan;
}

KeyScanRequest make_marker_scan_request(const PoolInfo& pool, uint32_t pg_index) {
  const HashRange hashes = get_hash_range(pool, {pool.id, pg_index});
  KeyScanRequest request{.pool = pool.id,
                         .range = {std::string(1, static_cast<char>(KeySpace::Upload)),
                                   make_internal_prefix(KeySpace::Upload, hashes.first)}};
  if (hashes.last < UINT64_MAX) {
    request.end_key = make_internal_prefix(KeySpace::Upload, hashes.last + 1);
  }
  return request;
}

std::vector<uint32_t> get_pg_indexes(std::span<const PgView> views) {
  std::vector<uint32_t> pg_indexes;
  for (const PgView& view : views) pg_indexes.push_back(view.pg.index);
  return pg_indexes;
}

PgFinder::PgFinder(const PoolInfo& pool, std::span<const PgView> views) {
  for (const PgView& view : views) {
    const HashRange range = get_hash_range(pool, view.pg);
    pgs_[range.last] = {range, view.pg};
  }
}

std::optional<PgId> PgFinder::find_pg(std::string_view key) const {
  const uint64_t key_hash = get_key_hash(key);
  const auto entry = pgs_.lower_bound(key_hash);
  if (entry == pgs_.end() || !entry->second.first.contains(key_hash)) return std::nullopt;
  return entry->second.second;
}

}  // namespace reckon
