#include "gateway/s3/xml_requests.h"

#include <pugixml.hpp>

#include "http/text_encoding.h"
#include "reckon/types.h"

namespace reckon::gateway {
namespace {

constexpr size_t kMaxDeleteCount = 1000;

// pugixml ends a string at U+0000, so the key "a&#0;b" would become the key "a".
bool has_only_valid_characters(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return false;
  for (take_field(text, '&'); !text.empty(); take_field(text, '&')) {
    if (!text.starts_with('#')) continue;
    const std::string_view digits = take_field(text, ';').substr(1);
    const std::optional<uint64_t> code_point =
        digits.starts_with('x') ? parse_integer(digits.substr(1), 16) : parse_integer(digits);
    if (!code_point || *code_point == 0 || *code_point > 0x10FFFF) return false;
  }
  return true;
}

S3Result<pugi::xml_document> load_document(std::string_view text, std::string_view root_name) {
  pugi::xml_document document;
  if (has_only_valid_characters(text) &&
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata,
                           pugi::encoding_utf8) &&
      document.document_element().name() == root_name) {
    return document;
  }
  return make_http_error(kMalformedXml, "the body is not a well-formed {} document", root_name);
}

std::string get_text(pugi::xml_node element) {
  std::string text;
  for (const pugi::xml_node child : element) text += child.value();
  return text;
}

S3Result<void> check_child_names(pugi::xml_node parent,
                                 std::initializer_list<std::string_view> supported_names) {
  for (const pugi::xml_node child : parent) {
    const std::string_view name = child.name();
    if (child.type() == pugi::node_element && std::ranges::count(supported_names, name) == 0) {
      return make_http_error(kNotImplemented, "the element {:?} is not supported", name);
    }
  }
  return {};
}

S3Result<CompletedPart> parse_part(pugi::xml_node element) {
  RECKON_RETURN_IF_ERROR(
      check_child_names(element, {"PartNumber", "ETag", "ChecksumCRC32", "ChecksumCRC32C",
                                  "ChecksumCRC64NVME", "ChecksumSHA1", "ChecksumSHA256"}));
  const uint64_t number =
      parse_integer(trim_whitespace(get_text(element.child("PartNumber")))).value_or(0);
  if (number < 1 || number > kMaxPartNumber) {
    return make_http_error(kMalformedXml, "a PartNumber must be from 1 to {}", kMaxPartNumber);
  }
  const pugi::xml_node checksum = element.find_child(
      [](pugi::xml_node child) { return std::string_view(child.name()).starts_with("Checksum"); });
  return CompletedPart{static_cast<uint32_t>(number), get_text(element.child("ETag")),
                       get_text(checksum)};
}

}  // namespace

S3Result<DeleteDocument> parse_delete_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "Delete");
  RECKON_RETURN_IF_ERROR(document);
  const pugi::xml_node root = document->document_element();
  RECKON_RETURN_IF_ERROR(check_child_names(root, {"Object", "Quiet"}));
  DeleteDocument request{.is_quiet = root.child("Quiet").text().as_bool()};
  for (const pugi::xml_node object : root.children("Object")) {
    RECKON_RETURN_IF_ERROR(check_child_names(object, {"Key", "ETag"}));
    request.entries.push_back({.key = get_text(object.child("Key"))});
    if (const pugi::xml_node etag = object.child("ETag")) {
      request.entries.back().etag = get_text(etag);
    }
  }
  if (request.entries.empty() || request.entries.size() > kMaxDeleteCount) {
    return make_http_error(kMalformedXml, "Delete has {} objects; it must have 1 to {}",
                           request.entries.size(), kMaxDeleteCount);
  }
  return request;
}

S3Result<std::vector<CompletedPart>> parse_completion_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "CompleteMultipartUpload");
  RECKON_RETURN_IF_ERROR(document);
  RECKON_RETURN_IF_ERROR(check_child_names(document->document_element(), {"Part"}));
  std::vector<CompletedPart> parts;
  for (const pugi::xml_node element : document->document_element().children("Part")) {
    S3Result<CompletedPart> part = parse_part(element);
    RECKON_RETURN_IF_ERROR(part);
    if (!parts.empty() && part->number <= parts.back().number) {
      return make_http_error(kInvalidPartOrder, "part {} follows part {}", part->number,
                             parts.back().number);
    }
    parts.push_back(std::move(*part));
  }
  if (parts.empty()) return make_http_error(kMalformedXml, "an upload needs at least one part");
  return parts;
}

S3Result<void> validate_bucket_configuration(std::string_view text) {
  if (text.empty()) return {};
  const S3Result<pugi::xml_document> document = load_document(text, "CreateBucketConfiguration");
  RECKON_RETURN_IF_ERROR(document);
  return check_child_names(document->document_element(), {"LocationConstraint"});
}

}  // namespace reckon::gateway
