#include "pg/store_scan.h"

namespace reckon {
namespace {

enum class ScanMode : uint8_t { ExistingKeys, AllKeys };

KeyBatch scan_keys(PgContext& context, PoolId pool, std::span<const uint32_t> pg_indexes,
                   const KeyRange& range, ScanMode mode, size_t max_entry_count) {
  const std::unique_ptr<KeyCursor> cursor = context.store.open_cursor(pool);
  cursor->seek_key(range.start_key);
  const MonotonicTime deadline = context.scheduler.get_time() + context.options.max_scan_duration;
  KeyBatch batch;
  for (size_t row_count = 0;; ++row_count) {
    const IndexedObject* const row = cursor->get_object();
    if (row == nullptr || !row->key.starts_with(range.prefix)) return batch;
    if (batch.entries.size() == max_entry_count ||
        row_count == context.options.max_scan_row_count ||
        (row_count > 0 && context.scheduler.get_time() > deadline)) {
      batch.next_key = row->key;
      return batch;
    }
    const bool is_selected = std::ranges::binary_search(pg_indexes, row->pg.index) &&
                             (mode == ScanMode::AllKeys || row->info.exists());
    if (is_selected) batch.entries.push_back({row->key, row->info});
    if (is_selected && mode == ScanMode::ExistingKeys && range.find_common_prefix(row->key)) {
      cursor->seek_key(range.get_next_start_key(row->key));
    } else {
      cursor->advance_key();
    }
  }
}

}  // namespace

KeyBatch scan_existing_keys(PgContext& context, PoolId pool, std::span<const uint32_t> pg_indexes,
                            const KeyRange& range, size_t max_entry_count) {
  return scan_keys(context, pool, pg_indexes, range, ScanMode::ExistingKeys, max_entry_count);
}

StoreScan scan_all_keys(PgContext& context, PoolId pool, std::span<const uint32_t> pg_indexes,
                        const KeyRange& range) {
  StoreScan scan{.batch = scan_keys(context, pool, pg_indexes, range, ScanMode::AllKeys, SIZE_MAX)};
  for (const uint32_t pg_index : pg_indexes) {
    const ReplicaState& state = context.store.get_replica({pool, pg_index});
    scan.claims.push_back({state.claims, state.purge_floor});
  }
  return scan;
}

std::vector<uint32_t> get_pg_indexes(std::span<const PgView> views) {
  std::vector<uint32_t> pg_indexes;
  for (const PgView& view : views) pg_indexes.push_back(view.pg.index);
  return pg_indexes;
}

}  // namespace reckon
