#pragma once

#include "common/result.h"

namespace reckon {
namespace gateway {

struct S3ErrorCode {
  std::string_view name;
  unsigned http_status = 0;

  friend bool operator==(const S3ErrorCode&, const S3ErrorCode&) = default;
};

inline constexpr S3ErrorCode kAccessDenied{"AccessDenied", 403};
inline constexpr S3ErrorCode kAuthorizationHeaderMalformed{"AuthorizationHeaderMalformed", 400};
inline constexpr S3ErrorCode kAuthorizationQueryParametersError{"AuthorizationQueryParametersError",
                                                                400};
inline constexpr S3ErrorCode kBadDigest{"BadDigest", 400};
inline constexpr S3ErrorCode kBucketAlreadyOwnedByYou{"BucketAlreadyOwnedByYou", 409};
inline constexpr S3ErrorCode kBucketNotEmpty{"BucketNotEmpty", 409};
inline constexpr S3ErrorCode kConditionalRequestConflict{"ConditionalRequestConflict", 409};
inline constexpr S3ErrorCode kEntityTooLarge{"EntityTooLarge", 400};
inline constexpr S3ErrorCode kEntityTooSmall{"EntityTooSmall", 400};
inline constexpr S3ErrorCode kExpiredToken{"ExpiredToken", 400};
inline constexpr S3ErrorCode kIncompleteBody{"IncompleteBody", 400};
inline constexpr S3ErrorCode kInsufficientCapacity{"InsufficientCapacity", 507};
inline constexpr S3ErrorCode kInternalError{"InternalError", 500};
inline constexpr S3ErrorCode kInvalidAccessKeyId{"InvalidAccessKeyId", 403};
inline constexpr S3ErrorCode kInvalidArgument{"InvalidArgument", 400};
inline constexpr S3ErrorCode kInvalidBucketName{"InvalidBucketName", 400};
inline constexpr S3ErrorCode kInvalidDigest{"InvalidDigest", 400};
inline constexpr S3ErrorCode kInvalidPart{"InvalidPart", 400};
inline constexpr S3ErrorCode kInvalidPartOrder{"InvalidPartOrder", 400};
inline constexpr S3ErrorCode kInvalidRange{"InvalidRange", 416};
inline constexpr S3ErrorCode kInvalidRequest{"InvalidRequest", 400};
inline constexpr S3ErrorCode kInvalidToken{"InvalidToken", 400};
inline constexpr S3ErrorCode kInvalidUri{"InvalidURI", 400};
inline constexpr S3ErrorCode kKeyTooLongError{"KeyTooLongError", 400};
inline constexpr S3ErrorCode kMalformedXml{"MalformedXML", 400};
inline constexpr S3ErrorCode kMaxMessageLengthExceeded{"MaxMessageLengthExceeded", 400};
inline constexpr S3ErrorCode kMetadataTooLarge{"MetadataTooLarge", 400};
inline constexpr S3ErrorCode kMethodNotAllowed{"MethodNotAllowed", 405};
inline constexpr S3ErrorCode kMissingContentLength{"MissingContentLength", 411};
inline constexpr S3ErrorCode kNoSuchBucket{"NoSuchBucket", 404};
inline constexpr S3ErrorCode kNoSuchKey{"NoSuchKey", 404};
inline constexpr S3ErrorCode kNoSuchUpload{"NoSuchUpload", 404};
inline constexpr S3ErrorCode kNotImplemented{"NotImplemented", 501};
inline constexpr S3ErrorCode kPreconditionFailed{"PreconditionFailed", 412};
inline constexpr S3ErrorCode kRequestHeaderSectionTooLarge{"RequestHeaderSectionTooLarge", 400};
inline constexpr S3ErrorCode kRequestTimeout{"RequestTimeout", 400};
inline constexpr S3ErrorCode kRequestTimeTooSkewed{"RequestTimeTooSkewed", 403};
inline constexpr S3ErrorCode kServiceUnavailable{"ServiceUnavailable", 503};
inline constexpr S3ErrorCode kSignatureDoesNotMatch{"SignatureDoesNotMatch", 403};
inline constexpr S3ErrorCode kSlowDown{"SlowDown", 503};
inline constexpr S3ErrorCode kContentSha256Mismatch{"XAmzContentSHA256Mismatch", 400};

struct S3Error {
  S3Error(S3ErrorCode code, std::string message) : code(code), message(std::move(message)) {}
  // Implicit, so that RECKON_RETURN_IF_ERROR translates the errors of the client.
  S3Error(const Error& error);

  S3ErrorCode code;
  std::string message;
};

template <typename T>
using S3Result = tl::expected<T, S3Error>;

template <typename... Arguments>
tl::unexpected<S3Error> make_s3_error(S3ErrorCode code, fmt::format_string<Arguments...> format,
                                      Arguments&&... arguments) {
  return tl::unexpected(S3Error(code, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace gateway

template <typename T>
tl::unexpected<gateway::S3Error> forward_error(const gateway::S3Result<T>& result) {
  return tl::unexpected(result.error());
}

}  // namespace reckon
