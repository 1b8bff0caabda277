#pragma once

// The mapping between HTTP headers and an object's tag and metadata; see docs/s3.md.

#include "gateway/s3/s3_error.h"
#include "gateway/s3/xml_writer.h"
#include "reckon/types.h"

namespace reckon::gateway {

// Stored and returned, as S3 does outside its website endpoints.
inline constexpr const char* kRedirectLocationName = "x-amz-website-redirect-location";
// The access key that wrote the object, if it could neither read nor overwrite. No header sets or
// returns this entry.
inline constexpr const char* kWriterName = "x-amz-writer";
inline constexpr const char* kDefaultStorageClass = "STANDARD";

std::string get_storage_class(const Metadata& metadata);

// Returns the quoted ETag. That is the tag if it has the form "MD5" or "MD5-PARTS". Otherwise it
// is derived from the version, in the second form, which clients do not compare with the content.
std::string format_etag(const ObjectStat& stat);
std::string quote_etag(std::string_view tag);
std::string_view unquote_etag(std::string_view etag);
bool has_content_md5(const ObjectStat& stat);
bool is_multipart_object(const ObjectStat& stat, size_t part_count);

// Includes the tags.
S3Result<Metadata> parse_metadata(const FieldList& headers);

// Parameters such as response-content-type in `overrides` replace the stored values.
void add_metadata_headers(FieldList& headers, const Metadata& metadata, const FieldList& overrides);

// Stores an x-amz-checksum-* header for the content whose tag is `tag`.
void store_checksum(Metadata& metadata, const FieldList::Field& checksum, std::string_view tag);
// Returns that header, unless a library client has copied the metadata to other content.
std::optional<FieldList::Field> find_checksum(const Metadata& metadata, std::string_view tag);
std::string get_checksum_type(const FieldList::Field& checksum);
void add_checksum_element(XmlWriter& xml, const FieldList::Field& checksum);
void add_checksum_headers(FieldList& headers, const ObjectStat& stat);

}  // namespace reckon::gateway
