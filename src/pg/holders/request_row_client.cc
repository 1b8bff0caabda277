#include "pg/holders/request_row_client.h"

#include <algorithm>
#include <deque>

#include "common/event_counter.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/holder_client.h"

namespace reckon {
namespace {

// The pages of request rows that one pg has in flight.
constexpr size_t kMaxPageCallCount = 4;

// Members come first. They fetch rows even for ranges that they do not hold, and peering has just
// found a path between each and the primary (P9).
std::vector<NodeId> rank_row_sources(PgContext& context, const PgView& view,
                                     const RangeSet& needed) {
  std::vector<NodeId> sources;
  ptrdiff_t member_count = 0;
  for (const NodeId id : rank_read_sources(context, view, needed)) {
    const bool is_member =
        std::ranges::count(view.record.writable.members, id, &Member::node_id) > 0;
    sources.insert(is_member ? sources.begin() + member_count++ : sources.end(), id);
  }
  return sources;
}

FetchRequestRowsRequest make_missing_rows_request(PgView view, const RangeSet& needed) {
  view.committed = needed.ranges.back().through;
  return {
      .view = std::move(view), .after = needed.ranges.front().after, .allows_missing_rows = true};
}

// Returns the part of `needed` that `reply` accounts for, and removes the other rows from `reply`.
// Those above the watermark of its sender may belong to entries that were never committed.
RangeSet select_needed_rows(FetchRequestRowsReply& reply, RangeSet needed) {
  needed.remove(reply.missing_sequences);
  std::erase_if(reply.rows, [&](const RequestRow& row) {
    return !needed.contains(SequenceRange{row.sequence - 1, row.sequence});
  });
  return needed;
}

}  // namespace

Task<Result<void>> fetch_request_pages(PgContext& context, NodeId source,
                                       FetchRequestRowsRequest request,
                                       RequestPageHandler on_page) {
  const Sequence through = request.view.committed;
  // A sequence number has at most one row, so pages that start `page_row_count` apart leave no gap.
  size_t page_row_count = 0;
  std::deque<Future<Result<FetchRequestRowsReply>>> calls;
  for (Sequence end = request.after; end < through;) {
    for (request.after = std::max(request.after, end);
         request.after < through && calls.size() < (page_row_count > 0 ? kMaxPageCallCount : 1);
         request.after += page_row_count) {
      calls.push_back(context.call_peer(
          source, request,
          make_transfer_options(context.options.peering_timeout,
                                choose_channel(page_row_count * sizeof(RequestRow)))));
    }
    auto reply = co_await calls.front();
    calls.pop_front();
    if (!reply) {
      co_return make_error(ErrorCode::Unavailable,
                           "cannot fetch the request table from node {}: {}", source,
                           reply.error().message);
    }
    if (reply->has_more && reply->rows.size() < std::exchange(page_row_count, reply->rows.size())) {
      co_return make_error(ErrorCode::Unavailable, "node {} has reduced its page size", source);
    }
    end = std::max(end,
                   reply->has_more && !reply->rows.empty() ? reply->rows.back().sequence : through);
    RECKON_CO_RETURN_IF_ERROR(on_page(end, std::move(*reply)));
  }
  co_return {};
}

RangeSet list_missing_request_rows(const Store& store, PgId pg) {
  return store.get_replica(pg).missing_requests.list_sequences_since(store.get_request_floor());
}

Task<void> fetch_missing_request_rows(PgContext& context, PgView view) {
  Store& store = context.store;
  Sequence previous_end = 0;
  const auto add_rows = [&](Sequence end, FetchRequestRowsReply page) {
    RECKON_COUNT_EVENT("pg_missing_request_rows_fetched");
    // A page does not repeat the `missing_sequences` of the earlier ones.
    RangeSet page_range;
    page_range.add({std::exchange(previous_end, end), end});
    RangeSet sequences = select_needed_rows(
        page, list_missing_request_rows(store, view.pg).get_intersection(page_range));
    store.raise_request_floor(page.request_floor);
    store.add_missing_requests(view.pg, std::move(sequences), std::move(page.rows));
    return Result<void>();
  };
  for (const NodeId source :
       rank_row_sources(context, view, list_missing_request_rows(store, view.pg))) {
    const RangeSet needed = list_missing_request_rows(store, view.pg);
    if (needed.is_empty()) break;
    previous_end = needed.ranges.front().after;
    std::ignore = co_await fetch_request_pages(context, source,
                                               make_missing_rows_request(view, needed), add_rows);
  }
}

Task<Result<std::optional<RequestRow>>> find_missing_request_row(PgContext& context, PgView view,
                                                                 RequestId id) {
  RECKON_COUNT_EVENT("pg_missing_request_row_looked_up");
  RangeSet needed = list_missing_request_rows(context.store, view.pg);
  for (const NodeId source : rank_row_sources(context, view, needed)) {
    if (needed.is_empty()) break;
    FetchRequestRowsRequest request = make_missing_rows_request(view, needed);
    request.request_id = id;
    auto reply = co_await context.call_peer(
        source, request, make_transfer_options(context.options.peer_timeout, Channel::Data));
    // The store may have fetched rows meanwhile.
    needed = needed.get_intersection(list_missing_request_rows(context.store, view.pg));
    if (!reply) continue;
    needed.remove(select_needed_rows(*reply, needed));
    if (!reply->rows.empty()) co_return reply->rows.front();
    context.store.raise_request_floor(reply->request_floor);
  }
  if (needed.is_empty()) co_return std::nullopt;
  co_return make_error(ErrorCode::Unavailable,
                       "no reachable node has the requests of sequence numbers {} to {} of pg {}",
                       needed.ranges.back().after + 1, needed.ranges.back().through, view.pg);
}

}  // namespace reckon
