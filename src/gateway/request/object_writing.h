#pragma once

// The steps that puts, copies, deletes and multipart uploads share.

#include "client/stream_writer.h"
#include "gateway/request/fenced_commit.h"
#include "gateway/request/object_stream.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// Returns the metadata of a new object, after checking its ACL and storage class.
S3Result<Metadata> parse_object_settings(const S3Request& request);

// Changes the object of `request`.
Task<Result<void>> edit_metadata(const S3Request& request, std::function<void(Metadata&)> edit);
// An empty `value` removes the entry.
Task<Result<void>> set_metadata_entry(const S3Request& request, std::string name,
                                      std::string value);

// Returns the version of the object if it has one of `etags`.
Task<S3Result<Version>> find_matching_version(const S3Request& request, const ObjectPath& path,
                                              std::string_view etags);

S3Result<void> check_right_to_overwrite(const S3Request& request, const ObjectPath& path);

// Turns If-Match, If-None-Match and a missing right to overwrite into conditions that the pg's
// primary checks atomically.
Task<S3Result<PutOptions>> resolve_write_conditions(const S3Request& request);

// Translates the result of a mutation that was conditional on a version with one of `etags`, if
// any. A newer version can have the same ETag; that is a conflict, not a failed precondition.
Task<S3Result<void>> check_mutation(const S3Request& request, const ObjectPath& path,
                                    std::optional<std::string_view> etags, Result<Version> result);

S3Result<PayloadReader> open_upload_payload(const S3Request& request);

// Writes all of `payload`, without finishing `writer`. Aborts `writer` on failure.
Task<S3Result<void>> write_payload(const S3Request& request, PayloadReader& payload,
                                   StreamWriter& writer);

// Has the ETag and the checksum.
HttpResponse make_upload_response(const PayloadDigests& digests);

// The object in x-amz-copy-source.
struct CopySource {
  ObjectPath path;
  ObjectStream object;
  // Reads `object`.
  PayloadReader payload;
};

bool is_copy_onto_itself(const S3Request& request);

// Checks the right to read the source, its conditions and its range. Its metadata has only what the
// sender may read.
Task<S3Result<CopySource>> open_copy_source(const S3Request& request);

HttpResponse make_copy_response(const S3Request& request, const char* root_name,
                                const PayloadDigests& digests, WallTime modified_time);

}  // namespace reckon::gateway
