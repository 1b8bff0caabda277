#include "client/multipart.h"
#include "client/object_requests.h"
#include "gateway/operations/operations.h"
#include "gateway/operations/part_selection.h"
#include "gateway/request/fenced_commit.h"
#include "gateway/request/md5_metadata.h"
#include "gateway/request/object_headers.h"
#include "gateway/request/object_writing.h"
#include "gateway/request/public_access.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

// What distinguishes two completions. Receipts store its digest, so its encoding must not change.
struct CompletionRequest {
  std::vector<CompletedPart> parts;
  // The conditions, and the expected size and checksum of the object.
  std::map<std::string, std::string> headers;
};

MultipartUpload get_upload(const S3Request& request) {
  return {request.path.pool, request.path.key, request.get_parameter("uploadId")};
}

// The client reports an absent upload in the same way as an absent key.
template <typename Outcome>
S3Result<void> check_upload_result(const Outcome& result) {
  if (result) return {};
  S3Error error = result.error();
  if (error.code == kNoSuchKey) error.code = kNoSuchUpload;
  return tl::unexpected(error);
}

XmlWriter start_upload_document(const char* root_name, const S3Request& request) {
  XmlWriter xml(root_name);
  xml.add_text("Bucket", request.bucket_name);
  xml.add_text("Key", request.path.key);
  return xml;
}

Task<Result<UploadState>> read_stored_upload(const S3Request& request) {
  return read_upload_state(request.router, get_upload(request), request.services.get_timeout());
}

// A key that may not delete must not discard or replace the parts of another.
Task<S3Result<void>> check_upload_creator(const S3Request& request) {
  if (request.may_overwrite()) co_return {};
  const Result<Upload> upload =
      co_await Upload::open(request.router, get_upload(request), request.services.get_timeout());
  // A closed upload cannot change, and its receipt may answer the request.
  if (has_error_code(upload, ErrorCode::NotFound)) co_return {};
  RECKON_CO_RETURN_IF_ERROR(upload);
  const std::string& key_name = request.identity.access_key->name;
  if (upload->get_creator_name() == key_name) co_return {};
  co_return make_http_error(
      kAccessDenied, "key {:?} may not delete, so it may change only its own uploads", key_name);
}

S3Result<void> require_upload_checksum(const Upload& upload, PayloadReader& payload) {
  const Result<Metadata> metadata = decode_metadata(upload.get_metadata());
  RECKON_RETURN_IF_ERROR(metadata);
  const std::optional<UploadChecksum> checksum = UploadChecksum::find_in_metadata(*metadata);
  return checksum ? payload.require_checksum(checksum->header_name) : S3Result<void>();
}

Task<S3Result<void>> store_part(const S3Request& request, PayloadReader& payload, bool is_private) {
  const S3Result<uint32_t> number = request.parse_part_number();
  RECKON_CO_RETURN_IF_ERROR(number);
  RECKON_CO_RETURN_IF_ERROR(co_await check_upload_creator(request));
  const Result<Upload> upload =
      co_await Upload::open(request.router, get_upload(request), request.services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(upload));
  RECKON_CO_RETURN_IF_ERROR(require_upload_checksum(*upload, payload));
  FencedCommit commit(request, upload->get_keys().make_part_key(*number));
  StreamWriter writer(request.router, get_upload(request), *number, request.services.get_timeout());
  writer.set_commit_function(commit.get_commit_function());
  if (is_private) writer.mark_part_private();
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(co_await write_payload(request, payload, writer)));
  const auto& [md5_hex, checksum] = payload.get_digests();
  const std::string tag = format_part_tag({md5_hex, checksum ? checksum->second : ""});
  co_return check_upload_result(co_await writer.finish({.tag = tag}));
}

Task<S3Result<CompletionRequest>> read_completion_request(const S3Request& request) {
  CompletionRequest completion;
  FieldList body_headers;
  for (const auto& [name, value] : request.http.headers) {
    if (name.starts_with("if-") || name.starts_with(kChecksumPrefix) ||
        name == "x-amz-mp-object-size") {
      completion.headers[name] = value;
    } else {
      body_headers.add_field(name, value);
    }
  }
  auto parts = (co_await request.read_document(body_headers)).and_then(parse_completion_document);
  RECKON_CO_RETURN_IF_ERROR(parts);
  completion.parts = std::move(*parts);
  for (CompletedPart& part : completion.parts) part.etag = std::string(unquote_etag(part.etag));
  co_return completion;
}

