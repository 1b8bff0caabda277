#include "client/object_requests.h"
#include "client/stored_object.h"
#include "gateway/operations/operations.h"
#include "gateway/request/fenced_commit.h"
#include "gateway/request/object_headers.h"
#include "gateway/request/object_writing.h"
#include "gateway/request/public_access.h"
#include "gateway/s3/object_tags.h"

namespace reckon::gateway {
namespace {

// Returns whether is_repeated_put() may answer the sender. Its result confirms a guess of the
// content, so a sender who may not read gets it only for objects whose `metadata` names its key.
bool prepare_for_repetition(const S3Request& request, Metadata& metadata) {
  // A copy must not inherit the entry.
  metadata.erase(kWriterName);
  if (request.may_overwrite() || request.http.headers.contains("if-none-match")) return false;
  if (request.identity.has_permission(Permission::Read, request.bucket_name, request.path.key)) {
    return true;
  }
  metadata[kWriterName] = request.identity.access_key->name;
  if (encode_metadata(metadata)) return true;
  metadata.erase(kWriterName);
  return false;
}

// Returns whether the object is already as a put with `digest` and `metadata` would store it. A
// sender who may not overwrite cannot otherwise repeat a put whose response was lost.
Task<Result<bool>> is_repeated_put(const S3Request& request, std::string digest,
                                   Metadata metadata) {
  const Result<ObjectStat> stat = co_await stat_object(request, request.path);
  if (has_error_code(stat, ErrorCode::NotFound)) co_return false;
  RECKON_CO_RETURN_IF_ERROR(stat);
  co_return stat->tag == digest && stat->metadata == metadata && !stat->expiry_time;
}

// `etags` is what `options.if_version` was derived from.
Task<S3Result<void>> store_object(const S3Request& request, FencedCommit& commit,
                                  PayloadReader& payload, PutOptions options,
                                  std::optional<std::string_view> etags) {
  Metadata metadata = std::exchange(options.metadata, {});
  StreamWriter writer(request.router, request.path, std::move(options));
  writer.set_commit_function(commit.get_commit_function());
  RECKON_CO_RETURN_IF_ERROR(co_await write_payload(request, payload, writer));
  const PayloadDigests& digests = payload.get_digests();
  if (digests.checksum) store_checksum(metadata, *digests.checksum, digests.md5_hex);
  const bool may_repeat = prepare_for_repetition(request, metadata);
  Result<Version> version = co_await writer.finish({metadata, digests.md5_hex});
  if (commit.was_overwritten()) co_return {};
  if (may_repeat && has_error_code(version, ErrorCode::ConditionFailed)) {
    const Result<bool> is_repeated =
        co_await is_repeated_put(request, digests.md5_hex, std::move(metadata));
    RECKON_CO_RETURN_IF_ERROR(is_repeated);
    if (*is_repeated) co_return {};
  }
  co_return co_await check_mutation(request, request.path, etags, std::move(version));
}

Task<S3Result<PutOptions>> prepare_put(const S3Request& request) {
  S3Result<Metadata> metadata = parse_object_settings(request);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  S3Result<PutOptions> options = co_await resolve_write_conditions(request);
  if (options) options->metadata = std::move(*metadata);
  co_return options;
}

// Returns whether the header `name` is REPLACE rather than COPY.
S3Result<bool> parse_directive(const S3Request& request, std::string_view name) {
  const std::string_view directive = request.http.headers.find_value(name).value_or("COPY");
  if (directive == "COPY" || directive == "REPLACE") return directive == "REPLACE";
  return make_http_error(kInvalidArgument, "{} must be COPY or REPLACE, not {:?}", name, directive);
}

// No object has annotations, so both values have the same effect.
S3Result<void> validate_annotation_directive(const S3Request& request) {
  constexpr std::string_view kName = "x-amz-object-annotation-directive";
  const std::string_view directive = request.http.headers.find_value(kName).value_or("COPY");
  if (directive == "COPY" || directive == "EXCLUDE") return {};
  return make_http_error(kInvalidArgument, "{} must be COPY or EXCLUDE, not {:?}", kName,
                         directive);
}

// Takes each entry from the source or the request. The copy computes its own checksum.
S3Result<Metadata> select_copy_metadata(const S3Request& request, const Metadata& source,
                                        const Metadata& requested) {
  const S3Result<bool> replaces_metadata = parse_directive(request, "x-amz-metadata-directive");
  RECKON_RETURN_IF_ERROR(replaces_metadata);
  const S3Result<bool> replaces_tags = parse_directive(request, "x-amz-tagging-directive");
  RECKON_RETURN_IF_ERROR(replaces_tags);
  const auto is_replaced = [&](const std::string& name) {
    if (is_setting_name(name, kAclName)) return !request.get_header(kAclName).empty();
    if (is_setting_name(name, kTaggingName)) return *replaces_tags;
    // As in S3, a copy inherits neither.
    if (name == kStorageClassName || name == kRedirectLocationName) return true;
    return *replaces_metadata || name.starts_with(kChecksumPrefix);
  };
  Metadata metadata;
  for (const auto& entry : source) {
    if (!is_replaced(entry.first)) metadata.insert(entry);
  }
  for (const auto& entry : requested) {
    if (is_replaced(entry.first)) metadata.insert(entry);
  }
  return metadata;
}

S3Result<void> select_copy_checksum(const S3Request& request, CopySource& source) {
  const S3Result<std::string> header_name = parse_checksum_algorithm(request.http.headers);
  RECKON_RETURN_IF_ERROR(header_name);
  if (!header_name->empty()) return source.payload.require_checksum(*header_name);
  const std::optional<FieldList::Field> checksum =
      find_checksum(source.object.stat.metadata, source.object.stat.tag);
  return checksum ? source.payload.require_checksum(checksum->first) : S3Result<void>();
}

// Reads the content of `source` unless it has the digests that a copy needs.
Task<S3Result<PayloadDigests>> resolve_digests(const S3Request& request, FencedCommit& commit,
                                               CopySource& source) {
  const ObjectStat& stat = source.object.stat;
  if (has_content_md5(stat) && !request.http.headers.contains("x-amz-checksum-algorithm")) {
    co_return PayloadDigests{stat.tag, find_checksum(stat.metadata, stat.tag)};
  }
  commit.end_turn();
  while (true) {
    const HttpResult<Bytes> piece = co_await source.payload.read_piece();
    RECKON_CO_RETURN_IF_ERROR(piece);
    if (piece->empty()) co_return source.payload.get_digests();
    co_await request.http.report_progress();
    RECKON_CO_RETURN_IF_ERROR(check_client_connected(request.http));
  }
}

// The primary chooses the modification time, and its reply lacks it. The copy has succeeded even if
// the object cannot be read now.
Task<HttpResponse> describe_copy(const S3Request& request, PayloadDigests digests) {
  const WallTime commit_time = request.services.loop.get_wall_time();
  const Result<ObjectStat> stat = co_await stat_object(request, request.path);
  const bool is_copy = stat && stat->tag == digests.md5_hex;
  co_return make_copy_response(request, "CopyObjectResult", digests,
                               is_copy ? stat->modified_time : commit_time);
}

// Keeps the chunks of the object.
ResponseTask copy_onto_itself(const S3Request& request, FencedCommit& commit, CopySource& source,
                              PutOptions options) {
  const FieldList& headers = request.http.headers;
  if (request.get_header("x-amz-metadata-directive") != "REPLACE" &&
      !headers.contains("x-amz-checksum-algorithm") && !headers.contains(kStorageClassName) &&
      !headers.contains(kRedirectLocationName)) {
    co_return make_http_error(kInvalidRequest,
                              "a copy onto itself needs x-amz-metadata-directive: REPLACE");
  }
  if (options.if_absent) co_return make_http_error(kPreconditionFailed, "the object exists");
  const S3Result<PayloadDigests> digests = co_await resolve_digests(request, commit, source);
  RECKON_CO_RETURN_IF_ERROR(digests);
  if (digests->checksum) store_checksum(options.metadata, *digests->checksum, digests->md5_hex);
  options.tag = digests->md5_hex;
  // The digests and the copied settings describe only this version.
  options.if_version = options.if_version.value_or(source.object.stat.version);
  Result<Version> version = co_await rewrite_object(
      request.router, request.path, std::move(options), commit.get_commit_function());
  const std::string_view etags = request.http.headers.find_value("if-match").value_or("*");
  RECKON_CO_RETURN_IF_ERROR(
      co_await check_mutation(request, request.path, etags, std::move(version)));
  co_return co_await describe_copy(request, *digests);
}

ResponseTask copy_object(const S3Request& request, FencedCommit& commit) {
  S3Result<PutOptions> options = co_await prepare_put(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  S3Result<CopySource> source = co_await open_copy_source(request);
  RECKON_CO_RETURN_IF_ERROR(source);
  RECKON_CO_RETURN_IF_ERROR(select_copy_checksum(request, *source));
  S3Result<Metadata> metadata =
      select_copy_metadata(request, source->object.stat.metadata, options->metadata);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  options->metadata = std::move(*metadata);

  if (source->path.pool == request.path.pool && source->path.key == request.path.key) {
    co_return co_await copy_onto_itself(request, commit, *source, std::move(*options));
  }
  const std::optional<std::string_view> etags = request.http.headers.find_value("if-match");
  RECKON_CO_RETURN_IF_ERROR(
      co_await store_object(request, commit, source->payload, std::move(*options), etags));
  co_return co_await describe_copy(request, source->payload.get_digests());
}

}  // namespace

ResponseTask handle_put_object(const S3Request& request) {
  S3Result<PayloadReader> payload = open_upload_payload(request);
  RECKON_CO_RETURN_IF_ERROR(payload);
  FencedCommit commit(request);
  S3Result<PutOptions> options = co_await prepare_put(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  RECKON_CO_RETURN_IF_ERROR(co_await store_object(request, commit, *payload, std::move(*options),
                                                  request.http.headers.find_value("if-match")));
  HttpResponse response = make_upload_response(payload->get_digests());
  if (payload->get_digests().checksum) response.headers.add_field(kChecksumTypeName, "FULL_OBJECT");
  co_return response;
}

ResponseTask handle_copy_object(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(validate_annotation_directive(request));
  FencedCommit commit(request);
  if (!is_copy_onto_itself(request)) co_return co_await copy_object(request, commit);
  RECKON_CO_RETURN_IF_ERROR(check_right_to_overwrite(request, request.path));
  RECKON_CO_RETURN_IF_ERROR(co_await commit.wait_for_turn());
  S3Result<HttpResponse> response = co_await copy_object(request, commit);
  if (response || response.error().code != kConditionalRequestConflict) co_return response;
  // An earlier write of another gateway may have replaced the version that the copy read.
  RECKON_CO_RETURN_IF_ERROR(co_await commit.wait_for_turn());
  RECKON_CO_RETURN_IF_ERROR(co_await commit.probe_version());
  co_return co_await copy_object(request, commit);
}

}  // namespace reckon::gateway
