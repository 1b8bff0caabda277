#include "paxos/log_transfer.h"

#include <algorithm>
#include <deque>

namespace reckon::paxos {
namespace {

// An election or a commit may wait for a fetch (P9). So each reply allows one more call in flight,
// until they ask for kMaxFetchWindowBytes. These bound that limit.
constexpr size_t kMinFetchCallLimit = 4;
constexpr size_t kMaxFetchCallLimit = 64;
constexpr size_t kMaxFetchWindowBytes = 2 * kMiB;

Result<void> check_promise(const Context& context, const Ballot& ballot) {
  if (context.get_promised_ballot() == ballot) return {};
  return make_error(ErrorCode::NotLeader, "monitor {} does not follow this ballot of monitor {}",
                    context.options.id, ballot.proposer);
}

// A delayed request can reach a monitor that has restarted from an old disk with the same promise.
// Its snapshot or entries would replace entries that the sender has acknowledged or committed.
Result<void> check_log_is_recent(const Context& context, const FetchRequest& request) {
  const PaxosPosition last_position = context.get_log().get_last_position();
  const bool is_proposer = request.ballot.proposer == context.options.id;
  if (last_position >= request.previous &&
      (!is_proposer || last_position.ballot == request.ballot)) {
    return {};
  }
  return make_error(ErrorCode::Unavailable,
                    "the log of monitor {} ends at index {} and is too old for monitor {}",
                    context.options.id, last_position.index, request.sender);
}

PaxosPosition get_commit_position(const Context& context) {
  return context.get_log().get_position(context.storage.get_state().commit_index);
}

// Returns the position of the end of `batch`.
Result<PaxosPosition> store_batch(Context& context, const PaxosPosition& previous, LogBatch batch,
                                  const CommitStamp& stamp) {
  const uint64_t end_index = previous.index + batch.entries.size();
  if (!context.storage.merge_entries(previous, std::move(batch.entries))) {
    return make_error(ErrorCode::Unavailable, "entry {} was truncated during the fetch",
                      previous.index);
  }
  context.applier.commit(std::min(end_index, batch.commit_index), stamp);
  return context.get_log().get_position(end_index);
}

}  // namespace

Task<Result<void>> fetch_log(Context& context, Destination source, Ballot ballot) {
  FetchRequest request{context.options.id, ballot, get_commit_position(context)};
  std::string snapshot;
  bool can_skip_batches = true;
  const auto send_request = [&](const FetchRequest& message) {
    return context.messenger.call(source, message,
                                  {.timeout = context.options.call_timeout,
                                   .channel = Channel::Control,
                                   .waits_for_transfer = true});
  };
  const size_t max_call_count = std::clamp(kMaxFetchWindowBytes / context.options.max_batch_bytes,
                                           kMinFetchCallLimit, kMaxFetchCallLimit);
  // The calls for the next batches, or the next parts of the snapshot at
  // `request.snapshot_position`.
  std::deque<Future<Result<FetchReply>>> calls;
  for (size_t call_count = kMinFetchCallLimit;;
       call_count = std::min(call_count + 1, max_call_count)) {
    const bool is_pipelined = !calls.empty();
    if (!is_pipelined) calls.push_back(send_request(request));
    Result<FetchReply> reply = co_await calls.front();
    calls.pop_front();
    RECKON_CO_RETURN_IF_ERROR(reply);
    RECKON_CO_RETURN_IF_ERROR(check_promise(context, ballot));

    auto* const batch = std::get_if<LogBatch>(&reply->content);
    if (is_pipelined && snapshot.empty() &&
        (batch == nullptr || batch->previous != request.previous)) {
      // The source has taken a snapshot, or is of release 0.3.
      can_skip_batches = batch == nullptr;
      calls.clear();
      continue;
    }
    if (batch != nullptr) {
      if (!std::exchange(snapshot, {}).empty()) calls.clear();
      const bool is_end_of_log = batch->is_end_of_log;
      const auto end =
          store_batch(context, request.previous, std::move(*batch), reply->commit_stamp);
      RECKON_CO_RETURN_IF_ERROR(end);
      context.storage.sync();
      if (is_end_of_log) co_return {};
      request = {context.options.id, ballot, *end};
      for (FetchRequest next_request = request; can_skip_batches && calls.size() < call_count;) {
        next_request.skipped_batch_count = calls.size();
        calls.push_back(send_request(next_request));
      }
      continue;
    }

    const auto& part = std::get<SnapshotPart>(reply->content);
    if (part.offset == 0) {
      snapshot.clear();
      calls.clear();
    }
    snapshot += part.data.view();
    if (snapshot.size() >= part.total_size) {
      RECKON_CO_RETURN_IF_ERROR(context.applier.install_snapshot(
          Bytes::from_string(std::exchange(snapshot, {})), reply->commit_stamp));
      request.previous = part.position;
    }
    request.snapshot_position = part.position;
    request.snapshot_offset = snapshot.size();
    if (snapshot.empty()) continue;
    FetchRequest next_request = request;
    next_request.snapshot_offset += calls.size() * part.data.size();
    while (calls.size() < call_count && next_request.snapshot_offset < part.total_size) {
      calls.push_back(send_request(next_request));
      next_request.snapshot_offset += part.data.size();
    }
  }
}

Result<FetchReply> make_fetch_reply(const Context& context, const FetchRequest& request) {
  RECKON_RETURN_IF_ERROR(check_promise(context, request.ballot));
  RECKON_RETURN_IF_ERROR(check_log_is_recent(context, request));
  const Log& log = context.get_log();
  const AcceptorState& state = context.storage.get_state();
  const size_t max_bytes = context.options.max_batch_bytes;
  if (log.contains(request.previous)) {
    uint64_t index = request.previous.index;
    for (size_t count =
             std::min<size_t>(request.skipped_batch_count.value_or(0), kMaxFetchCallLimit);
         count > 0; --count) {
      index += log.read_after(index, max_bytes).size();
    }
    LogBatch batch{.entries = log.read_after(index, max_bytes), .commit_index = state.commit_index};
    batch.is_end_of_log = index + batch.entries.size() == log.get_last_index();
    if (request.skipped_batch_count) batch.previous = log.get_position(index);
    return FetchReply{state.commit_stamp, std::move(batch)};
  }
  const PaxosPosition position = context.storage.get_snapshot_position();
  const Bytes& snapshot = context.storage.get_encoded_snapshot();
  const uint64_t offset = position == request.snapshot_position ? request.snapshot_offset : 0;
  return FetchReply{state.commit_stamp, SnapshotPart{position, snapshot.size(), offset,
                                                     snapshot.slice(offset, max_bytes)}};
}

}  // namespace reckon::paxos
