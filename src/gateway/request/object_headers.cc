#include "gateway/request/object_headers.h"

#include <absl/strings/ascii.h>

#include "gateway/request/public_access.h"
#include "gateway/s3/object_tags.h"
#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kUserPrefix = "x-amz-meta-";
constexpr std::string_view kStandardHeaders[] = {
    "cache-control", "content-disposition", "content-encoding", "content-language", "content-type",
    "expires",       kRedirectLocationName};
// Leaves room for a checksum within the cluster's limit of 8 KiB.
constexpr size_t kMaxMetadataSize = 8 * kKiB - 128;

bool is_standard_header(std::string_view name) {
  return std::ranges::count(kStandardHeaders, name) > 0;
}

bool is_md5_tag(std::string_view tag) {
  const bool has_part_count = tag.find('-') != std::string_view::npos;
  const std::string_view digest = take_field(tag, '-');
  return digest.size() == 2 * kMd5Size && std::ranges::all_of(digest, absl::ascii_isxdigit) &&
         (!has_part_count || parse_integer(tag));
}

bool is_header_name(std::string_view name) {
  return !name.empty() && encode_percent(name, "!#$%&'*+^`|") == name;
}

// Uses an RFC 2047 encoded word, as S3 does, for a value that a header cannot carry.
std::string encode_header_value(std::string_view value, bool allows_non_ascii) {
  const bool is_plain = std::ranges::all_of(value, [&](char byte) {
    return absl::ascii_isprint(byte) || byte == '\t' ||
           (allows_non_ascii && !absl::ascii_isascii(byte));
  });
  return is_plain ? std::string(value) : fmt::format("=?UTF-8?B?{}?=", encode_base64(value));
}

// The inverse of encode_header_value(). Any other encoded word is returned as it was sent.
std::string decode_header_value(std::string_view value, bool allows_non_ascii) {
  std::string_view fields = value;
  for (int index = 0; index < 3; ++index) take_field(fields, '?');
  const std::string decoded = decode_base64(take_field(fields, '?')).value_or("");
  return encode_header_value(decoded, allows_non_ascii) == value ? decoded : std::string(value);
}

// aws-chunked describes the request, not the object.
std::string remove_aws_chunked(std::string_view encodings) {
  std::string remaining;
  while (!encodings.empty()) {
    const std::string_view encoding = trim_whitespace(take_field(encodings, ','));
    if (encoding != "aws-chunked") remaining.append(remaining.empty() ? "" : ", ").append(encoding);
  }
  return remaining;
}

void add_user_headers(FieldList& headers, const Metadata& metadata) {
  size_t omitted_count = 0;
  for (const auto& [name, value] : metadata) {
    if (is_standard_header(to_lower_case(name)) || is_checksum_header(name) ||
        name == kChecksumTypeName || name == kStorageClassName || name == kWriterName ||
        is_setting_name(name, kAclName) || is_setting_name(name, kTaggingName)) {
      continue;
    }
    if (!is_header_name(name)) {
      ++omitted_count;
      continue;
    }
    headers.add_field(fmt::format("{}{}", name.starts_with(kUserPrefix) ? "" : kUserPrefix, name),
                      encode_header_value(value, false));
  }
  if (omitted_count > 0) headers.add_field("x-amz-missing-meta", std::to_string(omitted_count));
}

// Ceph and other stores let their operators name classes, so only those of archives are refused.
S3Result<void> add_storage_class(Metadata& metadata, std::string_view name) {
  if (name.empty() || name == kDefaultStorageClass) return {};
  if (name == "GLACIER" || name == "DEEP_ARCHIVE") {
    return make_http_error(kNotImplemented,
                           "the storage class {} needs a restore, which is not supported; send "
                           "another, such as GLACIER_IR",
                           name);
  }
  if (!is_valid_storage_class(name)) {
    return make_http_error(kInvalidStorageClass,
                           "{} is {:?}; expected up to {} letters, digits, '_', '-' or '.'",
                           kStorageClassName, name, kMaxStorageClassSize);
  }
  metadata[kStorageClassName] = name;
  return {};
}

}  // namespace

std::string get_storage_class(const Metadata& metadata) {
  const std::string name = find_storage_class(metadata);
  return name.empty() ? kDefaultStorageClass : name;
}

std::string format_etag(const ObjectStat& stat) {
  if (is_md5_tag(stat.tag)) return quote_etag(stat.tag);
  return fmt::format("\"{:016x}{:016x}-1\"", stat.version,
                     stat.modified_time.time_since_epoch().count());
}

std::string quote_etag(std::string_view tag) { return fmt::format("\"{}\"", tag); }

std::string_view unquote_etag(std::string_view etag) {
  etag = trim_whitespace(etag);
  const bool is_quoted = etag.size() >= 2 && etag.starts_with('"') && etag.ends_with('"');
  return is_quoted ? etag.substr(1, etag.size() - 2) : etag;
}

