#include "node/narrow_access.h"

#include "common/stored_value.h"
#include "map/placement.h"
#include "protocol/key_range.h"

namespace reckon {
namespace {

// Every version is above 0. Unlike a denial, a failed condition leaves a retry its first result.
const Condition kFalseCondition{.kind = ConditionKind::HasVersion};

bool is_in_space(std::string_view stored_key, KeySpace space) {
  return stored_key.starts_with(static_cast<char>(space));
}

// Also accepts the key of a receipt.
std::optional<UploadKeys> parse_record_key(std::string key) {
  if (is_in_space(key, KeySpace::Receipt)) key.front() = static_cast<char>(KeySpace::Upload);
  return UploadKeys::parse_key(key);
}

template <typename MutationType>
auto list_changes(MutationType& mutation) {
  std::vector changes{&mutation.object};
  for (auto& companion : mutation.companions) changes.push_back(&companion);
  return changes;
}

bool writes_marker(const StoredObject& change) {
  return is_in_space(change.key, KeySpace::Upload) && change.info.exists();
}

bool closes_upload(const Mutation& mutation) {
  return std::ranges::none_of(mutation.companions, writes_marker) &&
         std::ranges::any_of(mutation.companions, [](const StoredObject& companion) {
           return is_in_space(companion.key, KeySpace::Upload);
         });
}

// An earlier time would bring forward the deletion by a lifecycle rule.
bool sets_time(const StoredObject* change) {
  const ObjectInfo& info = change->info;
  return info.modified_time != WallTime() || info.write_time || info.expiry_time;
}

bool requires_absent_object(const Mutation& mutation) {
  return std::ranges::any_of(mutation.conditions, [](const Condition& condition) {
    return condition.key.empty() && condition.kind == ConditionKind::Absent;
  });
}

}  // namespace

Result<void> NarrowAccess::check_access(PoolAccess access, std::string_view name) const {
  if (key_.has_access(pool_name_, name, access)) return {};
  return make_error(ErrorCode::AccessDenied, "key {:?} may not {} {:?}", key_.name,
                    describe_access(access), fmt::format("{}/{}", pool_name_, name));
}

// It must not reveal the name in the record.
tl::unexpected<Error> NarrowAccess::make_record_denial() const {
  return make_error(ErrorCode::AccessDenied,
                    "key {:?} has no right to these chunks or this upload in pool {:?}", key_.name,
                    pool_name_);
}

Result<PgId> NarrowAccess::locate_key(std::string_view stored_key) const {
  const PoolInfo* const pool = host_.get_context().map->find_pool(pool_id_);
  if (pool != nullptr) return get_pg(*pool, get_key_hash(stored_key));
  return make_error(ErrorCode::PoolNotFound, "pool id {} was deleted", pool_id_);
}

Task<Result<StoredObject>> NarrowAccess::read_record(std::string stored_key) {
  const Result<PgId> pg = locate_key(stored_key);
  RECKON_CO_RETURN_IF_ERROR(pg);
  const Future<Result<StoredObject>> read;
  host_.read_verified_object(*pg, std::move(stored_key), {.length = 0},
                             make_deferred_callback(host_.get_context().scheduler, read));
  co_return co_await read;
}

Task<Result<std::optional<UploadMarker>>> NarrowAccess::read_marker(UploadKeys upload) {
  const Result<StoredObject> record = co_await read_record(upload.make_marker_key());
  RECKON_CO_RETURN_IF_ERROR(record);
  if (!record->info.exists()) co_return std::nullopt;
  // An invalid marker has no name, and so belongs to no prefix.
  co_return decode_stored<UploadMarker>(record->data).value_or(UploadMarker());
}

Task<Result<ReadResult>> NarrowAccess::serve_request(ReadRequest request,
                                                     Executor<ReadRequest> execute) {
  const std::string stored_key = request.key;
  if (is_in_space(stored_key, KeySpace::Object)) {
    RECKON_CO_RETURN_IF_ERROR(check_access(PoolAccess::Read, stored_key.substr(1)));
    co_return co_await execute(std::move(request));
  }
  // The marker of a leased upload is gone. A lease reveals nothing, so the sender's name suffices.
  if (request.renews_reader_lease) {
    const std::string& name = request.header.object_name;
    if (hash_object_name(name) != get_key_hash(stored_key)) co_return make_record_denial();
    RECKON_CO_RETURN_IF_ERROR(check_access(PoolAccess::Read, name));
  }
  // Only the manifest of an object is known to reference chunks with its own name.
  request.content_range.reset();
  Result<ReadResult> result = co_await execute(std::move(request));
  if (!result || !result->info.exists()) co_return result;
  // Neither a receipt nor a reply that exceeds its `length_limit` has a name.
  if (is_in_space(stored_key, KeySpace::Receipt) ||
      (result->metadata.empty() && result->data.empty())) {
    result->info.tag.clear();
    result->metadata = {};
    co_return result;
  }
  const std::string name = find_object_name(stored_key, result->metadata, result->data);
  if (!check_access(PoolAccess::Read, name)) co_return make_record_denial();
  co_return result;
}

Task<Result<void>> NarrowAccess::erase_foreign_records(std::vector<KeyEntry>& entries) {
  std::string marker_key;
  bool is_readable = false;
  for (KeyEntry& entry : std::exchange(entries, {})) {
    const std::optional<UploadKeys> upload = UploadKeys::parse_key(entry.key);
    if (!upload) continue;
    if (std::exchange(marker_key, upload->make_marker_key()) != upload->make_marker_key()) {
      const Result<std::optional<UploadMarker>> marker = co_await read_marker(*upload);
      RECKON_CO_RETURN_IF_ERROR(marker);
      is_readable = *marker && check_access(PoolAccess::Read, (*marker)->object_name);
    }
    if (is_readable) entries.push_back(std::move(entry));
  }
  co_return {};
}

Task<Result<ListResult>> NarrowAccess::serve_request(ListRequest request,
                                                     Executor<ListRequest> execute) {
  const std::string prefix = request.range.prefix;
  const bool lists_objects = is_in_space(prefix, KeySpace::Object);
  if (lists_objects) {
    RECKON_CO_RETURN_IF_ERROR(check_access(PoolAccess::Read, prefix.substr(1)));
  } else if (!is_in_space(prefix, KeySpace::Upload) &&
             prefix.size() < UploadKeys().make_chunk_prefix().size()) {
    co_return make_record_denial();
  }
  while (true) {
    Result<ListResult> result = co_await execute(request);
    RECKON_CO_RETURN_IF_ERROR(result);
    auto& [entries, next_key] = result->batch;
    if (next_key && !next_key->starts_with(prefix)) next_key.reset();
    if (lists_objects) co_return result;
    RECKON_CO_RETURN_IF_ERROR(co_await erase_foreign_records(entries));
    // `next_key` may be that of a foreign record.
    if (next_key && !entries.empty()) next_key = get_key_successor(entries.back().key);
    if (!next_key || !entries.empty() || *next_key == request.range.start_key) {
      if (next_key && entries.empty()) {
        co_return make_error(ErrorCode::Unavailable, "the listing of uploads made no progress");
      }
      co_return result;
    }
    request.range.start_key = *next_key;
    request.pg_indexes = result->pg_indexes;
  }
}

Result<std::optional<UploadKeys>> NarrowAccess::find_upload(const Mutation& mutation) const {
  std::optional<UploadKeys> upload;
  const StoredObject& object = mutation.object;
  const bool changes_object = is_in_space(object.key, KeySpace::Object);
  if (changes_object && object.info.kind == ObjectKind::Manifest) {
    const Result<Manifest> manifest = decode_stored<Manifest>(object.data);
    if (!manifest || !closes_upload(mutation)) return make_record_denial();
    upload = {get_key_hash(object.key), manifest->upload_id};
  }
  // All changes have one key hash.
  for (const StoredObject* change : list_changes(mutation)) {
    if (changes_object && change == &object) continue;
    const std::optional<UploadKeys> keys = parse_record_key(change->key);
    if (!keys || (upload && keys->upload_id != upload->upload_id)) return make_record_denial();
    upload = keys;
  }
  return upload;
}

Result<void> NarrowAccess::check_object_change(const Mutation& mutation,
                                               const std::string& name) const {
  RECKON_RETURN_IF_ERROR(check_access(PoolAccess::Write, name));
  Result<void> deletion = check_access(PoolAccess::Delete, name);
  if (deletion) return {};
  if (mutation.lifetime || std::ranges::any_of(list_changes(mutation), sets_time)) {
    return make_error(ErrorCode::AccessDenied, "{}, nor let it expire", deletion.error().message);
  }
  const StoredObject& object = mutation.object;
  if (is_in_space(object.key, KeySpace::Object) && !object.info.exists()) return deletion;
  return {};
}

Task<Result<bool>> NarrowAccess::has_chunks(UploadKeys upload, PgId pg) {
  const std::string prefix = upload.make_chunk_prefix();
  ListRequest request{
      .pool = pool_id_, .pg_indexes = {pg.index}, .range = {prefix, prefix}, .max_entry_count = 1};
  while (true) {
    const Future<Result<ListResult>> listing;
    host_.list_keys(request, make_deferred_callback(host_.get_context().scheduler, listing));
    const Result<ListResult> result = co_await listing;
    RECKON_CO_RETURN_IF_ERROR(result);
    if (result->pg_indexes != request.pg_indexes) {
      co_return make_error(ErrorCode::Unavailable, "pg {} cannot list its chunks", pg);
    }
    const auto& [entries, next_key] = result->batch;
    if (!entries.empty() || !next_key || !next_key->starts_with(prefix)) co_return !entries.empty();
    request.range.start_key = *next_key;
  }
}

// A second marker of a committed upload would permit changes of its chunks.
Task<Result<Condition>> NarrowAccess::make_creation_condition(UploadKeys upload) {
  const std::string marker_key = upload.make_marker_key();
  const Result<PgId> pg = locate_key(marker_key);
  RECKON_CO_RETURN_IF_ERROR(pg);
  const Replica* const replica = host_.find_replica(*pg);
  if (replica == nullptr) co_return make_error(ErrorCode::Unavailable, "pg {} has moved", *pg);
  // An upload that begins and commits after the listing leaves a later tombstone of its marker.
  const ObjectVersion watermark{replica->get_state().committed};
  const Result<bool> is_used = co_await has_chunks(upload, *pg);
  RECKON_CO_RETURN_IF_ERROR(is_used);
  if (*is_used) co_return kFalseCondition;
  co_return Condition{marker_key, ConditionKind::AbsentSince, watermark};
}

Task<Result<void>> NarrowAccess::restrict_to_upload(Mutation& mutation, UploadKeys upload,
                                                    std::string name) {
  // A deletion of records has no name.
  if (!name.empty()) RECKON_CO_RETURN_IF_ERROR(check_object_change(mutation, name));
  const Result<std::optional<UploadMarker>> marker = co_await read_marker(upload);
  RECKON_CO_RETURN_IF_ERROR(marker);
  if (*marker) {
    name = (*marker)->object_name;
    if (!check_object_change(mutation, name)) co_return make_record_denial();
    if (!check_access(PoolAccess::Delete, name) && (*marker)->creator_name != key_.name) {
      co_return make_error(ErrorCode::AccessDenied,
                           "key {:?} may not delete, so it may change only its own uploads",
                           key_.name);
    }
    mutation.conditions.push_back({upload.make_marker_key(), ConditionKind::Present});
  } else if (writes_marker(mutation.object)) {
    const Result<Condition> condition = co_await make_creation_condition(upload);
    RECKON_CO_RETURN_IF_ERROR(condition);
    mutation.conditions.push_back(*condition);
  } else {
    mutation.conditions.push_back(kFalseCondition);
    co_return {};
  }
  if (name.empty() || hash_object_name(name) != upload.key_hash) co_return make_record_denial();
  for (StoredObject* change : list_changes(mutation)) {
    if (!change->info.exists() || is_in_space(change->key, KeySpace::Receipt)) continue;
    if (find_object_name(*change) != name) co_return make_record_denial();
    if (!writes_marker(*change)) continue;
    // Another kind would have its data omitted from the read above.
    if (change->info.kind != ObjectKind::Manifest) co_return make_record_denial();
    UploadMarker written = decode_stored<UploadMarker>(change->data).value();
    written.creator_name = *marker ? (*marker)->creator_name : key_.name;
    change->data = encode_stored(written);
    if (!change->is_valid()) co_return make_record_denial();
  }
  co_return {};
}

Task<Result<void>> NarrowAccess::check_for_overwrite(std::string name,
                                                     std::optional<UploadKeys> upload) {
  if (upload) {
    const Result<StoredObject> object = co_await read_record(make_object_key(name));
    if (!has_error_code(object, ErrorCode::Corrupt)) RECKON_CO_RETURN_IF_ERROR(object);
    if (object && !object->info.exists()) co_return {};
    // The upload has a receipt for a repeated completion.
    if (object && object->info.kind == ObjectKind::Manifest &&
        decode_stored<Manifest>(object->data).map(&Manifest::upload_id) == upload->upload_id) {
      co_return {};
    }
  }
  co_return check_access(PoolAccess::Delete, name);
}

Task<Result<MutationResult>> NarrowAccess::serve_request(MutateRequest request,
                                                         Executor<MutateRequest> execute) {
  Mutation& mutation = request.mutation;
  const std::string name = find_object_name(mutation.object);
  const bool changes_object = is_in_space(mutation.object.key, KeySpace::Object);
  // A fence can override the conditions that are added here.
  mutation.fence.reset();
  for (const Condition& condition : mutation.conditions) {
    if (condition.key.empty() || !is_in_space(condition.key, KeySpace::Object)) continue;
    RECKON_CO_RETURN_IF_ERROR(check_access(PoolAccess::Write, condition.key.substr(1)));
  }
  const Result<std::optional<UploadKeys>> upload = find_upload(mutation);
  RECKON_CO_RETURN_IF_ERROR(upload);
  if (*upload) {
    RECKON_CO_RETURN_IF_ERROR(co_await restrict_to_upload(mutation, **upload, name));
  } else {
    RECKON_CO_RETURN_IF_ERROR(check_object_change(mutation, name));
  }
  if (!changes_object || check_access(PoolAccess::Delete, name) ||
      requires_absent_object(mutation)) {
    co_return co_await execute(std::move(request));
  }
  mutation.conditions.push_back({.kind = ConditionKind::Absent});
  Result<MutationResult> result = co_await execute(std::move(request));
  if (result && result->outcome == MutationOutcome::ConditionFailed) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_for_overwrite(name, *upload));
  }
  co_return result;
}

}  // namespace reckon
