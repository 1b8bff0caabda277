#include "gateway/request/object_writing.h"

#include "gateway/auth/authorized_body.h"
#include "gateway/request/bucket_access.h"
#include "gateway/request/md5_metadata.h"
#include "gateway/request/object_headers.h"
#include "gateway/request/public_access.h"
#include "gateway/s3/xml_requests.h"

namespace reckon::gateway {
namespace {

constexpr PayloadLimit kObjectLimit{kMaxPutSize, kEntityTooLarge};

S3Result<ObjectPath> parse_copy_path(std::string_view header) {
  // As in S3, "+" is a space here. Clients send a plus sign as "%2B".
  std::string text(header);
  std::ranges::replace(text, '+', ' ');
  const S3Result<RequestTarget> target = parse_request_target(text);
  RECKON_RETURN_IF_ERROR(target);
  const std::optional<std::string_view> version_id = target->query.find_value("versionId");
  RECKON_RETURN_IF_ERROR(validate_version_id(version_id));
  if (target->query.size() > (version_id ? 1 : 0)) {
    return make_http_error(kInvalidArgument,
                           "x-amz-copy-source has a parameter other than versionId");
  }
  std::string_view key = target->path;
  if (key.starts_with('/')) key.remove_prefix(1);
  const std::string_view bucket = take_field(key, '/');
  if (!bucket.empty() && !key.empty()) return ObjectPath{std::string(bucket), std::string(key)};
  return make_http_error(kInvalidArgument, "x-amz-copy-source is {:?}; expected BUCKET/KEY",
                         header);
}

S3Result<RequestedRange> parse_copy_range(std::string_view header) {
  const RequestedRange range = parse_range(header);
  if (header.empty() || (range.first && range.last)) return range;
  return make_http_error(kInvalidArgument,
                         "x-amz-copy-source-range is {:?}; expected bytes=FIRST-LAST", header);
}

// A read ignores an invalid date (RFC 9110, section 13.1), but a copy would replace its target.
S3Result<void> validate_copy_dates(const FieldList& headers) {
  for (const char* name :
       {"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"}) {
    if (const auto date = headers.find_value(name); date && !parse_http_date(*date)) {
      return make_http_error(kInvalidArgument, "{} is {:?}; expected a date such as {:?}", name,
                             *date, format_http_date({}));
    }
  }
  return {};
}

}  // namespace

S3Result<Metadata> parse_object_settings(const S3Request& request) {
  const auto is_public = parse_public_access(request);
  RECKON_RETURN_IF_ERROR(is_public);
  if (*is_public == true) RECKON_RETURN_IF_ERROR(check_bucket_is_public(request));
  S3Result<Metadata> metadata = parse_metadata(request.http.headers);
  if (metadata) remove_computed_md5(*metadata);
  if (metadata && *is_public == false) mark_object_private(*metadata);
  return metadata;
}

Task<Result<void>> edit_metadata(const S3Request& request, std::function<void(Metadata&)> edit) {
  FencedCommit commit(request);
  co_return co_await commit.edit_metadata(std::move(edit));
}

Task<Result<void>> set_metadata_entry(const S3Request& request, std::string name,
                                      std::string value) {
  const auto edit = [name = std::move(name), value = std::move(value)](Metadata& metadata) {
    erase_setting(metadata, name);
    if (!value.empty()) metadata.emplace(name, value);
  };
  return edit_metadata(request, edit);
}

Task<S3Result<Version>> find_matching_version(const S3Request& request, const ObjectPath& path,
                                              std::string_view etags) {
  // The result would confirm a guess of the content's MD5.
  if (etags != "*" &&
      !request.identity.has_permission(Permission::Read, request.bucket_name, path.key)) {
    co_return make_http_error(kAccessDenied, "a condition on the ETag needs the right to read {:?}",
                              path.key);
  }
  const Result<ObjectStat> stat = co_await stat_object(request, path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  if (matches_etag(etags, *stat)) co_return stat->version;
  co_return make_http_error(kPreconditionFailed, "the object's ETag is not {:?}", etags);
}

S3Result<void> check_right_to_overwrite(const S3Request& request, const ObjectPath& path) {
  return check_permission(request, Permission::Delete, {request.bucket_name, path.key});
}

Task<S3Result<PutOptions>> resolve_write_conditions(const S3Request& request) {
  const auto required_etags = request.http.headers.find_value("if-match");
  const auto excluded_etags = request.http.headers.find_value("if-none-match");
  if (excluded_etags && (excluded_etags != "*" || required_etags)) {
    co_return make_http_error(kNotImplemented,
                              "a write supports either If-Match or If-None-Match: *");
  }
  if (required_etags) RECKON_CO_RETURN_IF_ERROR(check_right_to_overwrite(request, request.path));
  PutOptions options{.if_absent = excluded_etags || !request.may_overwrite(),
                     .timeout = request.services.get_timeout()};
  if (required_etags) {
    const S3Result<Version> version =
        co_await find_matching_version(request, request.path, *required_etags);
    RECKON_CO_RETURN_IF_ERROR(version);
    options.if_version = *version;
  }
  co_return options;
}

Task<S3Result<void>> check_mutation(const S3Request& request, const ObjectPath& path,
                                    std::optional<std::string_view> etags, Result<Version> result) {
  if (result) co_return {};
  if (result.error().code != ErrorCode::ConditionFailed) co_return forward_error(result);
  if (!request.http.headers.contains("if-none-match")) {
    RECKON_CO_RETURN_IF_ERROR(check_right_to_overwrite(request, path));
  }
  if (!etags) co_return forward_error(result);
  RECKON_CO_RETURN_IF_ERROR(co_await find_matching_version(request, path, *etags));
  co_return make_http_error(kConditionalRequestConflict,
                            "the object was rewritten during the request; retry");
}

S3Result<PayloadReader> open_upload_payload(const S3Request& request) {
  if (request.http.body_size && !request.http.headers.contains("content-length")) {
    return make_http_error(kMissingContentLength,
                           "an upload needs Content-Length or Transfer-Encoding: chunked");
  }
  return request.open_payload(kObjectLimit, request.http.headers);
}

Task<S3Result<void>> write_payload(const S3Request& request, PayloadReader& payload,
                                   StreamWriter& writer) {
  const bool is_copy = request.http.headers.contains("x-amz-copy-source");
  while (true) {
    HttpResult<Bytes> piece = co_await payload.read_piece();
    if (piece && piece->empty()) co_return {};
    if (piece) {
      Result<void> written = co_await writer.write(std::move(*piece));
      // An upload's body ends with its grant or its connection anyway.
      if (written && is_copy) written = co_await request.grant.confirm_access();
      if (written && is_copy) co_await request.http.report_progress();
      if (written && is_copy) written = check_client_connected(request.http);
      if (written) continue;
      piece = tl::unexpected<HttpError>(S3Error(written.error()));
    }
    co_await writer.abort();
    co_return forward_error(piece);
  }
}

HttpResponse make_upload_response(const PayloadDigests& digests) {
  HttpResponse response;
  response.headers.add_field("ETag", quote_etag(digests.md5_hex));
  if (digests.checksum) {
    response.headers.add_field(digests.checksum->first, digests.checksum->second);
  }
  return response;
}

bool is_copy_onto_itself(const S3Request& request) {
  const S3Result<ObjectPath> path = parse_copy_path(request.get_header("x-amz-copy-source"));
  return path && path->pool == request.bucket_name && path->key == request.path.key;
}

Task<S3Result<CopySource>> open_copy_source(const S3Request& request) {
  S3Result<ObjectPath> path = parse_copy_path(request.get_header("x-amz-copy-source"));
  RECKON_CO_RETURN_IF_ERROR(path);
  const S3Result<RequestedRange> range =
      parse_copy_range(request.get_header("x-amz-copy-source-range"));
  RECKON_CO_RETURN_IF_ERROR(range);
  RECKON_CO_RETURN_IF_ERROR(validate_copy_dates(request.http.headers));
  const std::string bucket_name = path->pool;
  RECKON_CO_RETURN_IF_ERROR(co_await open_bucket(request, Permission::Read, path->pool, path->key));

  S3Result<ObjectStream> object = co_await open_object(request, *path, *range);
  // No node checks the right to the source.
  Services& services = request.services;
  RECKON_CO_RETURN_IF_ERROR(services.shared.directory.check_rebuild_number(
      request.rebuild_number, services.client.get_map_stamp().epoch));
  RECKON_CO_RETURN_IF_ERROR(object);
  RECKON_CO_RETURN_IF_ERROR(
      check_object_access(request.identity, bucket_name, path->key, object->stat));
  object->stat.metadata = get_visible_metadata(request.identity, bucket_name, path->key,
                                               std::move(object->stat.metadata));
  const uint64_t size_bytes = object->stat.size_bytes;
  if (evaluate_read_conditions(request.http.headers, "x-amz-copy-source-", object->stat) !=
      ReadCondition::Holds) {
    co_return make_http_error(kPreconditionFailed,
                              "an x-amz-copy-source-if-* header does not hold");
  }
  if (range->last >= size_bytes) {
    co_return make_http_error(kInvalidRange, "the range ends after the source's {} bytes",
                              size_bytes);
  }
  object->content = std::make_unique<AuthorizedBody>(
      std::move(object->content),
      AccessGrant(request.services.loop, request.services.shared.directory, request.identity,
                  Permission::Read, bucket_name, path->key));
  S3Result<PayloadReader> payload = PayloadReader::open(
      {*object->content, range->resolve(size_bytes).length, {}, {}}, kObjectLimit,
      request.create_memory_reservation(), request.services.hash_threads);
  RECKON_CO_RETURN_IF_ERROR(payload);
  co_return CopySource{*path, std::move(*object), std::move(*payload)};
}

HttpResponse make_copy_response(const S3Request& request, const char* root_name,
                                const PayloadDigests& digests, WallTime modified_time) {
  XmlWriter xml(root_name);
  xml.add_text("ETag", quote_etag(digests.md5_hex));
  xml.add_text("LastModified", format_iso_date(to_http_time(modified_time)));
  if (digests.checksum) add_checksum_element(xml, *digests.checksum);
  if (digests.checksum && !request.http.target.query.contains("uploadId")) {
    xml.add_text("ChecksumType", get_checksum_type(*digests.checksum));
  }
  return xml.finish_response();
}

}  // namespace reckon::gateway
