#include "gateway/operations/object_headers.h"
#include "gateway/operations/operations.h"
#include "gateway/payload/object_stream.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

bool has_field_with_prefix(const FieldList& fields, std::string_view prefix) {
  return std::ranges::any_of(fields,
                             [&](const auto& field) { return field.first.starts_with(prefix); });
}

// A date never matches, because an object can change twice in one second.
bool is_range_applicable(const S3Request& request, const ObjectStat& stat) {
  const std::optional<std::string_view> etag = request.http.headers.find_value("if-range");
  return !etag || matches_etag(*etag, stat);
}

S3Result<RequestedRange> parse_read_request(const S3Request& request) {
  // Otherwise anyone could make a link that serves a public object as HTML.
  if (!request.identity.access_key &&
      has_field_with_prefix(request.http.target.query, "response-")) {
    return make_http_error(kInvalidRequest,
                           "an anonymous request cannot have response-* parameters");
  }
  return parse_range(request.get_header("range"));
}

// Returns everything but the stream.
S3Result<HttpResponse> describe_object(const S3Request& request, const ObjectStat& stat,
                                       RequestedRange range) {
  const FieldList& headers = request.http.headers;
  const ReadCondition condition = has_field_with_prefix(headers, "if-")
                                      ? evaluate_read_conditions(headers, "", stat)
                                      : ReadCondition::Holds;
  if (condition == ReadCondition::Failed) {
    return make_http_error(kPreconditionFailed, "If-Match or If-Unmodified-Since does not hold");
  }
  HttpResponse response;
  response.headers.add_field("ETag", format_etag(stat));
  response.headers.add_field("Last-Modified", format_http_date(to_http_time(stat.modified_time)));
  response.headers.add_field("Accept-Ranges", "bytes");
  add_metadata_headers(response.headers, stat.metadata, request.http.target.query);
  if (condition == ReadCondition::NotModified) {
    response.status = 304;
  } else if (range.is_present() && is_range_applicable(request, stat)) {
    const auto [offset, length] = range.resolve(stat.size_bytes);
    if (length == 0) {
      auto error = make_http_error(kInvalidRange, "the range {:?} is outside the object's {} bytes",
                                   request.get_header("range"), stat.size_bytes);
      error.value().headers = {{"Content-Range", fmt::format("bytes */{}", stat.size_bytes)}};
      return error;
    }
    response.status = 206;
    response.stream_size = length;
    response.headers.add_field("Content-Range", fmt::format("bytes {}-{}/{}", offset,
                                                            offset + length - 1, stat.size_bytes));
  } else {
    response.stream_size = stat.size_bytes;
    if (headers.contains("x-amz-checksum-mode")) {
      add_checksum_headers(response.headers, stat.metadata);
    }
  }
  return response;
}

}  // namespace

ResponseTask handle_head_object(const S3Request& request) {
  const S3Result<RequestedRange> range = parse_read_request(request);
  RECKON_CO_RETURN_IF_ERROR(range);
  const Result<ObjectStat> stat = co_await stat_object(request.services, request.path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  co_return describe_object(request, *stat, *range);
}

ResponseTask handle_get_object(const S3Request& request) {
  const FieldList& headers = request.http.headers;
  if (headers.contains("if-none-match") || headers.contains("if-modified-since")) {
    // A cache that revalidates usually needs no content.
    S3Result<HttpResponse> response = co_await handle_head_object(request);
    if (!response || response->status == 304) co_return response;
  }
  S3Result<RequestedRange> range = parse_read_request(request);
  RECKON_CO_RETURN_IF_ERROR(range);
  S3Result<ObjectStream> object = co_await open_object(request, request.path, *range);
  if (object && !is_range_applicable(request, object->stat)) {
    object = co_await open_object(request, request.path, {});
    range = RequestedRange();
  }
  RECKON_CO_RETURN_IF_ERROR(object);
  S3Result<HttpResponse> response = describe_object(request, object->stat, *range);
  if (response) response->stream = std::move(object->content);
  co_return response;
}

// No object has S3 tags, but the AWS CLI asks for them before a multipart copy.
ResponseTask handle_get_object_tagging(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await stat_object(request.services, request.path));
  XmlWriter xml("Tagging");
  xml.open_element("TagSet");
  co_return xml.finish_response();
}

}  // namespace reckon::gateway
