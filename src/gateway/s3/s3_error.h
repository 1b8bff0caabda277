#pragma once

#include "http/http_error.h"

namespace reckon {
namespace gateway {

inline constexpr HttpErrorCode kAccessDenied{"AccessDenied", 403};
inline constexpr HttpErrorCode kAccessForbidden{"AccessForbidden", 403};
inline constexpr HttpErrorCode kAuthorizationHeaderMalformed{"AuthorizationHeaderMalformed", 400};
inline constexpr HttpErrorCode kAuthorizationQueryParametersError{
    "AuthorizationQueryParametersError", 400};
inline constexpr HttpErrorCode kBadDigest{"BadDigest", 400};
inline constexpr HttpErrorCode kBucketAlreadyOwnedByYou{"BucketAlreadyOwnedByYou", 409};
inline constexpr HttpErrorCode kBucketNotEmpty{"BucketNotEmpty", 409};
inline constexpr HttpErrorCode kConditionalRequestConflict{"ConditionalRequestConflict", 409};
inline constexpr HttpErrorCode kEntityTooLarge{"EntityTooLarge", 400};
inline constexpr HttpErrorCode kEntityTooSmall{"EntityTooSmall", 400};
inline constexpr HttpErrorCode kExpiredToken{"ExpiredToken", 400};
inline constexpr HttpErrorCode kInsufficientCapacity{"InsufficientCapacity", 507};
inline constexpr HttpErrorCode kInternalError{"InternalError", 500};
inline constexpr HttpErrorCode kInvalidAccessKeyId{"InvalidAccessKeyId", 403};
inline constexpr HttpErrorCode kInvalidArgument{"InvalidArgument", 400};
inline constexpr HttpErrorCode kInvalidBucketName{"InvalidBucketName", 400};
inline constexpr HttpErrorCode kInvalidDigest{"InvalidDigest", 400};
inline constexpr HttpErrorCode kInvalidPart{"InvalidPart", 400};
inline constexpr HttpErrorCode kInvalidPartNumber{"InvalidPartNumber", 416};
inline constexpr HttpErrorCode kInvalidPartOrder{"InvalidPartOrder", 400};
inline constexpr HttpErrorCode kInvalidRange{"InvalidRange", 416};
inline constexpr HttpErrorCode kInvalidStorageClass{"InvalidStorageClass", 400};
inline constexpr HttpErrorCode kInvalidTag{"InvalidTag", 400};
inline constexpr HttpErrorCode kInvalidToken{"InvalidToken", 400};
inline constexpr HttpErrorCode kKeyTooLongError{"KeyTooLongError", 400};
inline constexpr HttpErrorCode kMalformedPolicy{"MalformedPolicy", 400};
inline constexpr HttpErrorCode kMalformedXml{"MalformedXML", 400};
inline constexpr HttpErrorCode kMaxMessageLengthExceeded{"MaxMessageLengthExceeded", 400};
inline constexpr HttpErrorCode kMetadataTooLarge{"MetadataTooLarge", 400};
inline constexpr HttpErrorCode kMethodNotAllowed{"MethodNotAllowed", 405};
inline constexpr HttpErrorCode kMissingContentLength{"MissingContentLength", 411};
inline constexpr HttpErrorCode kNoSuchBucket{"NoSuchBucket", 404};
inline constexpr HttpErrorCode kNoSuchBucketPolicy{"NoSuchBucketPolicy", 404};
inline constexpr HttpErrorCode kNoSuchCorsConfiguration{"NoSuchCORSConfiguration", 404};
inline constexpr HttpErrorCode kNoSuchKey{"NoSuchKey", 404};
inline constexpr HttpErrorCode kNoSuchLifecycleConfiguration{"NoSuchLifecycleConfiguration", 404};
inline constexpr HttpErrorCode kNoSuchUpload{"NoSuchUpload", 404};
inline constexpr HttpErrorCode kPreconditionFailed{"PreconditionFailed", 412};
inline constexpr HttpErrorCode kRequestTimeTooSkewed{"RequestTimeTooSkewed", 403};
inline constexpr HttpErrorCode kServiceUnavailable{"ServiceUnavailable", 503};
inline constexpr HttpErrorCode kSignatureDoesNotMatch{"SignatureDoesNotMatch", 403};
inline constexpr HttpErrorCode kSlowDown{"SlowDown", 503};
inline constexpr HttpErrorCode kTooManyBuckets{"TooManyBuckets", 400};
inline constexpr HttpErrorCode kContentSha256Mismatch{"XAmzContentSHA256Mismatch", 400};

// Both constructors are implicit, so that RECKON_RETURN_IF_ERROR translates the client's errors.
struct S3Error : HttpError {
  S3Error(HttpError error) : HttpError(std::move(error)) {}
  S3Error(const Error& error);
};

template <typename T>
using S3Result = tl::expected<T, S3Error>;

}  // namespace gateway

template <typename T>
tl::unexpected<gateway::S3Error> forward_error(const gateway::S3Result<T>& result) {
  return tl::unexpected(result.error());
}

}  // namespace reckon
