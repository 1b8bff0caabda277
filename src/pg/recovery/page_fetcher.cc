#include "pg/recovery/page_fetcher.h"

#include "common/event_counter.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/copy_page.h"
#include "pg/holders/holder_client.h"
#include "protocol/confirmation_messages.h"

namespace reckon {
namespace {

RangeSet get_newest_sequence(SequenceRange range) { return {{{range.through - 1, range.through}}}; }

// Fails with NotFound if `holder` answers with a page that this store cannot use.
Task<Result<CopyReply>> fetch_from_holder(ActivationContext& context, NodeId holder,
                                          const CopyRequest& request) {
  Result<CopyReply> reply = co_await context.node.call_peer(
      holder, request, make_transfer_options(context.node.options.transfer_timeout, Channel::Bulk));
  RECKON_CO_RETURN_IF_ERROR(reply);
  if (!is_complete_page(*reply, request.range)) {
    co_return make_error(ErrorCode::NotFound, "node {} sent an incomplete page", holder);
  }
  if (reply->activation > context.activation.id) {
    co_return make_error(ErrorCode::Sealed, "pg {} has a later activation", context.get_pg());
  }
  // A monitor cold start can leave a holder's purge floor above the record's.
  const ReplicaState& state = context.replica.get_state();
  if (reply->purge_floor > get_known_tombstones_end(state.claims, state.purge_floor)) {
    co_return make_error(ErrorCode::NotFound, "node {} has a higher purge floor", holder);
  }
  // The versions that replaced omitted ones may still be pending here.
  context.replica.apply_watermark(reply->activation, reply->committed);
  co_return reply;
}

// Returns the other holders that are up and are recorded with `newest`. Members come first, because
// a former member also lists the versions that were replaced since it left.
std::vector<NodeId> rank_second_holders(PgContext& node, const PgView& view, NodeId first_holder,
                                        const RangeSet& newest) {
  std::vector<NodeId> members;
  std::vector<NodeId> former_members;
  for (const NodeId id : rank_holders(node, view, newest)) {
    const StoreId store_id = node.map->find_node(id)->store_id;
    if (id == first_holder || !view.record.find_holder(store_id)->ranges.contains(newest)) continue;
    (view.record.writable.find_member(store_id) != nullptr ? members : former_members)
        .push_back(id);
  }
  members.insert(members.end(), former_members.begin(), former_members.end());
  return members;
}

// Compares `fetched.page`, which covers `request.range`, with `holder`. Fails with NotFound if that
// cannot supply the range.
Task<Result<void>> compare_page(ActivationContext& context, NodeId holder,
                                const CopyRequest& request, FetchedPage& fetched) {
  const auto listing = co_await context.node.call_peer(
      holder, ListVersionsRequest{request.view, request.range},
      make_transfer_options(context.node.options.transfer_timeout, Channel::Bulk));
  RECKON_CO_RETURN_IF_ERROR(listing);
  if (!listing->claims.contains(get_newest_sequence(request.range))) {
    co_return make_error(ErrorCode::NotFound, "node {} does not claim the page", holder);
  }
  if (list_sequences(fetched.page).get_intersection(listing->claims) ==
      listing->sequences.get_intersection(listing->claims)) {
    co_return {};
  }
  // Usually one of the two holders has merely replaced a version or purged a tombstone.
  RECKON_COUNT_EVENT("pg_page_copied_twice");
  Result<CopyReply> second_page = co_await fetch_from_holder(context, holder, request);
  RECKON_CO_RETURN_IF_ERROR(second_page);
  fetched.one_sided_sequences = merge_pages(fetched.page, std::move(*second_page));
  co_return {};
}

// If no second holder is up, `page` is used as it is: an unchecked copy is safer than none.
Task<Result<FetchedPage>> check_page(ActivationContext& context, NodeId first_holder,
                                     CopyRequest request, CopyReply page) {
  request.range.after = page.after;
  FetchedPage fetched{std::move(page)};
  Result<void> result;
  for (const NodeId holder : rank_second_holders(context.node, request.view, first_holder,
                                                 get_newest_sequence(request.range))) {
    const Result<void> comparison = co_await compare_page(context, holder, request, fetched);
    if (has_error_code(comparison, ErrorCode::NotFound)) continue;
    result = comparison;
    if (result || has_error_code(result, ErrorCode::Sealed)) break;
  }
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return fetched;
}

}  // namespace

Task<std::optional<NodeId>> find_fallback_holder(ActivationContext& context, SequenceRange gap,
                                                 std::set<NodeId> excluded_ids) {
  return find_running_down_holder(context.node, context.get_view(), get_newest_sequence(gap),
                                  std::move(excluded_ids));
}

Task<Result<FetchedPage>> fetch_page(ActivationContext& context, SequenceRange gap,
                                     uint32_t max_bytes, std::optional<NodeId> fallback_holder) {
  const CopyRequest request{context.get_view(), gap, max_bytes};
  std::vector<NodeId> holders = rank_holders(context.node, request.view, get_newest_sequence(gap));
  if (fallback_holder) holders.push_back(*fallback_holder);
  for (const NodeId holder : holders) {
    Result<CopyReply> page = co_await fetch_from_holder(context, holder, request);
    if (page) co_return co_await check_page(context, holder, request, std::move(*page));
    if (has_error_code(page, ErrorCode::Sealed)) co_return forward_error(page);
  }
  co_return make_error(ErrorCode::Unavailable,
                       "no reachable node holds sequence number {} of pg {}", gap.through,
                       context.get_pg());
}

}  // namespace reckon
