#include "pg/holders/version_confirmation.h"

#include "common/stored_value.h"
#include "pg/context/layout_check.h"
#include "pg/context/transfer_options.h"
#include "pg/context/version_age.h"
#include "pg/holders/copy_count.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/version_scan.h"

namespace reckon {
namespace {

using ObjectRead = Future<Result<StoredObject>>;

// The timeout of a check that scans a whole pg, as a multiple of PgOptions::transfer_timeout.
constexpr int kScanTimeoutFactor = 24;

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

bool has_expected_version(const StoredObject& object, const ExpectedVersion& expected) {
  if (expected.sequence != 0 && expected.sequence != object.info.sequence) return false;
  bool is_present = object.info.exists();
  if (expected.upload_id) is_present = object.info.kind == ObjectKind::Manifest;
  if (expected.upload_id && is_present) {
    const Result<Manifest> manifest = decode_stored<Manifest>(object.data);
    if (!manifest) return false;
    is_present = manifest->upload_id == expected.upload_id;
  }
  return expected.version == (is_present ? object.info.get_version() : ObjectVersion{});
}

// This store's version of a key, and the unclaimed ranges in which it may have been replaced.
struct LocalVersion {
  Sequence sequence = 0;
  ObjectRead read;
  RangeSet missing;
};

struct KnownVersion {
  StoredObject object;
  // If false, `object` was a version of the key, but fewer than R stores show that none followed.
  bool is_latest = true;
};

// Returns a sequence number that precedes every manifest of the upload of `expected`, or 0.
Task<Sequence> find_chunk_sequence(Store& store, PgId pg, const ExpectedVersion& expected) {
  const ReplicaState& state = store.get_replica(pg);
  if (!expected.upload_id || state.claims.get_prefix_end() >= state.committed) co_return 0;
  const std::string prefix =
      UploadKeys{get_key_hash(expected.key), *expected.upload_id}.make_chunk_prefix();
  const KeyScanRequest request{pg.pool, {prefix, prefix}, 1};
  const KeyScan scan = co_await store.scan_keys(request);
  // A chunk that a node has stored again can follow its manifest in the log.
  co_return scan.objects.empty() ? 0 : get_write_sequence(scan.objects.front().info.get_version());
}

// Returns whether only a lack of space keeps this store from copying `missing`.
bool is_copy_waiting_for_space(const PgContext& context, const PgView& view,
                               const RangeSet& missing) {
  return context.store.get_usage().is_full &&
         should_copy_history(*context.map, view.pg, view.record, context.self, missing,
                             /*has_spare_space=*/false);
}

// Returns the version at `view.committed` that copying `local.missing` would give this store. Every
// holder that is up must answer.
Task<Result<KnownVersion>> look_up_missing_version(PgContext& context, const PgView& view,
                                                   const std::string& key,
                                                   const LocalVersion& local) {
  const ReplicaState& state = context.store.get_replica(view.pg);
  const Sequence known_tombstones_end = get_known_tombstones_end(state.claims, state.purge_floor);
  const LookupRequest request{view, key, {.length = 0}};
  std::vector<Future<Result<LookupReply>>> calls;
  for (const NodeId holder : rank_holders(context, view, local.missing)) {
    calls.push_back(context.call_peer(
        holder, request, make_transfer_options(context.options.transfer_timeout, Channel::Bulk)));
  }
  Result<StoredObject> latest = co_await local.read;
  Sequence latest_sequence = local.sequence;
  std::vector<LookupReply> replies;
  for (const auto& call : calls) {
    Result<LookupReply> reply = co_await call;
    RECKON_CO_RETURN_IF_ERROR(reply);
    if (reply->version > view.committed || reply->purge_floor > known_tombstones_end) {
      co_return make_error(ErrorCode::Unavailable, "a holder of pg {} has a later state", view.pg);
    }
    if (reply->version > latest_sequence) {
      latest_sequence = reply->version;
      latest = make_error(ErrorCode::Corrupt, "version {} is corrupt", latest_sequence);
    }
    if (reply->version == latest_sequence && reply->object) latest = *reply->object;
    replies.push_back(std::move(*reply));
  }
  RECKON_CO_RETURN_IF_ERROR(latest);
  const SequenceRange write{std::max<Sequence>(latest_sequence, 1) - 1, latest_sequence};
  // A store may have purged a tombstone, but must have any other version that it claims.
  bool is_contradicted = latest_sequence > local.sequence && !local.missing.contains(write);
  std::vector<RangeSet> claims;
  for (LookupReply& reply : replies) {
    is_contradicted |= reply.version < latest_sequence && reply.claims.contains(write);
    claims.push_back(std::move(reply.claims));
  }
  if (is_contradicted && latest->info.exists()) {
    co_return make_error(ErrorCode::Unavailable, "the holders of pg {} differ", view.pg);
  }
  const RangeSet later_writes = local.missing.get_intersection({{{write.after, view.committed}}});
  co_return KnownVersion{std::move(*latest), count_fewest_copies(later_writes, claims) >=
                                                 view.record.writable.members.size()};
}

// Returns whether `objects`, the possibly outdated results of `versions`, prove that an upload was
// closed and its manifest then absent. Neither can change again, and a wrong index can hide a
// version but not invent one. This store has every write up to `prefix_end`.
bool is_upload_discarded(const std::vector<ExpectedVersion>& versions,
                         const std::vector<StoredObject>& objects, Sequence chunk_sequence,
                         Sequence prefix_end) {
  if (versions.size() != 2 || get_key_space(versions[0].key) != KeySpace::Upload ||
      !versions[1].upload_id || versions[0].version != ObjectVersion{} ||
      versions[1].version != ObjectVersion{}) {
    return false;
  }
  const Sequence closing_sequence = objects[0].info.sequence;
  // The marker preceded the chunk, so its tombstone has been purged.
  if (closing_sequence == 0) return chunk_sequence > 0 && chunk_sequence <= prefix_end;
  return closing_sequence <= std::max(objects[1].info.sequence, prefix_end);
}

Task<bool> evaluate_check(PgContext& context, VersionCheck check) {
  Store& store = context.store;
  PgView& view = check.view;
  std::vector<Sequence> chunk_sequences;
  for (const ExpectedVersion& expected : check.versions) {
    chunk_sequences.push_back(co_await find_chunk_sequence(store, view.pg, expected));
    co_await context.prefetch_object(view.pg, expected.key);
  }
  // The claims and the versions come from one state of the store.
  const ReplicaState& state = store.get_replica(view.pg);
  view.committed = std::max(view.committed, state.committed);
  std::vector<LocalVersion> versions;
  versions.reserve(check.versions.size());
  for (const ExpectedVersion& expected : check.versions) {
    const Sequence sequence = store.find_object(view.pg, expected.key).sequence;
    versions.push_back({sequence, start_read(store, view.pg, expected),
                        state.claims.get_missing({sequence, view.committed})});
  }
  const Sequence prefix_end = state.claims.get_prefix_end();
  std::vector<StoredObject> objects;
  bool are_latest = true;
  for (size_t index = 0; index < versions.size(); ++index) {
    const LocalVersion& local = versions[index];
    const ExpectedVersion& expected = check.versions[index];
    Result<KnownVersion> known;
    if (local.missing.is_empty() || local.missing.ranges.back().through < chunk_sequences[index]) {
      const Result<StoredObject> object = co_await local.read;
      if (!object) co_return false;
      known->object = *object;
    } else if (is_copy_waiting_for_space(context, view, local.missing)) {
      known = co_await look_up_missing_version(context, view, expected.key, local);
    } else {
      co_return false;
    }
    if (!known || !has_expected_version(known->object, expected)) co_return false;
    are_latest &= known->is_latest;
    objects.push_back(std::move(known->object));
  }
  co_return are_latest ||
      is_upload_discarded(check.versions, objects, chunk_sequences.back(), prefix_end);
}

MemberVote vote_on_expiry(PgContext& context, const PgView& view, const ExpectedVersion& expected,
                          Lifetime lifetime) {
  const ObjectInfo info = context.store.find_object(view.pg, expected.key);
  if (info.get_version() > expected.version) return MemberVote::Refused;
  const ReplicaState& state = context.store.get_replica(view.pg);
  const SequenceRange history{get_write_sequence(expected.version) - 1,
                              std::max(view.committed, state.committed)};
  if (!state.claims.contains(history)) return MemberVote::Abstained;
  if (!info.exists() || info.get_version() < expected.version) return MemberVote::Refused;
  const bool has_elapsed = measure_remaining_lifetime(context, view.pg, info, lifetime) == 0s;
  return has_elapsed ? MemberVote::Confirmed : MemberVote::Refused;
}

// Only the primary gets the leases of readers, and other members collect chunks too.
bool is_needed_by_reader(const PgContext& context, const VersionCheck& check) {
  const std::vector<Member>& members = check.view.record.writable.members;
  return !members.empty() && members.front() == context.self &&
         std::ranges::any_of(check.versions, [&](const ExpectedVersion& expected) {
           return expected.upload_id && expected.version == ObjectVersion{} &&
                  context.reader_leases.has_lease(check.view.pg, *expected.upload_id);
         });
}

bool has_history_through(const Store& store, const PgView& view) {
  const ReplicaState& state = store.get_replica(view.pg);
  return state.claims.get_prefix_end() >= std::max(view.committed, state.committed);
}

// A version that is not current never becomes so again, so the result stays true.
Task<bool> are_shards_garbage(PgContext& context, const PgView& view,
                              const std::set<ShardId>& ids) {
  if (ids.rbegin()->version > view.committed) co_return false;
  if (!has_history_through(context.store, view)) co_return false;
  // A version's row is never below the position of its write.
  VersionScan scan(context.store, view.pg, std::max<Sequence>(ids.begin()->version, 1) - 1);
  while (!scan.is_finished()) {
    co_await sleep_for(context.scheduler, 0s);
    const std::vector<IndexedObject> rows = co_await scan.read_page();
    if (!has_history_through(context.store, view)) co_return false;
    for (const IndexedObject& row : rows) {
      const ShardId id{get_write_sequence(row.info.get_version()), row.info.content_hash};
      // Without a locator, the version may be in the middle of its encoding.
      const auto next = ids.lower_bound(id);
      const bool has_version = next != ids.end() && next->version == id.version;
      if (row.info.is_coded() ? ids.contains(id) : has_version) co_return false;
    }
  }
  co_return true;
}

Task<bool> evaluate_coding_check(PgContext& context, const PgView& view, const CodingCheck& check) {
  context.slot_tables.record_table(view.pg, check.slot_table);
  if (check.locator_digest) {
    if (!has_history_through(context.store, view)) co_return false;
    const PgContents contents = context.store.get_contents(view.pg);
    if (contents.is_estimate || contents.locator_digest != check.locator_digest) co_return false;
  }
  if (check.garbage_shards.empty()) co_return true;
  co_return co_await are_shards_garbage(context, view, check.garbage_shards);
}

// Only the encoder's checks name a sequence number.
bool permits_shard_erasure(const VersionCheck& check) {
  return check.coding && (!check.coding->garbage_shards.empty() ||
                          (!check.versions.empty() && check.versions.front().sequence == 0));
}

Task<MemberVote> vote_on_check(PgContext& context, VersionCheck check) {
  if (is_needed_by_reader(context, check)) co_return MemberVote::Refused;
  if (check.coding) {
    const bool is_confirmed = co_await evaluate_coding_check(context, check.view, *check.coding);
    if (!is_confirmed) co_return MemberVote::Refused;
  }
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

// A pg lacks the keys of its sibling, and all keys once it has split, although they exist.
Task<MemberVote> vote_within_layout(PgContext& context, VersionCheck check) {
  const PgId pg = check.view.pg;
  const auto is_own_key = [&](const ExpectedVersion& expected) {
    return is_key_in_pg(*context.map, pg, expected.key);
  };
  if (!check_layout(*context.map, context.store, pg)) co_return MemberVote::Refused;
  if (!std::ranges::all_of(check.versions, is_own_key)) co_return MemberVote::Refused;
  const MemberVote vote = co_await vote_on_check(context, std::move(check));
  co_return check_layout(*context.map, context.store, pg) ? vote : MemberVote::Refused;
}

}  // namespace

Task<ConfirmVersionsRequest::Reply> confirm_versions(PgContext& context,
                                                     ConfirmVersionsRequest request) {
  const bool needs_sync = std::ranges::any_of(request.checks, permits_shard_erasure);
  TaskScope tasks;
  std::vector<Future<MemberVote>> results;
  results.reserve(request.checks.size());
  for (VersionCheck& check : request.checks) {
    results.push_back(start_task(tasks, vote_within_layout(context, std::move(check))));
  }
  ConfirmVersionsRequest::Reply reply;
  for (uint32_t index = 0; index < results.size(); ++index) {
    const MemberVote vote = co_await results[index];
    if (vote == MemberVote::Confirmed) reply.confirmed_indexes.insert(index);
    if (vote == MemberVote::Abstained) reply.abstained_indexes.insert(index);
  }
  // A power loss must not undo the watermark that has replaced a locator. Without an active
  // primary, its erased shards would then seem lost.
  if (needs_sync && !reply.confirmed_indexes.empty()) {
    const Future<> sync;
    context.store.sync_changes(sync.get_callback());
    co_await sync;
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
  const bool needs_scan = std::ranges::any_of(checks, [](const VersionCheck& check) {
    return check.coding && !check.coding->garbage_shards.empty();
  });
  const Duration timeout = context.options.transfer_timeout * (needs_scan ? kScanTimeoutFactor : 1);
  TaskScope local_task;
  for (auto& [node_id, call] : calls) {
    if (node_id == context.self.node_id) {
      local_task.spawn(forward_result(confirm_versions(context, std::move(call.request)),
                                      call.reply.get_callback()));
    } else {
      call.reply =
          context.call_peer(node_id, call.request, make_transfer_options(timeout, Channel::Bulk));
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
