#include "pg/scrub/superseded_markers.h"

#include <array>

#include "common/stored_value.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/store_scan.h"
#include "protocol/large_object.h"

namespace reckon {

Task<Sequence> find_superseding_sequence(PgContext& context, PgId pg, const StoredObject& marker) {
  if (marker.info.tag != kMultipartTag) co_return 0;
  const Result<UploadMarker> decoded = decode_stored<UploadMarker>(marker.data);
  if (!decoded || get_stored_version(marker.data.view()) != 1) co_return 0;
  const std::string key = make_object_key(decoded->object_name);
  if (!is_valid_key(key)) co_return 0;
  co_await context.prefetch_object(pg, key);
  const ObjectInfo object = context.store.find_object(pg, key);
  co_return object.get_version() > marker.info.get_version() ? object.sequence : 0;
}

Task<Sequence> find_purge_limit(PgContext& context, PgView view) {
  const PoolInfo* const pool = context.map->find_pool(view.pg.pool);
  if (pool == nullptr) co_return 0;
  const std::array pg_indexes{view.pg.index};
  KeyScanRequest request = make_marker_scan_request(*pool, view.pg.index);
  request.pg_indexes = pg_indexes;
  Sequence limit = view.committed;
  while (true) {
    KeyScan scan = co_await context.store.scan_keys(request);
    for (const IndexedObject& row : scan.objects) {
      if (row.info.tag != kMultipartTag) continue;
      const Result<StoredObject> marker =
          co_await read_through_holders(context, view, row.key, {.length = 0});
      // No completion can read an irreparable marker.
      if (has_error_code(marker, ErrorCode::Corrupt)) continue;
      if (!marker) co_return 0;
      const Sequence sequence = co_await find_superseding_sequence(context, view.pg, *marker);
      if (sequence > 0) limit = std::min(limit, sequence - 1);
    }
    if (!scan.next_key) co_return limit;
    request.range.start_key = std::move(*scan.next_key);
    co_await sleep_for(context.scheduler, 0s);
  }
}

}  // namespace reckon
