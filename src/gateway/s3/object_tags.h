#pragma once

#include "gateway/s3/s3_error.h"
#include "reckon/types.h"

namespace reckon::gateway {

// The header, and the metadata entry, that has an object's tags in the form of a URL query.
inline constexpr const char* kTaggingName = "x-amz-tagging";

using TagList = std::vector<std::pair<std::string, std::string>>;

// Fails with InvalidTag if `tags` exceed the limits of S3 or repeat a key.
S3Result<std::string> encode_tags(TagList tags);
S3Result<TagList> decode_tags(std::string_view text);
// An invalid entry, which only another kind of client can write, has no tags.
TagList find_tags(const Metadata& metadata);

}  // namespace reckon::gateway
