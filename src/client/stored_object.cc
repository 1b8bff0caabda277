#include "client/stored_object.h"

#include "client/object_requests.h"
#include "client/version_floor.h"
#include "common/allocation_failure.h"

namespace reckon {

Task<Result<ObjectLayout>> read_object_layout(RequestRouter& router, ObjectPath path,
                                              Duration timeout) {
  const Result<ReadRequest> request = make_read_request(path.key, {.length = 0});
  RECKON_CO_RETURN_IF_ERROR(request);
  const Result<ReadResult> stored = co_await router.read_key(path.pool, *request, {timeout});
  const Result<Object> object = make_object(copy_result(stored));
  RECKON_CO_RETURN_IF_ERROR(object);
  const ObjectStat& stat = object->stat;
  if (stored->info.kind != ObjectKind::Manifest) co_return ObjectLayout{stat, {stat.size_bytes}};

  const Result<Manifest> manifest = decode_manifest(object->data, stat.size_bytes);
  RECKON_CO_RETURN_IF_ERROR(manifest);
  ObjectLayout layout{stat};
  for (const Extent& extent : manifest->extents) layout.part_sizes.push_back(extent.size_bytes);
  co_return layout;
}

Task<Result<void>> update_metadata(RequestRouter& router, ObjectPath path,
                                   std::function<void(Metadata&)> edit, Duration timeout,
                                   CommitFunction commit) {
  const Result<ReadRequest> request = make_read_request(path.key, {});
  RECKON_CO_RETURN_IF_ERROR(request);
  const Scheduler& scheduler = router.get_context().scheduler;
  for (const MonotonicTime start_time = scheduler.get_time();
       scheduler.get_time() - start_time < timeout;) {
    const Result<ReadResult> stored = co_await router.read_key(path.pool, *request, {timeout});
    const Result<Object> object = make_object(copy_result(stored));
    RECKON_CO_RETURN_IF_ERROR(object);
    Metadata metadata = object->stat.metadata;
    edit(metadata);
    const Result<Bytes> encoded = encode_metadata(metadata);
    RECKON_CO_RETURN_IF_ERROR(encoded);

    // Without the condition, this could restore a manifest whose chunks have been collected.
    Mutation mutation{
        .object = {request->key, stored->info, *encoded, stored->data},
        .conditions = {{.kind = ConditionKind::HasVersion, .version = stored->info.get_version()}}};
    mutation.object.info.original_version = {};
    const Result<Version> version = get_mutation_version(
        co_await commit_mutation(router, path.pool, std::move(mutation), timeout, commit));
    if (version) co_return {};
    if (version.error().code != ErrorCode::ConditionFailed) co_return forward_error(version);
  }
  co_return make_error(ErrorCode::Unavailable, "key {:?} keeps changing; retry later", path.key);
}

Task<Result<Version>> rewrite_object(RequestRouter& router, ObjectPath path, PutOptions options,
                                     CommitFunction commit) {
  Result<Mutation> mutation = make_put_mutation(path.key, options);
  RECKON_CO_RETURN_IF_ERROR(mutation);
  const ReadRequest request{.key = mutation->object.key};
  const Result<ReadResult> stored = co_await router.read_key(path.pool, request, {options.timeout});
  RECKON_CO_RETURN_IF_ERROR(stored);
  if (!stored->info.exists() ||
      to_public_version(stored->info.get_version()) != options.if_version) {
    co_return make_error(ErrorCode::ConditionFailed, "key {:?} no longer has version {}", path.key,
                         options.if_version.value_or(0));
  }
  mutation->object.info.kind = stored->info.kind;
  mutation->object.info.size_bytes = stored->info.size_bytes;
  mutation->object.data = stored->data;
  co_return get_mutation_version(
      co_await commit_mutation(router, path.pool, std::move(*mutation), options.timeout, commit));
}

}  // namespace reckon
