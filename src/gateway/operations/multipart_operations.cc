#include "client/multipart.h"
#include "gateway/operations/object_headers.h"
#include "gateway/operations/operations.h"
#include "gateway/payload/object_writing.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

constexpr uint64_t kMinPartSize = 5 * kMiB;

// A part's tag is its MD5, followed by as much of its checksum as fits.
std::string make_part_tag(std::string_view md5_hex, std::string_view checksum) {
  return fmt::format("{}{}", md5_hex, checksum).substr(0, kMaxTagSize);
}

std::string get_part_md5(const ListedPart& part) { return part.stat.tag.substr(0, 2 * kMd5Size); }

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

Task<Result<std::vector<ListedPart>>> list_stored_parts(const S3Request& request) {
  return list_parts(request.services.client.get_router(), get_upload(request),
                    request.services.get_timeout());
}

Task<S3Result<void>> store_part(const S3Request& request, PayloadReader& payload) {
  const uint64_t number = request.parse_integer_parameter("partNumber", 0).value_or(0);
  if (number < 1 || number > kMaxPartNumber) {
    co_return make_http_error(kInvalidArgument, "partNumber must be from 1 to {}", kMaxPartNumber);
  }
  StreamWriter writer(request.services.client.get_router(), get_upload(request), number,
                      request.services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(co_await write_payload(payload, writer)));
  const auto& [md5_hex, checksum] = payload.get_digests();
  const std::string tag = make_part_tag(md5_hex, checksum ? checksum->second : "");
  co_return check_upload_result(co_await writer.finish({.tag = tag}));
}

struct PartSelection {
  std::vector<SelectedPart> parts;
  // The MD5 of the parts' MD5s, and the part count.
  std::string object_tag;
};

S3Result<PartSelection> select_parts(const std::vector<CompletedPart>& requested_parts,
                                     const std::vector<ListedPart>& stored_parts) {
  PartSelection selection;
  std::string digests;
  for (const auto& [number, etag, checksum] : requested_parts) {
    const auto part = std::ranges::lower_bound(stored_parts, number, {}, &ListedPart::number);
    const std::string_view md5_hex = unquote_etag(etag);
    if (part == stored_parts.end() || part->number != number || get_part_md5(*part) != md5_hex ||
        (!checksum.empty() && part->stat.tag != make_part_tag(md5_hex, checksum))) {
      return make_http_error(kInvalidPart,
                             "part {} was not uploaded, or has another ETag or checksum", number);
    }
    if (number != requested_parts.back().number && part->stat.size_bytes < kMinPartSize) {
      return make_http_error(kEntityTooSmall,
                             "part {} has {} bytes; only the last may have under {}", number,
                             part->stat.size_bytes, kMinPartSize);
    }
    selection.parts.push_back({number, part->stat.tag});
    digests += decode_hex(md5_hex).value_or("");
  }
  // Parts that another kind of client wrote have no MD5, and then the object has none either.
  if (digests.size() == kMd5Size * requested_parts.size()) {
    selection.object_tag =
        fmt::format("{}-{}", encode_hex(compute_digest("md5", digests)), requested_parts.size());
  }
  return selection;
}

}  // namespace

ResponseTask handle_create_upload(const S3Request& request) {
  S3Result<Metadata> metadata = parse_object_settings(request);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  const auto algorithm = request.http.headers.find_value("x-amz-checksum-algorithm");
  if (algorithm && !Hasher::create(to_lower_case(*algorithm))) {
    co_return make_http_error(kNotImplemented, "the checksum algorithm {:?} is not supported",
                              *algorithm);
  }
  const Result<MultipartUpload> upload =
      co_await create_upload(request.services.client.get_router(), request.path,
                             {std::move(*metadata), request.services.get_timeout()});
  RECKON_CO_RETURN_IF_ERROR(upload);
  XmlWriter xml = start_upload_document("InitiateMultipartUploadResult", request);
  xml.add_text("UploadId", upload->upload_id);
  co_return xml.finish_response();
}

ResponseTask handle_upload_part(const S3Request& request) {
  S3Result<PayloadReader> payload = open_upload_payload(request);
  RECKON_CO_RETURN_IF_ERROR(payload);
  RECKON_CO_RETURN_IF_ERROR(co_await store_part(request, *payload));
  co_return make_upload_response(payload->get_digests());
}

ResponseTask handle_upload_part_copy(const S3Request& request) {
  S3Result<CopySource> source = co_await open_copy_source(request);
  RECKON_CO_RETURN_IF_ERROR(source);
  RECKON_CO_RETURN_IF_ERROR(co_await store_part(request, source->payload));
  co_return make_copy_response(request, "CopyPartResult", source->payload.get_digests());
}

ResponseTask handle_list_parts(const S3Request& request) {
  const S3Result<uint64_t> marker = request.parse_integer_parameter("part-number-marker", 0);
  RECKON_CO_RETURN_IF_ERROR(marker);
  const S3Result<uint64_t> requested_limit =
      request.parse_integer_parameter("max-parts", kMaxPageSize);
  RECKON_CO_RETURN_IF_ERROR(requested_limit);
  const size_t limit = std::min(*requested_limit, kMaxPageSize);
  Result<std::vector<ListedPart>> parts = co_await list_stored_parts(request);
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(parts));
  std::erase_if(*parts, [&](const ListedPart& part) { return part.number <= *marker; });

  XmlWriter xml = start_upload_document("ListPartsResult", request);
  xml.add_text("UploadId", request.get_parameter("uploadId"));
  xml.add_text("StorageClass", "STANDARD");
  xml.add_value("PartNumberMarker", *marker);
  xml.add_value("MaxParts", limit);
  xml.add_value("IsTruncated", parts->size() > limit);
  parts->resize(std::min(parts->size(), limit));
  xml.add_value("NextPartNumberMarker", parts->empty() ? *marker : parts->back().number);
  for (const ListedPart& part : *parts) {
    xml.open_element("Part");
    xml.add_value("PartNumber", part.number);
    xml.add_text("LastModified", format_iso_date(part.stat.modified_time));
    xml.add_text("ETag", quote_etag(get_part_md5(part)));
    xml.add_value("Size", part.stat.size_bytes);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_complete_upload(const S3Request& request) {
  const auto requested_parts =
      (co_await request.read_document()).and_then(parse_completion_document);
  RECKON_CO_RETURN_IF_ERROR(requested_parts);
  const Result<std::vector<ListedPart>> stored_parts = co_await list_stored_parts(request);
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(stored_parts));
  S3Result<PartSelection> selection = select_parts(*requested_parts, *stored_parts);
  RECKON_CO_RETURN_IF_ERROR(selection);
  S3Result<PutOptions> options = co_await resolve_write_conditions(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  options->tag = selection->object_tag;

  const Result<Version> version =
      co_await complete_upload(request.services.client.get_router(), get_upload(request),
                               std::move(selection->parts), *options);
  if (has_error_code(version, ErrorCode::NotFound)) {
    co_return forward_error(check_upload_result(version));
  }
  RECKON_CO_RETURN_IF_ERROR(co_await check_mutation(
      request, request.path, request.http.headers.find_value("if-match"), version));
  XmlWriter xml = start_upload_document("CompleteMultipartUploadResult", request);
  if (!options->tag.empty()) xml.add_text("ETag", quote_etag(options->tag));
  co_return xml.finish_response();
}

ResponseTask handle_abort_upload(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(check_upload_result(co_await abort_upload(
      request.services.client.get_router(), get_upload(request), request.services.get_timeout())));
  co_return HttpResponse{.status = 204};
}

}  // namespace reckon::gateway
