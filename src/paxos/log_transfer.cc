#include "paxos/log_transfer.h"

namespace reckon::paxos {
namespace {

// An election may wait for a snapshot (P9), so this many of its parts are requested at once.
constexpr size_t kMaxPartCallCount = 4;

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
  const auto send_request = [&](const FetchRequest& message) {
    return context.messenger.call(source, message,
                                  {.timeout = context.options.call_timeout,
                                   .channel = Channel::Control,
                                   .waits_for_transfer = true});
  };
  // The calls for the next parts of the snapshot at `request.snapshot_position`, by offset.
  std::map<uint64_t, Future<Result<FetchReply>>> part_calls;
  while (true) {
    const auto part_call = part_calls.extract(request.snapshot_offset);
    const auto call = part_call ? part_call.mapped() : send_request(request);
    Result<FetchReply> reply = co_await call;
    RECKON_CO_RETURN_IF_ERROR(reply);
    RECKON_CO_RETURN_IF_ERROR(check_promise(context, ballot));

    if (auto* batch = std::get_if<LogBatch>(&reply->content)) {
      part_calls.clear();
      const bool is_end_of_log = batch->is_end_of_log;
      const auto end =
          store_batch(context, request.previous, std::move(*batch), reply->commit_stamp);
      RECKON_CO_RETURN_IF_ERROR(end);
      context.storage.sync();
      if (is_end_of_log) co_return {};
      request.previous = *end;
      continue;
    }

    const auto& part = std::get<SnapshotPart>(reply->content);
    if (part.offset == 0) {
      snapshot.clear();
      part_calls.clear();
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
    next_request.snapshot_offset += part_calls.size() * part.data.size();
    while (part_calls.size() < kMaxPartCallCount &&
           next_request.snapshot_offset < part.total_size) {
      part_calls.emplace(next_request.snapshot_offset, send_request(next_request));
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
    std::vector<Entry> entries = log.read_after(request.previous.index, max_bytes);
    const bool is_end_of_log = request.previous.index + entries.size() == log.get_last_index();
    return FetchReply{state.commit_stamp,
                      LogBatch{std::move(entries), is_end_of_log, state.commit_index}};
  }
  const PaxosPosition position = context.storage.get_snapshot_position();
  const Bytes& snapshot = context.storage.get_encoded_snapshot();
  const uint64_t offset = position == request.snapshot_position ? request.snapshot_offset : 0;
  return FetchReply{state.commit_stamp, SnapshotPart{position, snapshot.size(), offset,
                                                     snapshot.slice(offset, max_bytes)}};
}

}  // namespace reckon::paxos
