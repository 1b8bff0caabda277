#include "pg/version_confirmation.h"

#include "common/stored_value.h"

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

}  // namespace

Task<ConfirmVersionsRequest::Reply> confirm_versions(PgContext& context,
                                                     ConfirmVersionsRequest request) {
  TaskScope tasks;
  std::vector<Future<bool>> results;
  results.reserve(request.checks.size());
  for (VersionCheck& check : request.checks) {
    results.push_back(start_task(tasks, evaluate_check(context, std::move(check))));
  }
  ConfirmVersionsRequest::Reply reply;
  for (uint32_t index = 0; index < results.size(); ++index) {
    if (co_await results[index]) reply.confirmed_indexes.insert(index);
  }
  co_return reply;
}

Task<std::vector<size_t>> count_confirmations(PgContext& context,
                                              std::vector<VersionCheck> checks) {
  struct MemberCall {
    ConfirmVersionsRequest request;
    // For each of `request.checks`, its index in `checks`.
    std::vector<size_t> check_indexes;
    Future<Result<ConfirmVersionsRequest::Reply>> reply;
  };
  std::map<NodeId, MemberCall> calls;
  for (size_t index = 0; index < checks.size(); ++index) {
    for (const Member& member : checks[index].view.record.writable.members) {
      calls[member.node_id].request.checks.push_back(checks[index]);
      calls[member.node_id].check_indexes.push_back(index);
    }
  }
  TaskScope local_task;
  for (auto& [node_id, call] : calls) {
    if (node_id == context.self.node_id) {
      local_task.spawn(forward_result(confirm_versions(context, std::move(call.request)),
                                      call.reply.get_callback()));
    } else {
      call.reply = context.call_peer(node_id, call.request,
                                     {context.options.transfer_timeout, Channel::Bulk});
    }
  }
  std::vector<size_t> counts(checks.size());
  for (const auto& [node_id, call] : calls) {
    const Result<ConfirmVersionsRequest::Reply> reply = co_await call.reply;
    for (uint32_t index = 0; reply && index < call.check_indexes.size(); ++index) {
      counts[call.check_indexes[index]] += reply->confirmed_indexes.count(index);
    }
  }
  co_return counts;
}

}  // namespace reckon
