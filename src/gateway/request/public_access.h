#pragma once

// Anybody may read an object if its bucket's ACL or policy says so, and the object was not sent as
// private.

#include "gateway/request/s3_request.h"
#include "protocol/object_settings.h"

namespace reckon::gateway {

// Completes the check of a read that the bucket permits, once the object is known.
S3Result<void> check_object_access(const Identity& identity, std::string_view bucket_name,
                                   std::string_view key, const ObjectStat& stat);

// Returns the metadata without the tags, unless `identity` may read them.
Metadata get_visible_metadata(const Identity& identity, std::string_view bucket_name,
                              std::string_view key, Metadata metadata);

S3Result<void> check_right_to_publish(const S3Request& request);
// Returns whether the bucket lets anybody read the key of `request`.
bool is_key_public(const S3Request& request);
// An object can be public only under such a key.
S3Result<void> check_bucket_is_public(const S3Request& request);

}  // namespace reckon::gateway
