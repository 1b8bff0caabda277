#include "gateway/operations/part_selection.h"

#include "gateway/request/object_headers.h"
#include "http/text_encoding.h"
#include "protocol/object.h"

namespace reckon::gateway {
namespace {

constexpr uint64_t kMinPartSize = 5 * kMiB;
constexpr size_t kMd5HexSize = 2 * kMd5Size;

bool matches_part(const CompletedPart& requested, const PartDigests& stored) {
  // Release 0.1 stored only as much of a SHA-256 as fitted behind the MD5.
  const bool is_truncated = stored.checksum.size() == kMaxTagSize - kMd5HexSize;
  return unquote_etag(requested.etag) == stored.md5_hex &&
         (requested.checksum.empty() || requested.checksum == stored.checksum ||
          (is_truncated && requested.checksum.starts_with(stored.checksum)));
}

S3Result<std::string> combine_checksums(const UploadChecksum& upload_checksum,
                                        const std::vector<const ListedPart*>& parts) {
  const std::string algorithm = upload_checksum.header_name.substr(kChecksumPrefix.size());
  const std::string empty_digest = compute_digest(algorithm, "");
  std::string combined = upload_checksum.is_composite ? "" : empty_digest;
  for (const ListedPart* const part : parts) {
    const std::string digest = decode_base64(parse_part_tag(part->stat.tag).checksum).value_or("");
    if (digest.size() != empty_digest.size()) {
      return make_http_error(kInvalidPart, "part {} has no {} checksum", part->number, algorithm);
    }
    if (upload_checksum.is_composite) {
      combined += digest;
    } else {
      combined = combine_crcs(algorithm, combined, digest, part->stat.size_bytes);
    }
  }
  if (!upload_checksum.is_composite) return encode_base64(combined);
  return fmt::format("{}-{}", encode_base64(compute_digest(algorithm, combined)), parts.size());
}

}  // namespace

// A SHA-256 fits only if the MD5 is in base64 too.
std::string format_part_tag(const PartDigests& digests) {
  std::string tag = digests.md5_hex + digests.checksum;
  if (tag.size() <= kMaxTagSize) return tag;
  return encode_base64(decode_hex(digests.md5_hex).value_or("") +
                       decode_base64(digests.checksum).value_or(""));
}

PartDigests parse_part_tag(std::string_view tag) {
  const std::string_view md5_hex = tag.substr(0, kMd5HexSize);
  const std::string bytes = decode_base64(tag).value_or("");
  if (tag.size() == kMaxTagSize && !decode_hex(md5_hex) && bytes.size() > kMd5Size) {
    return {encode_hex(bytes.substr(0, kMd5Size)), encode_base64(bytes.substr(kMd5Size))};
  }
  return {std::string(md5_hex), std::string(tag.substr(md5_hex.size()))};
}

S3Result<std::optional<UploadChecksum>> UploadChecksum::parse_headers(const FieldList& headers) {
  const S3Result<std::string> header_name = parse_checksum_algorithm(headers);
  RECKON_RETURN_IF_ERROR(header_name);
  const std::optional<std::string_view> type = headers.find_value(kChecksumTypeName);
  if (header_name->empty() && !type) return std::nullopt;
  const bool supports_composite = !header_name->empty() && !header_name->ends_with("crc64nvme");
  const bool supports_full_object = header_name->find("crc") != std::string::npos;
  UploadChecksum checksum{*header_name, type ? type == "COMPOSITE" : supports_composite};
  if ((!type || type == checksum.get_type_name()) &&
      (checksum.is_composite ? supports_composite : supports_full_object)) {
    return checksum;
  }
  return make_http_error(kInvalidRequest,
                         "x-amz-checksum-type {:?} does not suit the algorithm {:?}",
                         type.value_or(""), headers.get_value("x-amz-checksum-algorithm"));
}

std::optional<UploadChecksum> UploadChecksum::find_in_metadata(const Metadata& metadata) {
  const auto type = metadata.find(kChecksumTypeName);
  if (type == metadata.end()) return std::nullopt;
  for (const auto& [name, value] : metadata) {
    if (is_checksum_header(name)) {
      return UploadChecksum{name,
                            type->second == "COMPOSITE" || name.find("crc") == std::string::npos};
    }
  }
  return std::nullopt;
}

void UploadChecksum::add_to_metadata(Metadata& metadata) const {
  // The completion supplies the value.
  metadata[header_name].clear();
  metadata[kChecksumTypeName] = get_type_name();
}

S3Result<PartSelection> select_parts(const std::vector<CompletedPart>& requested_parts,
                                     const std::vector<ListedPart>& stored_parts,
                                     const std::optional<UploadChecksum>& upload_checksum) {
  PartSelection selection;
  std::vector<const ListedPart*> parts;
  std::string digests;
  for (const CompletedPart& requested : requested_parts) {
    const uint32_t number = requested.number;
    const auto part = std::ranges::lower_bound(stored_parts, number, {}, &ListedPart::number);
    if (part == stored_parts.end() || part->number != number ||
        !matches_part(requested, parse_part_tag(part->stat.tag))) {
      return make_http_error(kInvalidPart,
                             "part {} was not uploaded, or has another ETag or checksum", number);
    }
    if (number != requested_parts.back().number && part->stat.size_bytes < kMinPartSize) {
      return make_http_error(kEntityTooSmall,
                             "part {} has {} bytes; only the last may have under {}", number,
                             part->stat.size_bytes, kMinPartSize);
    }
    parts.push_back(&*part);
    selection.parts.push_back({number, part->stat.tag});
    selection.size_bytes += part->stat.size_bytes;
    digests += decode_hex(unquote_etag(requested.etag)).value_or("");
  }
  // Parts that another kind of client wrote have no MD5, and then the object has none either.
  if (digests.size() == kMd5Size * requested_parts.size()) {
    selection.object_tag =
        fmt::format("{}-{}", encode_hex(compute_digest("md5", digests)), requested_parts.size());
  }
  if (upload_checksum) {
    S3Result<std::string> checksum = combine_checksums(*upload_checksum, parts);
    RECKON_RETURN_IF_ERROR(checksum);
    selection.object_checksum = std::move(*checksum);
  }
  return selection;
}

}  // namespace reckon::gateway
