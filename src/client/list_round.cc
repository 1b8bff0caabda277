#include "client/list_round.h"

#include <algorithm>

#include "common/event_counter.h"

namespace reckon {
namespace {

// One request in this many may be hedged, which covers a rack of a cluster with as many racks.
constexpr size_t kListHedgeDivisor = 8;

}  // namespace

bool ListRound::Request::is_covered_by_hedges() const {
  return !hedges.empty() && std::ranges::all_of(hedges, [](const Call& hedge) {
    return hedge.result && *hedge.result && (*hedge.result)->pg_indexes == hedge.cursor.pg_indexes;
  });
}

void ListRound::start_request(NodeId node, ListCursor cursor) {
  ++pending_count_;
  requests_.push_back({{node, std::move(cursor)}});
  send_call(requests_.back().call, /*is_hedge=*/false);
}

void ListRound::send_call(Call& call, bool is_hedge) {
  delegate_.send_request(call.node, call.cursor,
                         guard_.bind([this, &call, is_hedge](Result<ListResult> result) {
                           call.result = std::move(result);
                           if (!is_hedge) --pending_count_;
                           if (has_few_pending()) wake_up();
                         }));
}

void ListRound::hedge_request(Request& request) {
  ListCursor cursor = request.call.cursor;
  // After a failure, the pgs already alternate between their members.
  if (cursor.failure_count++ > 0) return;
  Assignment assignment = delegate_.assign_pgs(cursor);
  if (assignment.contains(std::nullopt) || assignment.contains(request.call.node)) return;
  RECKON_COUNT_EVENT("client_list_hedged");
  for (auto& [node, pg_indexes] : assignment) {
    cursor.pg_indexes = std::move(pg_indexes);
    request.hedges.push_back({*node, cursor});
    send_call(request.hedges.back(), /*is_hedge=*/true);
  }
}

bool ListRound::has_few_pending() const {
  return pending_count_ <= std::max<size_t>(1, requests_.size() / kListHedgeDivisor);
}

Future<> ListRound::wait_for_wakeup() {
  Future<> wakeup;
  on_wakeup_ = wakeup.get_callback();
  return wakeup;
}

void ListRound::wake_up() {
  if (on_wakeup_) std::exchange(on_wakeup_, nullptr)();
}

Task<std::vector<ListRound::Call>> ListRound::wait_for_results(Duration min_hedge_delay) {
  while (!has_few_pending()) co_await wait_for_wakeup();
  std::vector<Request*> late_requests;
  for (Request& request : requests_) {
    if (!request.call.result) late_requests.push_back(&request);
  }
  // The last requests get twice the time that the others took.
  const Duration elapsed_time = scheduler_.get_time() - start_time_;
  Timer hedge_timer(scheduler_);
  hedge_timer.start(std::max(elapsed_time, min_hedge_delay - elapsed_time), [&] {
    for (Request* const request : late_requests) {
      if (!request->call.result) hedge_request(*request);
    }
  });
  while (!std::ranges::all_of(late_requests, &Request::is_finished)) co_await wait_for_wakeup();

  std::vector<Call> calls;
  calls.reserve(requests_.size());
  for (Request& request : requests_) {
    const bool has_succeeded = request.call.result && *request.call.result;
    if (has_succeeded || !request.is_covered_by_hedges()) {
      calls.push_back(std::move(request.call));
    } else {
      std::ranges::move(request.hedges, std::back_inserter(calls));
    }
  }
  co_return calls;
}

}  // namespace reckon
