#include "client/upload.h"

#include <absl/strings/numbers.h>

#include <deque>

#include "client/object_requests.h"
#include "client/version_floor.h"
#include "common/stored_value.h"

namespace reckon {

Task<Result<MutationResult>> commit_mutation(RequestRouter& router, const std::string& pool,
                                             Mutation mutation, Duration timeout,
                                             const CommitFunction& commit) {
  if (commit) co_return co_await commit(std::move(mutation));
  co_return co_await router.mutate_key(pool, std::move(mutation), timeout);
}

Task<Result<std::vector<ReadResult>>> read_keys(RequestRouter& router, std::string pool,
                                                std::vector<std::string> keys, Duration timeout) {
  constexpr size_t kReadWindow = 64;
  std::vector<Future<Result<ReadResult>>> reads;
  std::vector<ReadResult> results;
  while (results.size() < keys.size()) {
    while (reads.size() < std::min(keys.size(), results.size() + kReadWindow)) {
      reads.push_back(router.read_key(pool, {.key = keys[reads.size()]}, {timeout}));
    }
    Result<ReadResult> result = co_await reads[results.size()];
    RECKON_CO_RETURN_IF_ERROR(result);
    results.push_back(std::move(*result));
  }
  co_return results;
}

Upload::Upload(RequestRouter& router, ObjectPath path, UploadId id, Kind kind, Duration timeout)
    : router_(&router),
      pool_(std::move(path.pool)),
      keys_{hash_object_name(path.key), id},
      kind_(kind),
      timeout_(timeout),
      marker_{.object_name = std::move(path.key)} {}

Task<Result<Upload>> Upload::prepare(RequestRouter& router, ObjectPath path, Kind kind,
                                     Duration timeout) {
  ClientContext& context = router.get_context();
  // The expiry needs the cluster time, which arrives with the first map.
  const RetrySchedule schedule(context, timeout);
  RECKON_CO_RETURN_IF_ERROR(
      co_await router.get_session().map_tracker.wait_for_pool(path.pool, schedule));
  UploadId id{context.scheduler.generate_random()};
  if (kind == Kind::PartWriter) id.value = (id.value & ~uint64_t{1}) | 4;
  Upload upload(router, std::move(path), id, kind, timeout);
  upload.marker_.creation_time = context.scheduler.get_wall_time();
  co_return upload;
}

Task<Result<Upload>> Upload::create(RequestRouter& router, ObjectPath path, Kind kind,
                                    Bytes metadata, Duration timeout, UploadAccess access) {
  Result<Upload> upload = co_await prepare(router, std::move(path), kind, timeout);
  RECKON_CO_RETURN_IF_ERROR(upload);
  upload->marker_.is_public = access.is_public;
  upload->marker_.creator_name = std::move(access.creator_name);
  upload->metadata_ = std::move(metadata);
  const Result<MutationResult> result = co_await upload->start_marker_creation();
  // Listings show the marker of a multipart upload, so the outcome of its creation matters.
  if (kind == Kind::Multipart) RECKON_CO_RETURN_IF_ERROR(result);
  RECKON_CO_RETURN_IF_ERROR(upload->check_write(result));
  co_return upload;
}

Result<Upload> Upload::parse_handle(RequestRouter& router, MultipartUpload upload,
                                    Duration timeout) {
  RECKON_RETURN_IF_ERROR(validate_key(upload.key));
  UploadId id;
  if (!absl::SimpleHexAtoi(upload.upload_id, &id.value)) {
    return make_error(ErrorCode::NotFound, "{:?} is not an upload id", upload.upload_id);
  }
  return Upload(router, {std::move(upload.pool), std::move(upload.key)}, id, Kind::Multipart,
                timeout);
}

Task<Result<void>> Upload::close_if_committed() {
  const Result<ReadResult> object = co_await router_->read_key(
      pool_, {.key = make_object_key(marker_.object_name), .range = {.length = 0}}, {timeout_});
  RECKON_CO_RETURN_IF_ERROR(object);
  const bool is_unchanged = object->info.get_version() <= marker_version_;
  const Result<Manifest> manifest = decode_stored<Manifest>(object->data);
  if (is_unchanged && (!manifest || manifest->upload_id != keys_.upload_id)) co_return {};
  co_await try_delete_marker();
  co_return make_closed_error();
}

Task<Result<Upload>> Upload::open(RequestRouter& router, MultipartUpload upload, Duration timeout) {
  Result<Upload> opened = parse_handle(router, std::move(upload), timeout);
  RECKON_CO_RETURN_IF_ERROR(opened);
  const Result<ReadResult> stored =
      co_await router.read_key(opened->pool_, {.key = opened->keys_.make_marker_key()}, {timeout});
  RECKON_CO_RETURN_IF_ERROR(stored);
  const Result<UploadMarker> marker = decode_stored<UploadMarker>(stored->data);
  if (stored->info.tag != kMultipartTag || !marker ||
      marker->object_name != opened->marker_.object_name) {
    co_return opened->make_closed_error();
  }
  opened->marker_ = *marker;
  opened->metadata_ = stored->metadata;
  opened->marker_version_ = stored->info.get_version();
  // Release 0.1 deleted the marker with a second request, which a crash could prevent.
  if (get_stored_version(stored->data.view()) == 1) {
    RECKON_CO_RETURN_IF_ERROR(co_await opened->close_if_committed());
  }
  co_return opened;
}

Task<Result<UploadReceipt>> Upload::read_receipt(RequestRouter& router, MultipartUpload upload,
                                                 uint64_t request_digest, Duration timeout) {
  Result<Upload> closed = parse_handle(router, std::move(upload), timeout);
  RECKON_CO_RETURN_IF_ERROR(closed);
  const Result<ReadResult> stored =
      co_await router.read_key(closed->pool_, {.key = closed->keys_.make_receipt_key()}, {timeout});
  RECKON_CO_RETURN_IF_ERROR(stored);
  const Result<UploadMarker> receipt = decode_stored<UploadMarker>(stored->data);
  if (!receipt || receipt->request_digest != request_digest) co_return closed->make_closed_error();
  // The receipt is the first companion of the object.
  co_return UploadReceipt{request_digest, stored->info.tag, stored->metadata,
                          to_public_version(stored->info.get_version()) - 1};
}

ClusterTime Upload::get_cluster_time() const {
  return router_->get_session().map_tracker.get_cluster_time(
      router_->get_context().scheduler.get_time());
}

ClusterTime::duration Upload::get_lifetime() const {
  const ClientCoreOptions& options = router_->get_context().options;
  return kind_ == Kind::Multipart ? options.multipart_upload_lifetime
                                  : options.stream_upload_lifetime;
}

Task<Result<void>> Upload::renew_marker() {
  // Only the cluster time tells the age of another handle's marker, but it can go back.
  const Duration age = router_->get_context().scheduler.get_time() - renewal_time_;
  // Less than half, because the expiry clock may run 5% faster than this one.
  const Lifetime max_age = get_lifetime() * 7 / 16;
  if (age < max_age && get_cluster_time() + get_lifetime() - max_age < marker_.expiry_time) {
    co_return {};
  }
  co_return co_await rewrite_marker();
}

Task<void> Upload::renew_marker_periodically() {
  while (true) {
    co_await sleep_for(router_->get_context().scheduler, Duration(get_lifetime()) / 8);
    std::ignore = co_await rewrite_marker();
  }
}

StoredObject Upload::make_marker() {
  renewal_time_ = router_->get_context().scheduler.get_time();
  marker_.expiry_time = get_cluster_time() + get_lifetime();
  marker_.lifetime = get_lifetime();
  StoredObject object{
      keys_.make_marker_key(), {.kind = ObjectKind::Manifest}, metadata_, encode_stored(marker_)};
  if (kind_ == Kind::Multipart) object.info.tag = kMultipartTag;
  return object;
}

StoredObject Upload::make_receipt(UploadReceipt receipt) const {
  const UploadMarker marker{.expiry_time = get_cluster_time() + get_lifetime(),
                            .request_digest = receipt.request_digest,
                            .lifetime = get_lifetime()};
  return {keys_.make_receipt_key(),
          {.kind = ObjectKind::Manifest, .tag = std::move(receipt.tag)},
          std::move(receipt.metadata),
          encode_stored(marker)};
}

Future<Result<MutationResult>> Upload::start_marker_creation() {
  return router_->mutate_key(
      pool_, {.object = make_marker(), .conditions = {{.kind = ConditionKind::Absent}}}, timeout_);
}

Task<Result<void>> Upload::rewrite_marker() {
  Mutation mutation{.object = make_marker(), .conditions = {{.kind = ConditionKind::Present}}};
  co_return check_write(co_await router_->mutate_key(pool_, std::move(mutation), timeout_));
}

void Upload::write_chunk(ExtentId extent_id, uint64_t chunk_index, Bytes data, Duration timeout,
                         Callback<Result<MutationResult>> on_done) {
  Mutation mutation{.object = {.key = keys_.make_chunk_key(extent_id, chunk_index),
                               .metadata = Bytes::copy_from(marker_.object_name)},
                    .conditions = {{keys_.make_marker_key(), ConditionKind::Present}}};
  set_inline_data(mutation.object, std::move(data));
  router_->mutate_key(pool_, std::move(mutation), timeout, std::move(on_done));
}

Result<void> Upload::check_write(const Result<MutationResult>& result) const {
  if (has_error_code(result, ErrorCode::OutcomeUnknown)) {
    return make_error(ErrorCode::Unavailable, "the upload failed and the object is unchanged ({})",
                      result.error().message);
  }
  RECKON_RETURN_IF_ERROR(result);
  if (result->outcome != MutationOutcome::Applied) return make_closed_error();
  return {};
}

void Upload::set_manifest(StoredObject& object, std::vector<Extent> extents,
                          bool is_private) const {
  const Manifest manifest{
      .upload_id = keys_.upload_id, .extents = std::move(extents), .is_private = is_private};
  object.info.kind = ObjectKind::Manifest;
  object.info.size_bytes = manifest.get_size_bytes();
  object.data = encode_stored(manifest);
}

Task<Result<Version>> Upload::write_part(uint32_t part_number, Extent extent, std::string tag,
                                         bool is_private) {
  Mutation mutation{
      .object = {keys_.make_part_key(part_number),
                 {.tag = std::move(tag)},
                 Bytes::copy_from(marker_.object_name)},
      .conditions = {{keys_.make_marker_key(), ConditionKind::Present},
                     {keys_.make_writer_marker_key(extent.id), ConditionKind::Present}}};
  set_manifest(mutation.object, {extent}, is_private);
  mutation.companions.push_back(make_marker());
  mutation.companions.push_back({keys_.make_commit_record_key(extent.id),
                                 {.kind = ObjectKind::Inline, .tag = std::to_string(part_number)},
                                 mutation.object.metadata});
  Result<Version> version = get_mutation_version(
      co_await commit_mutation(*router_, pool_, std::move(mutation), timeout_, commit_));
  if (!has_error_code(version, ErrorCode::ConditionFailed)) co_return version;

  const Result<ReadResult> marker =
      co_await router_->read_key(pool_, {.key = keys_.make_marker_key()}, {timeout_});
  RECKON_CO_RETURN_IF_ERROR(marker);
  if (!marker->info.exists()) co_return make_closed_error();
  co_return make_error(ErrorCode::Unavailable,
                       "the writer of part {} expired, because it could not write for more than {} "
                       "s; write the part again",
                       part_number,
                       router_->get_context().options.stream_upload_lifetime.count() / 2);
}

Task<void> Upload::try_delete_extent(Extent extent) {
  constexpr size_t kDeletionWindow = 64;
  const Duration timeout = std::min(timeout_, router_->get_context().options.send_timeout);
  // The chunks of a committed part stay, whatever the caller assumes.
  const std::vector<Condition> conditions{
      {keys_.make_marker_key(), ConditionKind::Present},
      {keys_.make_commit_record_key(extent.id), ConditionKind::Absent}};
  std::deque<Future<Result<MutationResult>>> deletions;
  for (uint64_t index = 0;; deletions.pop_front()) {
    while (deletions.size() < kDeletionWindow && index * extent.chunk_size < extent.size_bytes) {
      deletions.push_back(router_->mutate_key(
          pool_, {.object = {keys_.make_chunk_key(extent.id, index++)}, .conditions = conditions},
          timeout));
    }
    if (deletions.empty()) co_return;
    if (const Result<MutationResult> result = co_await deletions.front(); !result) co_return;
  }
}

Task<Result<Version>> Upload::commit_stream(Mutation mutation, Extent extent) {
  set_manifest(mutation.object, {extent});
  mutation.companions.push_back({keys_.make_marker_key()});
  mutation.conditions.push_back({keys_.make_marker_key(), ConditionKind::Present});
  Result<Version> version = get_mutation_version(
      co_await commit_mutation(*router_, pool_, std::move(mutation), timeout_, commit_));
  if (!has_error_code(version, ErrorCode::ConditionFailed)) co_return version;

  // If the marker still exists, it existed then too, so the caller's condition is the failed one.
  // The test is a write, because the access key may have no right to read.
  RECKON_CO_RETURN_IF_ERROR(co_await rewrite_marker());
  co_return version;
}

Task<void> Upload::try_delete_marker() {
  const Duration timeout = std::min(timeout_, router_->get_context().options.send_timeout);
  std::ignore = co_await router_->mutate_key(pool_, {.object = {keys_.make_marker_key()}}, timeout);
}

Task<Result<Version>> Upload::commit_parts(Mutation mutation, std::vector<Extent> extents,
                                           UploadReceipt receipt) {
  const std::string marker_key = keys_.make_marker_key();
  set_manifest(mutation.object, std::move(extents));
  mutation.conditions.push_back({marker_key, ConditionKind::HasVersion, marker_version_});
  mutation.companions = {make_receipt(std::move(receipt)), {marker_key}};
  co_return get_mutation_version(
      co_await commit_mutation(*router_, pool_, std::move(mutation), timeout_, commit_));
}

Task<Result<void>> Upload::abort_parts(uint64_t request_digest) {
  Mutation mutation{.object = {keys_.make_marker_key()},
                    .companions = {make_receipt({request_digest})}};
  const Result<MutationResult> result =
      co_await commit_mutation(*router_, pool_, std::move(mutation), timeout_, commit_);
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return check_write(result);
}

tl::unexpected<Error> Upload::make_closed_error() const {
  if (kind_ != Kind::Multipart) {
    return make_error(ErrorCode::Unavailable,
                      "the upload expired after more than {} s without data; repeat the put",
                      get_lifetime().count() / 2);
  }
  return make_error(ErrorCode::NotFound,
                    "upload {} of key {:?} does not exist; it may have been completed or aborted",
                    format_upload_id(keys_.upload_id), marker_.object_name);
}

std::string format_upload_id(UploadId id) { return fmt::format("{:016x}", id.value); }

Result<Manifest> decode_manifest(const Bytes& data, uint64_t size_bytes) {
  Result<Manifest> manifest = decode_stored<Manifest>(data);
  if (manifest && manifest->get_size_bytes() == size_bytes) return manifest;
  return make_error(ErrorCode::Corrupt, "the manifest is invalid, or not in format version {}",
                    kLargeObjectFormatVersion);
}

}  // namespace reckon
