#include "pg/version_confirmation.h"

#include "common/stored_value.h"
#include "pg/version_age.h"

namespace reckon {
namespace {

using ObjectRead = Future<Result<StoredObject>>;

// Reads data only of a manifest whose upload id decides the result.
ObjectRead start_read(Store& store, PgId pg, const ExpectedVersion& expected) {
  ObjectRead read;
  ObjectInfo info = store.find_object(pg, expected.key);
  if (expected.upload_id && info.kind == ObjectKind::Manifest) {
    store.read_object(pg, expected.key, {}, read.get_callback());
  } else {
    read.get_callback()(StoredObject{.info = std::move(info)});
  }
  return read;
}

bool has_expected_version(const Result<StoredObject>& object, const ExpectedVersion& expected) {
  if (!object) return false;
  bool is_present = object->info.exists();
  if (expected.upload_id) is_present = object->info.kind == ObjectKind::Manifest;
  if (expected.upload_id && is_present) {
    const Result<Manifest> manifest = decode_stored<Manifest>(object->data);
    if (!manifest) return false;
    is_present = manifest->upload_id == expected.upload_id;
  }
  return expected.version == (is_present ? object->info.get_version() : 0);
}

Task<bool> evaluate_check(PgContext& context, VersionCheck check) {
  const PgId pg = check.view.pg;
  for (const ExpectedVersion& expected : check.versions) {
    co_await context.prefetch_object(pg, expected.key);
  }
  // The claims and the versions come from one state of the store.
  const ReplicaState& state = context.store.get_replica(pg);
  if (state.claims.get_prefix_end() < std::max(check.view.committed, state.committed)) {
    co_return false;
  }
  std::vector<ObjectRead> reads;
  reads.reserve(check.versions.size());
  for (const ExpectedVersion& expected : check.versions) {
    reads.push_back(start_read(context.store, pg, expected));
  }
  for (size_t index = 0; index < reads.size(); ++index) {
    if (!has_expected_version(co_await reads[index], check.versions[index])) co_return false;
  }
  co_return true;
}

MemberVote vote_on_expiry(PgContext& context, const PgView& view, const ExpectedVersion& expected,
                          Lifetime lifetime) {
  const ObjectInfo info = context.store.find_object(view.pg, expected.key);
  if (info.get_version() > expected.version) return MemberVote::Refused;
  const ReplicaState& state = context.store.get_replica(view.pg);
  const SequenceRange history{expected.version - 1, std::max(view.committed, state.committed)};
  if (!state.claims.contains(history)) return MemberVote::Abstained;
  if (!info.exists() || info.get_version() < expected.version) return MemberVote::Refused;
  const bool has_elapsed = measure_remaining_lifetime(context, view.pg, info, lifetime) == 0s;
  return has_elapsed ? MemberVote::Confirmed : MemberVote::Refused;
}

Task<MemberVote> vote_on_check(PgContext& context, VersionCheck check) {
  if (!check.lifetime) {
    const bool is_confirmed = co_await evaluate_check(context, std::move(check));
    co_return is_confirmed ? MemberVote::Confirmed : MemberVote::Refused;
  }
  MemberVote vote = MemberVote::Confirmed;
  for (const ExpectedVersion& expected : check.versions) {
    co_await context.prefetch_object(check.view.pg, expected.key);
    vote = std::min(vote, vote_on_expiry(context, check.view, expected, *check.lifetime));
  }
  co_return vote;
}

}  // namespace

Task<ConfirmVersionsRequest::Reply> confirm_versions(PgContext& context,
                                                     ConfirmVersionsRequest request) {
  TaskScope tasks;
  std::vector<Future<MemberVote>> results;
  results.reserve(request.checks.size());
  for (VersionCheck& check : request.checks) {
    results.push_back(start_task(tasks, vote_on_check(context, std::move(check))));
  }
  ConfirmVersionsRequest::Reply reply;
  for (uint32_t index = 0; index < results.size(); ++index) {
    const MemberVote vote = co_await results[index];
    if (vote == MemberVote::Confirmed) reply.confirmed_indexes.insert(index);
    if (vote == MemberVote::Abstained) reply.abstained_indexes.insert(index);
  }
  co_return reply;
}

Task<std::vector<VoteCounts>> count_votes(PgContext& context, std::vector<VersionCheck> checks) {
  struct MemberCall {
    ConfirmVersionsRequest request;
    // For each of `request.checks`, its index in `checks`.
    std::vector<size_t> check_indexes;
    Future<Result<ConfirmVersionsRequest::Reply>> reply;
  };
  std::map<NodeId, MemberCall> calls;
  std::vector<VoteCounts> votes(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    for (const Member& member : checks[index].view.record.writable.members) {
      calls[member.node_id].request.checks.push_back(checks[index]);
      calls[member.node_id].check_indexes.push_back(index);
      ++votes[index].member_count;
    }
  }
  TaskScope local_task;
  for (auto& [node_id, call] : calls) {
    if (node_id == context.self.node_id) {
      local_task.spawn(forward_result(confirm_versions(context, std::move(call.request)),
                                      call.reply.get_callback()));
    } else {
      call.reply = context.call_peer(node_id, call.request,
                                     {.timeout = context.options.transfer_timeout,
                                      .channel = Channel::Bulk,
                                      .waits_for_transfer = true});
    }
  }
  for (const auto& [node_id, call] : calls) {
    const Result<ConfirmVersionsRequest::Reply> reply = co_await call.reply;
    for (uint32_t index = 0; reply && index < call.check_indexes.size(); ++index) {
      VoteCounts& counts = votes[call.check_indexes[index]];
      counts.confirmed_count += reply->confirmed_indexes.count(index);
      counts.abstained_count += reply->abstained_indexes.count(index);
    }
  }
  co_return votes;
}

Task<std::vector<size_t>> count_confirmations(PgContext& context,
                                              std::vector<VersionCheck> checks) {
  const std::vector<VoteCounts> votes = co_await count_votes(context, std::move(checks));
  std::vector<size_t> counts(votes.size());
  std::ranges::transform(votes, counts.begin(), &VoteCounts::confirmed_count);
  co_return counts;
}

}  // namespace reckon
