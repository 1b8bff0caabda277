#include "pg/collection/dispute_service.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"

namespace reckon {
namespace {

// Bounds the duration of one RestoreDisputedRequest.
constexpr size_t kMaxRestoredKeyCount = 128;

bool is_selected(const RestoreDisputedRequest& request, PgId pg, std::string_view key) {
  const std::string selected_key = make_object_key(request.name);
  return pg.pool == request.pool &&
         (request.is_prefix ? key.starts_with(selected_key) : key == selected_key);
}

tl::unexpected<Error> make_deleted_data_error(std::string_view object_key) {
  return make_error(ErrorCode::Corrupt,
                    "the data of key {:?} was deleted and cannot be restored; overwrite the "
                    "object, or remove it with `reckon delete`",
                    object_key.substr(1));
}

}  // namespace

DisputeService::DisputeService(PgHost& host) : host_(host), context_(host.get_context()) {
  register_handler<DisputeVersionRequest>(Role::Node);
  register_handler<RestoreDisputedRequest>(Role::Admin);
}

template <typename Request>
void DisputeService::register_handler(Role role) {
  context_.messenger.register_handler<Request>({role}, [this](Request request, auto responder) {
    tasks_.spawn(forward_result(
        handle_request(std::move(request)),
        [responder = std::move(responder)](const auto& reply) { responder.send_result(reply); }));
  });
}

Task<Result<DisputeVersionRequest::Reply>> DisputeService::handle_request(
    DisputeVersionRequest request) {
  const PgId pg = request.pg;
  StoredObject& object = request.object;
  object.info.is_disputed = true;
  // This store may have the version or lack it, and a condition accepts only one of the two.
  for (const ConditionKind kind : {ConditionKind::HasVersion, ConditionKind::Absent}) {
    co_await context_.prefetch_object(pg, object.key);
    if (has_later_version(pg, object.key, object.info.sequence)) co_return {};
    // Above `claimed_prefix_end`, this store may have purged a deletion that is not in doubt.
    if (context_.store.get_replica(pg).purge_floor > request.claimed_prefix_end) break;
    const ObjectInfo local = context_.store.find_object(pg, object.key);
    const Condition condition{.kind = kind,
                              .version = (local.exists() ? local : object.info).get_version()};
    const Result<bool> is_applied = co_await rewrite_object(pg, object, condition);
    RECKON_CO_RETURN_IF_ERROR(is_applied);
    if (!*is_applied) continue;
    RECKON_COUNT_EVENT("pg_version_disputed");
    spdlog::error("pg {}: version {} of key {:?} was on only some replicas, and is now disputed",
                  pg, object.info.get_version(), object.key);
    co_return {};
  }
  co_return make_error(ErrorCode::Unavailable, "key {:?} of pg {} changed during its dispute",
                       object.key, pg);
}

Task<Result<RestoreDisputedRequest::Reply>> DisputeService::handle_request(
    RestoreDisputedRequest request) {
  std::vector<std::pair<PgId, std::string>> keys;
  for (const auto& [pg, key] : context_.store.get_corrupt_keys()) {
    if (is_selected(request, pg, key) && host_.is_primary(pg)) keys.emplace_back(pg, key);
  }
  RestoreDisputedRequest::Reply reply;
  Result<bool> corrupt_result;
  for (auto& [pg, key] : keys) {
    const Result<bool> is_restored = co_await restore_key(pg, std::move(key));
    if (has_error_code(is_restored, ErrorCode::Corrupt)) {
      corrupt_result = is_restored;
      continue;
    }
    RECKON_CO_RETURN_IF_ERROR(is_restored);
    if (*is_restored && ++reply.restored_count == kMaxRestoredKeyCount) break;
  }
  // The sender repeats the request until the other objects are restored, and then gets the error.
  if (reply.restored_count == 0) RECKON_CO_RETURN_IF_ERROR(corrupt_result);
  co_return reply;
}

Task<Result<bool>> DisputeService::restore_key(PgId pg, std::string key) {
  co_await context_.prefetch_object(pg, key);
  if (!context_.store.find_object(pg, key).is_disputed) co_return false;
  const Future<Result<StoredObject>> read;
  host_.read_verified_object(pg, key, {}, make_deferred_callback(context_.scheduler, read));
  Result<StoredObject> object = co_await read;
  RECKON_CO_RETURN_IF_ERROR(object);
  if (!std::exchange(object->info.is_disputed, false)) co_return false;
  object->key = std::move(key);
  if (object->info.kind == ObjectKind::Manifest) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_chunks(pg, *object));
  }
  RECKON_CO_RETURN_IF_ERROR(co_await check_shards(pg, *object, object->key));
  const Condition is_unchanged{.kind = ConditionKind::HasVersion,
                               .version = object->info.get_version()};
  co_return co_await rewrite_object(pg, std::move(*object), is_unchanged);
}

Task<Result<void>> DisputeService::check_chunks(PgId pg, const StoredObject& object) {
  const Result<Manifest> manifest = decode_stored<Manifest>(object.data);
  RECKON_CO_RETURN_IF_ERROR(manifest);
  const UploadKeys keys{get_key_hash(object.key), manifest->upload_id};
  for (const Extent& extent : manifest->extents) {
    for (uint64_t index = 0; index * extent.chunk_size < extent.size_bytes; ++index) {
      const Future<Result<StoredObject>> read;
      host_.read_verified_object(pg, keys.make_chunk_key(extent.id, index), {.length = 0},
                                 make_deferred_callback(context_.scheduler, read));
      const Result<StoredObject> chunk = co_await read;
      RECKON_CO_RETURN_IF_ERROR(chunk);
      if (!chunk->info.exists()) co_return make_deleted_data_error(object.key);
      RECKON_CO_RETURN_IF_ERROR(co_await check_shards(pg, *chunk, object.key));
    }
  }
  co_return {};
}

Task<Result<void>> DisputeService::check_shards(PgId pg, const StoredObject& record,
                                                std::string_view object_key) {
  if (!record.info.is_coded()) co_return {};
  const Result<Locator> locator = parse_locator(record);
  RECKON_CO_RETURN_IF_ERROR(locator);
  const SlotTablePointer table = context_.slot_tables.find_table(pg);
  if (!table) co_return make_error(ErrorCode::Unavailable, "pg {} has no slot table yet", pg);
  const CodedRecord coded{pg, table, ShardId::from_locator(record.info), *locator};
  const Result<ShardDecoder> decoder =
      co_await host_.get_shard_client().fetch_shards(coded, get_overlapping_slots(*locator, {}));
  if (has_error_code(decoder, ErrorCode::NotFound)) co_return make_deleted_data_error(object_key);
  RECKON_CO_RETURN_IF_ERROR(decoder);
  co_return {};
}

Task<Result<bool>> DisputeService::rewrite_object(PgId pg, StoredObject object,
                                                  Condition condition) {
  object.info.original_version = object.info.get_version();
  const Future<Result<MutationResult>> mutation;
  host_.mutate_object(pg, {context_.make_request_id(), std::move(object), {std::move(condition)}},
                      make_deferred_callback(context_.scheduler, mutation));
  const Result<MutationResult> result = co_await mutation;
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return result->outcome == MutationOutcome::Applied;
}

bool DisputeService::has_later_version(PgId pg, std::string_view key, Sequence sequence) const {
  return context_.store.find_object(pg, key).sequence > sequence ||
         Replica(context_.store, pg).find_pending_version(key) != nullptr;
}

}  // namespace reckon
