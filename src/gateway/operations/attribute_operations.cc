#include <set>

#include "client/stored_object.h"
#include "gateway/operations/operations.h"
#include "gateway/request/object_headers.h"
#include "gateway/request/public_access.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kAttributeNames[] = {"ETag", "Checksum", "ObjectParts", "StorageClass",
                                                "ObjectSize"};

S3Result<std::set<std::string_view>> parse_attribute_names(std::string_view header) {
  std::set<std::string_view> names;
  do {
    const std::string_view name = trim_whitespace(take_field(header, ','));
    if (std::ranges::count(kAttributeNames, name) == 0) {
      return make_http_error(kInvalidArgument,
                             "x-amz-object-attributes has {:?}; expected some of {}", name,
                             fmt::join(kAttributeNames, ", "));
    }
    names.insert(name);
  } while (!header.empty());
  return names;
}

S3Result<void> add_object_parts(XmlWriter& xml, const FieldList& headers,
                                const std::vector<uint64_t>& part_sizes) {
  const auto marker = parse_integer(headers.find_value("x-amz-part-number-marker").value_or("0"));
  const auto limit = parse_integer(headers.find_value("x-amz-max-parts").value_or("1000"));
  if (!marker || !limit) {
    return make_http_error(
        kInvalidArgument,
        "x-amz-part-number-marker and x-amz-max-parts must be non-negative integers");
  }
  const size_t first_index = std::min(*marker, part_sizes.size());
  const size_t end_index = first_index + std::min(*limit, part_sizes.size() - first_index);
  xml.open_element("ObjectParts");
  xml.add_value("PartsCount", part_sizes.size());
  xml.add_value("PartNumberMarker", *marker);
  xml.add_value("NextPartNumberMarker", end_index);
  xml.add_value("MaxParts", *limit);
  xml.add_value("IsTruncated", end_index < part_sizes.size());
  for (size_t index = first_index; index < end_index; ++index) {
    xml.open_element("Part");
    xml.add_value("PartNumber", index + 1);
    xml.add_value("Size", part_sizes[index]);
    xml.close_element();
  }
  xml.close_element();
  return {};
}

}  // namespace

ResponseTask handle_get_object_attributes(const S3Request& request) {
  const auto names = parse_attribute_names(request.get_header("x-amz-object-attributes"));
  RECKON_CO_RETURN_IF_ERROR(names);
  const Result<ObjectLayout> layout =
      co_await read_object_layout(request.router, request.path, request.services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(layout);
  const ObjectStat& stat = layout->stat;
  RECKON_CO_RETURN_IF_ERROR(
      check_object_access(request.identity, request.bucket_name, request.path.key, stat));

  XmlWriter xml("GetObjectAttributesResponse");
  if (names->contains("ETag")) xml.add_text("ETag", unquote_etag(format_etag(stat)));
  if (const auto checksum = find_checksum(stat.metadata, stat.tag);
      checksum && names->contains("Checksum")) {
    xml.open_element("Checksum");
    add_checksum_element(xml, *checksum);
    xml.add_text("ChecksumType", get_checksum_type(*checksum));
    xml.close_element();
  }
  if (names->contains("ObjectParts") && is_multipart_object(stat, layout->part_sizes.size())) {
    RECKON_CO_RETURN_IF_ERROR(add_object_parts(xml, request.http.headers, layout->part_sizes));
  }
  if (names->contains("StorageClass")) {
    xml.add_text("StorageClass", get_storage_class(stat.metadata));
  }
  if (names->contains("ObjectSize")) xml.add_value("ObjectSize", stat.size_bytes);
  HttpResponse response = xml.finish_response();
  response.headers.add_field("Last-Modified", format_http_date(to_http_time(stat.modified_time)));
  co_return response;
}

}  // namespace reckon::gateway