bool has_content_md5(const ObjectStat& stat) {
  return is_md5_tag(stat.tag) && stat.tag.size() == 2 * kMd5Size;
}

bool is_multipart_object(const ObjectStat& stat, size_t part_count) {
  return part_count > 1 || (is_md5_tag(stat.tag) && !has_content_md5(stat));
}

S3Result<Metadata> parse_metadata(const FieldList& headers) {
  Metadata metadata;
  RECKON_RETURN_IF_ERROR(add_storage_class(metadata, headers.get_value(kStorageClassName)));
  if (const std::string_view text = headers.get_value(kTaggingName); !text.empty()) {
    S3Result<std::string> tags = decode_tags(text).and_then(encode_tags);
    RECKON_RETURN_IF_ERROR(tags);
    metadata[kTaggingName] = std::move(*tags);
  }
  for (const auto& [name, value] : headers) {
    if (name.starts_with(kUserPrefix)) {
      const std::string short_name = name.substr(kUserPrefix.size());
      const bool is_ambiguous =
          short_name.empty() || is_standard_header(short_name) || short_name.starts_with("x-amz-");
      metadata[is_ambiguous ? name : short_name] = decode_header_value(value, false);
    } else if (is_standard_header(name)) {
      std::string stored_value =
          name == "content-encoding" ? remove_aws_chunked(value) : decode_header_value(value, true);
      if (!stored_value.empty()) metadata[name] = std::move(stored_value);
    }
  }
  size_t size_bytes = 0;
  for (const auto& [name, value] : metadata) size_bytes += name.size() + value.size();
  if (size_bytes <= kMaxMetadataSize) return metadata;
  return make_http_error(kMetadataTooLarge, "the metadata has {} bytes; the limit is {}",
                         size_bytes, kMaxMetadataSize);
}

void add_metadata_headers(FieldList& headers, const Metadata& metadata,
                          const FieldList& overrides) {
  const auto add_standard_header = [&](std::string name, std::string_view value) {
    if (is_standard_header(name) && !headers.contains(name)) {
      headers.add_field(std::move(name), encode_header_value(value, true));
    }
  };
  constexpr std::string_view kOverridePrefix = "response-";
  for (const auto& [name, value] : overrides) {
    if (name.starts_with(kOverridePrefix) && !name.ends_with(kRedirectLocationName)) {
      add_standard_header(name.substr(kOverridePrefix.size()), value);
    }
  }
  for (const auto& [name, value] : metadata) add_standard_header(to_lower_case(name), value);
  add_standard_header("content-type", "binary/octet-stream");
  add_user_headers(headers, metadata);
  if (std::string name = get_storage_class(metadata); name != kDefaultStorageClass) {
    headers.add_field(kStorageClassName, std::move(name));
  }
  if (const size_t tag_count = find_tags(metadata).size(); tag_count > 0) {
    headers.add_field("x-amz-tagging-count", std::to_string(tag_count));
  }
}

void store_checksum(Metadata& metadata, const FieldList::Field& checksum, std::string_view tag) {
  metadata[checksum.first] = checksum.second;
  // Gateways of every release omit this entry from responses and copies.
  metadata[kChecksumTypeName] = fmt::format("{};{:.16}", get_checksum_type(checksum), tag);
}

std::optional<FieldList::Field> find_checksum(const Metadata& metadata, std::string_view tag) {
  // Empty for an object that release 0.3 or earlier wrote.
  std::string_view tag_prefix;
  if (const auto type = metadata.find(kChecksumTypeName); type != metadata.end()) {
    tag_prefix = type->second;
    take_field(tag_prefix, ';');
  }
  if (!is_md5_tag(tag) || !tag.starts_with(tag_prefix)) return std::nullopt;
  for (const auto& [name, value] : metadata) {
    if (is_checksum_header(name) && !value.empty()) return FieldList::Field(name, value);
  }
  return std::nullopt;
}

std::string get_checksum_type(const FieldList::Field& checksum) {
  return checksum.second.find('-') == std::string::npos ? "FULL_OBJECT" : "COMPOSITE";
}

void add_checksum_element(XmlWriter& xml, const FieldList::Field& checksum) {
  xml.add_text("Checksum" + format_checksum_algorithm(checksum.first), checksum.second);
}

void add_checksum_headers(FieldList& headers, const ObjectStat& stat) {
  const std::optional<FieldList::Field> checksum = find_checksum(stat.metadata, stat.tag);
  if (!checksum) return;
  headers.add_field(checksum->first, encode_header_value(checksum->second, false));
  headers.add_field(kChecksumTypeName, get_checksum_type(*checksum));
}

}  // namespace reckon::gateway