S3Result<void> check_expected_object(const CompletionRequest& completion,
                                     const PartSelection& selection,
                                     const std::optional<UploadChecksum>& checksum) {
  const std::string& actual = selection.object_checksum;
  for (const auto& [name, expected] : completion.headers) {
    if (name == "x-amz-mp-object-size" && parse_integer(expected) != selection.size_bytes) {
      return make_http_error(kInvalidRequest, "{} is {:?}, but the parts have {} bytes", name,
                             expected, selection.size_bytes);
    }
    if (!name.starts_with(kChecksumPrefix)) continue;
    if (!checksum || (name == kChecksumTypeName ? expected != checksum->get_type_name()
                                                : name != checksum->header_name)) {
      return make_http_error(kInvalidRequest, "CreateMultipartUpload did not request this {}",
                             name);
    }
    // The part count is optional.
    if (name == checksum->header_name && expected != actual &&
        expected != actual.substr(0, actual.find('-'))) {
      return make_http_error(kBadDigest, "{} is {:?}, but the parts give {:?}", name, expected,
                             actual);
    }
  }
  return {};
}

struct CompletionPlan {
  std::vector<SelectedPart> parts;
  PutOptions options;
  // Only the checksum, because a larger receipt would count toward the quota.
  Metadata receipt_metadata;
};

// The plan names the tag of each part and the version of the object, so it cannot commit once
// anything that was checked here has changed.
Task<S3Result<CompletionPlan>> plan_completion(const S3Request& request,
                                               const CompletionRequest& completion) {
  const Result<UploadState> upload = co_await read_stored_upload(request);
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(upload));
  const std::optional<UploadChecksum> checksum = UploadChecksum::find_in_metadata(upload->metadata);
  S3Result<PartSelection> selection = select_parts(completion.parts, upload->parts, checksum);
  RECKON_CO_RETURN_IF_ERROR(selection);
  RECKON_CO_RETURN_IF_ERROR(check_expected_object(completion, *selection, checksum));
  S3Result<PutOptions> options = co_await resolve_write_conditions(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  options->tag = selection->object_tag;
  Metadata receipt_metadata;
  if (checksum) {
    receipt_metadata[checksum->header_name] = selection->object_checksum;
    store_checksum(options->metadata, {checksum->header_name, selection->object_checksum},
                   options->tag);
  }
  co_return CompletionPlan{std::move(selection->parts), std::move(*options),
                           std::move(receipt_metadata)};
}

Task<S3Result<UploadReceipt>> attempt_completion(const S3Request& request,
                                                 const CompletionRequest& completion,
                                                 uint64_t digest) {
  FencedCommit commit(request);
  S3Result<CompletionPlan> plan = co_await plan_completion(request, completion);
  RECKON_CO_RETURN_IF_ERROR(plan);
  const Result<Bytes> metadata = encode_metadata(plan->receipt_metadata);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  const UploadReceipt new_receipt{digest, plan->options.tag, *metadata};
  const Result<UploadReceipt> receipt =
      co_await complete_upload_once(request.router, get_upload(request), std::move(plan->parts),
                                    plan->options, new_receipt, commit.get_commit_function());
  if (has_error_code(receipt, ErrorCode::InvalidArgument)) {
    co_return make_http_error(kInvalidPart, "{}", receipt.error().message);
  }
  if (has_error_code(receipt, ErrorCode::ConditionFailed)) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_mutation(request, request.path,
                                                      request.http.headers.find_value("if-match"),
                                                      forward_error(receipt)));
  }
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(receipt));
  co_return *receipt;
}

Task<S3Result<UploadReceipt>> execute_completion(const S3Request& request,
                                                 const CompletionRequest& completion) {
  const uint64_t digest = compute_request_digest(encode(completion));
  const S3Result<UploadReceipt> result = co_await attempt_completion(request, completion, digest);
  if (result || result.error().code.http_status >= 500) co_return result;

  // The failure stands only if the upload is still open. Otherwise an earlier send of this request
  // may be what changed the upload or the object.
  RequestRouter& router = request.router;
  const Duration timeout = request.services.get_timeout();
  const Result<Upload> opened = co_await Upload::open(router, get_upload(request), timeout);
  if (opened) co_return result;
  if (opened.error().code != ErrorCode::NotFound) co_return forward_error(opened);
  const Result<UploadReceipt> receipt =
      co_await Upload::read_receipt(router, get_upload(request), digest, timeout);
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(receipt));
  co_return *receipt;
}

Task<Result<MutationResult>> commit_abort(const S3Request& request, Mutation mutation) {
  FencedCommit commit(request, mutation.object.key);
  co_return co_await commit.commit_mutation(std::move(mutation));
}

std::string format_object_url(const S3Request& request) {
  return fmt::format("{}://{}{}",
                     request.services.shared.options.certificate_path.empty() ? "http" : "https",
                     request.get_header("host"), encode_percent(request.http.target.path, "/"));
}

}  // namespace

