#include "client/multipart.h"

#include "client/key_lister.h"
#include "client/object_requests.h"
#include "client/upload_lister.h"
#include "common/stored_value.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

constexpr uint64_t kAbortDigest = 0;

// Receipts store its digest, so its encoding must not change.
struct CompletionArguments {
  std::vector<SelectedPart> parts;
  Metadata metadata;
  std::string tag;
  bool if_absent = false;
  std::optional<Version> if_version;
  std::optional<std::chrono::seconds> expires_in;
};

Result<void> validate_parts(const std::vector<SelectedPart>& parts) {
  if (!parts.empty() && parts.back().number <= kMaxPartNumber &&
      std::ranges::adjacent_find(parts, std::greater_equal(), &SelectedPart::number) ==
          parts.end()) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "an upload needs at least one part, and ascending part numbers up to {}",
                    kMaxPartNumber);
}

// Returns the concatenation of the parts, which is private if any of them is.
Task<Result<Manifest>> read_part_manifests(RequestRouter& router, std::string pool,
                                           UploadKeys upload_keys, std::vector<SelectedPart> parts,
                                           Duration timeout) {
  std::vector<std::string> keys;
  keys.reserve(parts.size());
  for (const SelectedPart& part : parts) keys.push_back(upload_keys.make_part_key(part.number));
  const Result<std::vector<ReadResult>> records =
      co_await read_keys(router, std::move(pool), std::move(keys), timeout);
  RECKON_CO_RETURN_IF_ERROR(records);

  Manifest content;
  for (size_t index = 0; index < parts.size(); ++index) {
    const SelectedPart& part = parts[index];
    const ReadResult& record = (*records)[index];
    if (!record.info.exists()) {
      co_return make_error(ErrorCode::InvalidArgument, "part {} was not uploaded", part.number);
    }
    if (part.tag && part.tag != record.info.tag) {
      co_return make_error(ErrorCode::InvalidArgument, "part {} has the tag {:?}, not {:?}",
                           part.number, record.info.tag, *part.tag);
    }
    const Result<Manifest> manifest = decode_manifest(record.data, record.info.size_bytes);
    RECKON_CO_RETURN_IF_ERROR(manifest);
    content.extents.insert(content.extents.end(), manifest->extents.begin(),
                           manifest->extents.end());
    content.is_private |= manifest->is_private;
  }
  co_return content;
}

Task<Result<Version>> attempt_completion(RequestRouter& router, const MultipartUpload& upload,
                                         Upload& opened, std::vector<SelectedPart> parts,
                                         PutOptions options, UploadReceipt receipt) {
  Result<Metadata> metadata = decode_metadata(opened.get_metadata());
  RECKON_CO_RETURN_IF_ERROR(metadata);
  options.metadata.merge(*metadata);
  Result<Manifest> content = co_await read_part_manifests(router, upload.pool, opened.get_keys(),
                                                          std::move(parts), options.timeout);
  RECKON_CO_RETURN_IF_ERROR(content);
  if (content->is_private && !opened.is_public()) mark_object_private(options.metadata);
  Result<Mutation> mutation = make_put_mutation(upload.key, options);
  RECKON_CO_RETURN_IF_ERROR(mutation);
  co_return co_await opened.commit_parts(std::move(*mutation), std::move(content->extents),
                                         std::move(receipt));
}

}  // namespace

Task<Result<MultipartUpload>> create_upload(RequestRouter& router, ObjectPath path,
                                            CreateUploadOptions options) {
  return create_upload_with_acl(router, std::move(path), std::move(options), {});
}

Task<Result<MultipartUpload>> create_upload_with_acl(RequestRouter& router, ObjectPath path,
                                                     CreateUploadOptions options,
                                                     UploadAccess access) {
  RECKON_CO_RETURN_IF_ERROR(validate_key(path.key));
  const Result<Bytes> metadata = encode_metadata(options.metadata);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  const Result<Upload> upload = co_await Upload::create(router, path, Upload::Kind::Multipart,
                                                        *metadata, options.timeout, access);
  RECKON_CO_RETURN_IF_ERROR(upload);
  co_return MultipartUpload{path.pool, path.key, format_upload_id(upload->get_keys().upload_id)};
}

Task<Result<UploadState>> read_upload_state(RequestRouter& router, MultipartUpload upload,
                                            Duration timeout) {
  const Result<Upload> opened = co_await Upload::open(router, upload, timeout);
  RECKON_CO_RETURN_IF_ERROR(opened);
  const std::string prefix = opened->get_keys().make_extent_prefix(kPartListExtentId);
  Result<std::vector<KeyEntry>> entries = co_await list_keys(
      router, {upload.pool, {prefix, prefix}, kMaxPartNumber, opened->get_keys().key_hash},
      timeout);
  RECKON_CO_RETURN_IF_ERROR(entries);
  // The parts of an upload that has closed meanwhile may be partly collected.
  RECKON_CO_RETURN_IF_ERROR(co_await Upload::open(router, upload, timeout));
  Result<Metadata> metadata = decode_metadata(opened->get_metadata());
  RECKON_CO_RETURN_IF_ERROR(metadata);
  std::vector<ListedPart> parts;
  for (KeyEntry& entry : *entries) {
    parts.push_back({get_part_number(entry.key), make_object_stat(std::move(entry.info))});
  }
  co_return UploadState{std::move(*metadata), std::move(parts)};
}

