#pragma once

// The S3 rules for the parts of a multipart upload, and the ETag and checksum that they determine.

#include "gateway/payload/payload_checksums.h"
#include "gateway/s3/xml_requests.h"
#include "reckon/types.h"

namespace reckon::gateway {

// The digests that a part's tag holds.
struct PartDigests {
  std::string md5_hex;
  // In base64, or empty.
  std::string checksum;
};

std::string format_part_tag(const PartDigests& digests);
PartDigests parse_part_tag(std::string_view tag);

// The checksum that CreateMultipartUpload requested for the object.
struct UploadChecksum {
  // Reads x-amz-checksum-algorithm and x-amz-checksum-type.
  static S3Result<std::optional<UploadChecksum>> parse_headers(const FieldList& headers);
  static std::optional<UploadChecksum> find_in_metadata(const Metadata& metadata);
  void add_to_metadata(Metadata& metadata) const;

  std::string get_type_name() const { return is_composite ? "COMPOSITE" : "FULL_OBJECT"; }

  // Such as "x-amz-checksum-crc32".
  std::string header_name;
  // Whether it covers the parts' checksums rather than the content.
  bool is_composite = true;
};

struct PartSelection {
  std::vector<SelectedPart> parts;
  uint64_t size_bytes = 0;
  // The MD5 of the parts' MD5s, and the part count.
  std::string object_tag;
  // Empty unless the upload has a checksum.
  std::string object_checksum;
};

S3Result<PartSelection> select_parts(const std::vector<CompletedPart>& requested_parts,
                                     const std::vector<ListedPart>& stored_parts,
                                     const std::optional<UploadChecksum>& upload_checksum);

}  // namespace reckon::gateway