ResponseTask handle_create_upload(const S3Request& request) {
  S3Result<Metadata> metadata = parse_object_settings(request);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  const auto checksum = UploadChecksum::parse_headers(request.http.headers);
  RECKON_CO_RETURN_IF_ERROR(checksum);
  RECKON_CO_RETURN_IF_ERROR(co_await remove_previous_md5(request, *metadata));
  if (*checksum) (*checksum)->add_to_metadata(*metadata);
  const AccessKey& key = *request.identity.access_key;
  const UploadAccess access{request.get_header(kAclName) == "public-read",
                            key.narrow_rights.empty() ? "" : key.name};
  const Result<MultipartUpload> upload = co_await create_upload_with_acl(
      request.router, request.path, {std::move(*metadata), request.services.get_timeout()}, access);
  RECKON_CO_RETURN_IF_ERROR(upload);
  XmlWriter xml = start_upload_document("InitiateMultipartUploadResult", request);
  xml.add_text("UploadId", upload->upload_id);
  HttpResponse response = xml.finish_response();
  if (*checksum) {
    response.headers.add_field("x-amz-checksum-algorithm",
                               format_checksum_algorithm((*checksum)->header_name));
    response.headers.add_field(kChecksumTypeName, (*checksum)->get_type_name());
  }
  co_return response;
}

ResponseTask handle_upload_part(const S3Request& request) {
  S3Result<PayloadReader> payload = open_upload_payload(request);
  RECKON_CO_RETURN_IF_ERROR(payload);
  RECKON_CO_RETURN_IF_ERROR(co_await store_part(request, *payload, /*is_private=*/false));
  co_return make_upload_response(payload->get_digests());
}

ResponseTask handle_upload_part_copy(const S3Request& request) {
  S3Result<CopySource> source = co_await open_copy_source(request);
  RECKON_CO_RETURN_IF_ERROR(source);
  RECKON_CO_RETURN_IF_ERROR(co_await store_part(request, source->payload,
                                                is_private_object(source->object.stat.metadata)));
  co_return make_copy_response(request, "CopyPartResult", source->payload.get_digests(),
                               request.services.loop.get_wall_time());
}

ResponseTask handle_list_parts(const S3Request& request) {
  const S3Result<uint64_t> marker = request.parse_integer_parameter("part-number-marker", 0);
  RECKON_CO_RETURN_IF_ERROR(marker);
  const S3Result<uint64_t> requested_limit =
      request.parse_integer_parameter("max-parts", kMaxPageSize);
  RECKON_CO_RETURN_IF_ERROR(requested_limit);
  const size_t limit = std::min(*requested_limit, kMaxPageSize);
  Result<UploadState> upload = co_await read_stored_upload(request);
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(upload));
  const std::optional<UploadChecksum> checksum = UploadChecksum::find_in_metadata(upload->metadata);
  std::vector<ListedPart>& parts = upload->parts;
  std::erase_if(parts, [&](const ListedPart& part) { return part.number <= *marker; });

  XmlWriter xml = start_upload_document("ListPartsResult", request);
  xml.add_text("UploadId", request.get_parameter("uploadId"));
  for (const char* name : {"Initiator", "Owner"})
    xml.add_user(name, request.identity.access_key->name);
  xml.add_text("StorageClass", get_storage_class(upload->metadata));
  xml.add_value("PartNumberMarker", *marker);
  xml.add_value("MaxParts", limit);
  if (checksum) {
    xml.add_text("ChecksumAlgorithm", format_checksum_algorithm(checksum->header_name));
    xml.add_text("ChecksumType", checksum->get_type_name());
  }
  xml.add_value("IsTruncated", parts.size() > limit);
  parts.resize(std::min(parts.size(), limit));
  xml.add_value("NextPartNumberMarker", parts.empty() ? *marker : parts.back().number);
  for (const ListedPart& part : parts) {
    const PartDigests digests = parse_part_tag(part.stat.tag);
    xml.open_element("Part");
    xml.add_value("PartNumber", part.number);
    xml.add_text("LastModified", format_iso_date(part.stat.modified_time));
    xml.add_text("ETag", quote_etag(digests.md5_hex));
    if (checksum) add_checksum_element(xml, {checksum->header_name, digests.checksum});
    xml.add_value("Size", part.stat.size_bytes);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_complete_upload(const S3Request& request) {
  const S3Result<CompletionRequest> completion = co_await read_completion_request(request);
  RECKON_CO_RETURN_IF_ERROR(completion);
  RECKON_CO_RETURN_IF_ERROR(co_await check_upload_creator(request));
  const S3Result<UploadReceipt> receipt = co_await execute_completion(request, *completion);
  RECKON_CO_RETURN_IF_ERROR(receipt);
  XmlWriter xml = start_upload_document("CompleteMultipartUploadResult", request);
  xml.add_text("Location", format_object_url(request));
  if (!receipt->tag.empty()) xml.add_text("ETag", quote_etag(receipt->tag));
  if (const auto checksum =
          find_checksum(decode_metadata(receipt->metadata).value_or(Metadata()), receipt->tag)) {
    add_checksum_element(xml, *checksum);
    xml.add_text("ChecksumType", get_checksum_type(*checksum));
  }
  co_return xml.finish_response();
}

ResponseTask handle_abort_upload(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await check_upload_creator(request));
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(co_await commit_upload_abort(
      request.router, get_upload(request), request.services.get_timeout(),
      std::bind_front(commit_abort, std::cref(request)))));
  co_return HttpResponse{.status = 204};
}

}  // namespace reckon::gateway