Task<Result<std::vector<ListedPart>>> list_parts(RequestRouter& router, MultipartUpload upload,
                                                 Duration timeout) {
  co_return (co_await read_upload_state(router, std::move(upload), timeout))
      .map(&UploadState::parts);
}

Task<Result<std::vector<ListedUpload>>> list_uploads(RequestRouter& router, std::string pool,
                                                     std::string prefix, Duration timeout) {
  const ListOptions options{.prefix = std::move(prefix), .limit = SIZE_MAX, .timeout = timeout};
  Result<UploadPage> page = co_await list_upload_page(router, std::move(pool), options, "");
  RECKON_CO_RETURN_IF_ERROR(page);
  std::vector<ListedUpload> uploads = std::move(page->uploads);
  std::ranges::sort(uploads, {}, [](const ListedUpload& listed) {
    return std::tie(listed.upload.key, listed.creation_time);
  });
  co_return uploads;
}

uint64_t compute_request_digest(const Bytes& request) {
  // Never kAbortDigest.
  return hash_object_name(request.view()) | 1;
}

Task<Result<UploadReceipt>> complete_upload_once(RequestRouter& router, MultipartUpload upload,
                                                 std::vector<SelectedPart> parts,
                                                 PutOptions options, UploadReceipt receipt,
                                                 CommitFunction commit) {
  RECKON_CO_RETURN_IF_ERROR(validate_parts(parts));
  const Scheduler& scheduler = router.get_context().scheduler;
  const MonotonicTime start_time = scheduler.get_time();

  Result<Version> version;
  for (ObjectVersion marker_version{};;) {
    Result<Upload> opened = co_await Upload::open(router, upload, options.timeout);
    if (has_error_code(opened, ErrorCode::NotFound)) {
      co_return co_await Upload::read_receipt(router, upload, receipt.request_digest,
                                              options.timeout);
    }
    RECKON_CO_RETURN_IF_ERROR(opened);
    // The upload has not changed during the last attempt, so the arguments caused its failure.
    if (opened->get_marker_version() == marker_version) co_return forward_error(version);
    if (marker_version != ObjectVersion{} && scheduler.get_time() - start_time > options.timeout) {
      co_return make_error(ErrorCode::Unavailable, "the parts of upload {} keep changing",
                           upload.upload_id);
    }
    marker_version = opened->get_marker_version();
    opened->set_commit_function(commit);
    version = co_await attempt_completion(router, upload, *opened, parts, options, receipt);
    if (!has_error_code(version, ErrorCode::ConditionFailed) &&
        !has_error_code(version, ErrorCode::InvalidArgument)) {
      break;
    }
  }
  RECKON_CO_RETURN_IF_ERROR(version);
  receipt.version = *version;
  co_return receipt;
}

Task<Result<Version>> complete_upload(RequestRouter& router, MultipartUpload upload,
                                      std::vector<SelectedPart> parts, PutOptions options) {
  const uint64_t request_digest = compute_request_digest(
      encode(CompletionArguments{parts, options.metadata, options.tag, options.if_absent,
                                 options.if_version, options.expires_in}));
  RECKON_CO_RETURN_IF_ERROR(encode_metadata(options.metadata));
  // Only a gateway reads the metadata of a receipt, which would count toward the quota.
  UploadReceipt receipt{request_digest, options.tag};
  const Result<UploadReceipt> result = co_await complete_upload_once(
      router, std::move(upload), std::move(parts), std::move(options), std::move(receipt));
  co_return result.map(&UploadReceipt::version);
}

Task<Result<void>> abort_upload(RequestRouter& router, MultipartUpload upload, Duration timeout) {
  return commit_upload_abort(router, std::move(upload), timeout, {});
}

Task<Result<void>> commit_upload_abort(RequestRouter& router, MultipartUpload upload,
                                       Duration timeout, CommitFunction commit) {
  Result<Upload> opened = co_await Upload::open(router, upload, timeout);
  if (has_error_code(opened, ErrorCode::Corrupt)) {
    opened = Upload::parse_handle(router, upload, timeout);
  }
  if (opened) opened->set_commit_function(std::move(commit));
  Result<void> result = opened ? co_await opened->abort_parts(kAbortDigest) : forward_error(opened);
  if (!has_error_code(result, ErrorCode::NotFound)) co_return result;
  RECKON_CO_RETURN_IF_ERROR(co_await Upload::read_receipt(router, upload, kAbortDigest, timeout));
  co_return {};
}

}  // namespace reckon
