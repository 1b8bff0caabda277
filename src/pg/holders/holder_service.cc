#include "pg/holders/holder_service.h"

#include "common/event_counter.h"
#include "pg/context/layout_check.h"
#include "pg/holders/replica_size.h"

namespace reckon {
namespace {

// Counts an object's key and index work toward the size of a copy page.
constexpr size_t kObjectOverheadBytes = kKiB;
// Scans start small, because a page may have room for only a few objects.
constexpr size_t kFirstScanSize = 16;
constexpr size_t kMaxScanSize = 128;

struct PageRead {
  IndexedObject indexed;
  Future<Result<StoredObject>> object;
};

// Starts reading about `max_bytes` of the newest objects in `range`, and narrows `range` to them.
// It becomes empty if the store stops claiming it.
Task<std::vector<PageRead>> start_page_reads(Store& store, PgId pg, SequenceRange& range,
                                             size_t max_bytes) {
  std::vector<PageRead> reads;
  size_t page_bytes = 0;
  SequenceRange remainder = range;
  for (size_t scan_size = kFirstScanSize; !remainder.is_empty() && page_bytes <= max_bytes;
       scan_size = std::min(2 * scan_size, kMaxScanSize)) {
    SequenceScan scan = co_await store.scan_sequences(pg, remainder, scan_size);
    if (!store.get_replica(pg).claims.contains(range)) {
      range.after = range.through;
      co_return {};
    }
    remainder = scan.remainder;
    // A scan that found only replaced versions has taken time too.
    if (scan.objects.empty()) page_bytes += kMaxScanSize * kObjectOverheadBytes;
    for (IndexedObject& indexed : scan.objects) {
      if (page_bytes > max_bytes) {
        remainder.through = indexed.info.sequence;
        break;
      }
      page_bytes += kObjectOverheadBytes + get_max_data_size(indexed.info);
      const PageRead& read = reads.emplace_back(std::move(indexed));
      store.read_object(pg, read.indexed.key, {}, read.object.get_callback());
    }
  }
  range.after = remainder.through;
  co_return reads;
}

}  // namespace

FetchRequestRowsReply list_request_rows(const Store& store, PgId pg, SequenceRange range,
                                        size_t max_count) {
  std::vector<RequestRow> rows = store.list_requests(pg, range, max_count);
  const bool has_more = rows.size() == max_count;
  const ReplicaState& state = store.get_replica(pg);
  RangeSet missing = state.missing_requests.list_sequences_since(store.get_request_floor());
  missing.add(SequenceRange{state.committed, range.through});
  return {std::move(rows), has_more, store.get_request_floor(),
          missing.get_intersection({{range}})};
}

Task<Result<FetchRequestRowsReply>> serve_holder_request(PgContext& context,
                                                         FetchRequestRowsRequest request) {
  const PgView& view = request.view;
  FetchRequestRowsReply reply =
      list_request_rows(context.store, view.pg, {request.after, view.committed},
                        request.request_id ? 0 : context.options.request_page_row_count);
  if (!reply.missing_sequences.is_empty() && !request.allows_missing_rows) {
    co_return make_error(ErrorCode::Unavailable,
                         "node {} lacks the request table of pg {} up to sequence number {}",
                         context.self.node_id, view.pg, view.committed);
  }
  if (request.request_id) {
    reply.has_more = false;
    const std::optional<RequestRow> row = context.store.find_request(view.pg, *request.request_id);
    if (row) reply.rows.push_back(*row);
  }
  co_return reply;
}

Task<Result<LookupReply>> serve_holder_request(PgContext& context, LookupRequest request) {
  co_await context.prefetch_object(request.view.pg, request.key);
  // At the other side of a split, this store may have the only intact copy under another pg id.
  RECKON_CO_RETURN_IF_ERROR(check_layout(*context.map, context.store, request.view.pg));
  const ReplicaState& state = context.store.get_replica(request.view.pg);
  LookupReply reply{state.claims, state.purge_floor,
                    context.store.find_object(request.view.pg, request.key).sequence};
  const Future<Result<StoredObject>> read;
  context.store.read_object(request.view.pg, request.key, request.range, read.get_callback());
  Result<StoredObject> object = co_await read;
  if (has_error_code(object, ErrorCode::Corrupt)) co_return reply;
  RECKON_CO_RETURN_IF_ERROR(object);
  reply.object = std::move(*object);
  reply.object->key = std::move(request.key);
  co_return reply;
}

Task<Result<CopyReply>> serve_holder_request(PgContext& context, CopyRequest request) {
  const PgId pg = request.view.pg;
  SequenceRange range = request.range;
  const RangeSet missing = context.store.get_replica(pg).claims.get_missing(range);
  if (!missing.is_empty()) range.after = missing.ranges.back().through;
  const Sequence claimed_prefix_end = context.store.get_replica(pg).claims.get_prefix_end();
  const std::vector<PageRead> reads =
      co_await start_page_reads(context.store, pg, range, request.max_bytes);
  RangeSet verified_sequences = co_await context.store.list_verified_sequences(pg, range);

  // The state after the last scan accounts for every version that any of the scans omitted.
  const ReplicaState& state = context.store.get_replica(pg);
  if (range.is_empty() || !state.claims.contains(range)) {
    co_return make_error(ErrorCode::Unavailable,
                         "node {} cannot supply sequence number {} of pg {}", context.self.node_id,
                         range.through, pg);
  }
  CopyReply reply{.activation = state.activation,
                  .committed = state.committed,
                  .purge_floor = state.purge_floor,
                  .verified_sequences = std::move(verified_sequences),
                  .claimed_prefix_end = claimed_prefix_end,
                  .replica_bytes = estimate_replica_bytes(context.store, pg)};
  size_t reply_bytes = 0;
  for (const PageRead& read : reads) {
    Result<StoredObject> object = co_await read.object;
    // The page can end early because the index does not know the size of metadata.
    if (reply_bytes > request.max_bytes) {
      RECKON_COUNT_EVENT("pg_copy_page_truncated");
      range.after = read.indexed.info.sequence;
      break;
    }
    if (!object) {
      reply.corrupt_objects.push_back({read.indexed.key, read.indexed.info});
      continue;
    }
    // The receiver cannot detect this if the scanned tombstone was purged before the verification.
    if (object->info.exists() && object->info.sequence < read.indexed.info.sequence) {
      co_return make_error(
          ErrorCode::NotFound, "node {} reads sequence number {} for the row of {} in pg {}",
          context.self.node_id, object->info.sequence, read.indexed.info.sequence, pg);
    }
    reply_bytes += get_encoded_size(*object);
    reply.objects.push_back(std::move(*object));
  }
  reply.after = range.after;
  co_return reply;
}

Task<Result<ListVersionsRequest::Reply>> serve_holder_request(PgContext& context,
                                                              ListVersionsRequest request) {
  const PgId pg = request.view.pg;
  RangeSet claims = context.store.get_replica(pg).claims.get_intersection({{request.range}});
  RangeSet sequences = co_await context.store.list_verified_sequences(pg, request.range);
  // Empty claims would let the requester store its page without a comparison.
  RECKON_CO_RETURN_IF_ERROR(check_layout(*context.map, context.store, pg));
  co_return ListVersionsRequest::Reply{std::move(claims), std::move(sequences)};
}

}  // namespace reckon
