#pragma once

// The metadata entry "md5chksum", in which rclone looks for an MD5 that the ETag lacks. Without an
// MD5, `rclone sync --checksum` compares only sizes. With a wrong one it rejects the object, and
// clients such as s3fs send the metadata of an object back with new content.

#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// Returns the stat of the request's object. With `may_read_content`, it computes the entry for a
// small object that a library wrote without an MD5.
Task<S3Result<ObjectStat>> stat_with_md5(const S3Request& request, bool may_read_content);

// Returns the metadata of `stat`, in which the entry never contradicts an MD5 in the tag.
Metadata correct_md5_metadata(const ObjectStat& stat);

// For the metadata of a write. Removes the entry if a gateway has computed it, for any content.
void remove_computed_md5(Metadata& metadata);

// For a multipart upload, whose MD5 is never known. Removes the entry if it is the MD5 of the
// object that the upload will replace.
Task<S3Result<void>> remove_previous_md5(const S3Request& request, Metadata& metadata);

}  // namespace reckon::gateway
