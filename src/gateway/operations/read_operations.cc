#include <numeric>

#include "client/stored_object.h"
#include "gateway/operations/operations.h"
#include "gateway/request/md5_metadata.h"
#include "gateway/request/object_headers.h"
#include "gateway/request/object_stream.h"
#include "gateway/request/public_access.h"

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
  RECKON_RETURN_IF_ERROR(
      check_object_access(request.identity, request.bucket_name, request.path.key, stat));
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
  add_expiration_header(response.headers, request, stat);
  add_metadata_headers(response.headers,
                       get_visible_metadata(request.identity, request.bucket_name, request.path.key,
                                            correct_md5_metadata(stat)),
                       request.http.target.query);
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
      add_checksum_headers(response.headers, stat);
    }
  }
  return response;
}

// Returns nothing if the object changed after its layout was read.
Task<S3Result<std::optional<HttpResponse>>> read_object_part(const S3Request& request,
                                                             uint64_t part_number) {
  const Result<ObjectLayout> layout =
      co_await read_object_layout(request.router, request.path, request.services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(layout);
  RECKON_CO_RETURN_IF_ERROR(
      check_object_access(request.identity, request.bucket_name, request.path.key, layout->stat));
  const std::vector<uint64_t>& sizes = layout->part_sizes;
  if (part_number > sizes.size()) {
    co_return make_http_error(kInvalidPartNumber, "partNumber is {}, but the object has {} parts",
                              part_number, sizes.size());
  }
  const uint64_t part_size = sizes[part_number - 1];
  const uint64_t end = std::reduce(sizes.begin(), sizes.begin() + part_number);
  ObjectStat stat = layout->stat;
  RequestedRange range{end - part_size, end - 1};
  if (part_size == 0) {
    // No range describes an empty part, and the object's checksum does not either.
    range = {};
    stat.size_bytes = 0;
    std::erase_if(stat.metadata, [](const auto& entry) { return is_checksum_header(entry.first); });
  }
  S3Result<HttpResponse> response = describe_object(request, stat, range);
  RECKON_CO_RETURN_IF_ERROR(response);
  if (is_multipart_object(stat, sizes.size())) {
    response->headers.add_field("x-amz-mp-parts-count", std::to_string(sizes.size()));
  }
  if (request.http.method == "GET" && response->stream_size > 0) {
    S3Result<ObjectStream> object = co_await open_object(request, request.path, range);
    RECKON_CO_RETURN_IF_ERROR(object);
    if (object->stat.version != stat.version) co_return std::nullopt;
    response->stream = std::move(object->content);
  }
  co_return std::move(*response);
}

}  // namespace

ResponseTask handle_head_object(const S3Request& request) {
  const S3Result<RequestedRange> range = parse_read_request(request);
  RECKON_CO_RETURN_IF_ERROR(range);
  const S3Result<ObjectStat> stat =
      co_await stat_with_md5(request, /*may_read_content=*/request.http.method == "HEAD");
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

ResponseTask handle_read_object_part(const S3Request& request) {
  const S3Result<uint32_t> part_number = request.parse_part_number();
  RECKON_CO_RETURN_IF_ERROR(part_number);
  RECKON_CO_RETURN_IF_ERROR(parse_read_request(request));
  if (request.http.headers.contains("range") || request.http.headers.contains("if-range")) {
    co_return make_http_error(kInvalidRequest, "partNumber excludes Range and If-Range");
  }
  const Scheduler& scheduler = request.services.loop;
  const MonotonicTime deadline = scheduler.get_time() + request.services.get_timeout();
  while (scheduler.get_time() < deadline) {
    auto response = co_await read_object_part(request, *part_number);
    RECKON_CO_RETURN_IF_ERROR(response);
    if (*response) co_return std::move(**response);
  }
  co_return make_http_error(kServiceUnavailable, "the object keeps changing; retry later");
}

}  // namespace reckon::gateway
