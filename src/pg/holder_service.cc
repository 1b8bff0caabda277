#include "pg/holder_service.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// Counts an object's key and index work toward the size of a copy page.
constexpr size_t kObjectOverheadBytes = kKiB;
constexpr size_t kListBatchSize = 64;

struct PageRead {
  Sequence sequence = 0;
  Future<Result<StoredObject>> object;
};

// Starts reading about `max_bytes` of the newest objects in `range`, and narrows `range` to them.
std::vector<PageRead> start_page_reads(Store& store, PgId pg, SequenceRange& range,
                                       size_t max_bytes) {
  std::vector<PageRead> reads;
  size_t page_bytes = 0;
  for (SequenceRange remainder = range; !remainder.is_empty();) {
    const std::vector<IndexedObject> batch = store.list_by_sequence(pg, remainder, kListBatchSize);
    for (const IndexedObject& indexed : batch) {
      if (page_bytes > 0 && page_bytes >= max_bytes) {
        range.after = indexed.info.sequence;
        return reads;
      }
      page_bytes += kObjectOverheadBytes + std::min(indexed.info.size_bytes, kMaxInlineSize);
      reads.push_back({indexed.info.sequence});
      store.read_object(pg, indexed.key, {}, reads.back().object.get_callback());
    }
    if (batch.size() < kListBatchSize) break;
    remainder.through = batch.back().info.sequence - 1;
  }
  return reads;
}

}  // namespace

Task<Result<FetchRequestRowsReply>> serve_holder_request(PgContext& context,
                                                         FetchRequestRowsRequest request) {
  const PgView& view = request.view;
  if (context.store.get_replica(view.pg).committed < view.committed) {
    co_return make_error(ErrorCode::Unavailable,
                         "node {} lacks the request table of pg {} up to sequence number {}",
                         context.self.node_id, view.pg, view.committed);
  }
  const size_t max_count = context.options.request_page_row_count;
  std::vector<RequestRow> rows =
      context.store.list_requests(view.pg, {request.after, view.committed}, max_count);
  const bool has_more = rows.size() == max_count;
  co_return FetchRequestRowsReply{std::move(rows), has_more, context.store.get_request_floor()};
}

Task<Result<LookupReply>> serve_holder_request(PgContext& context, LookupRequest request) {
  const ReplicaState& state = context.store.get_replica(request.view.pg);
  LookupReply reply{state.claims, state.purge_floor};
  const Future<Result<StoredObject>> read;
  context.store.read_object(request.view.pg, request.key, request.range, read.get_callback());
  Result<StoredObject> object = co_await read;
  RECKON_CO_RETURN_IF_ERROR(object);
  reply.object = std::move(*object);
  reply.object.key = std::move(request.key);
  co_return reply;
}

Task<Result<CopyReply>> serve_holder_request(PgContext& context, CopyRequest request) {
  const PgId pg = request.view.pg;
  const ReplicaState& state = context.store.get_replica(pg);
  CopyReply reply{.activation = state.activation,
                  .committed = state.committed,
                  .purge_floor = state.purge_floor};
  SequenceRange range = request.range;
  if (const RangeSet missing = state.claims.get_missing(range); !missing.is_empty()) {
    range.after = missing.ranges.back().through;
  }

  size_t reply_bytes = 0;
  for (const PageRead& read : start_page_reads(context.store, pg, range, request.max_bytes)) {
    Result<StoredObject> object = co_await read.object;
    // The page ends above a corrupt object, which another holder must supply. It can also end early
    // because the index does not know the size of metadata.
    if (!object || reply_bytes > request.max_bytes) {
      RECKON_COUNT_EVENT("pg_copy_page_truncated");
      range.after = read.sequence;
      break;
    }
    reply_bytes += get_encoded_size(*object);
    reply.objects.push_back(std::move(*object));
  }
  if (range.is_empty()) {
    co_return make_error(ErrorCode::Unavailable,
                         "node {} cannot supply sequence number {} of pg {}", context.self.node_id,
                         range.through, pg);
  }
  reply.after = range.after;
  co_return reply;
}

}  // namespace reckon
