#include "gateway/s3/s3_error.h"

namespace reckon::gateway {
namespace {

HttpErrorCode translate_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
      return kInvalidArgument;
    case ErrorCode::NotFound:
      return kNoSuchKey;
    case ErrorCode::PoolNotFound:
      return kNoSuchBucket;
    case ErrorCode::AlreadyExists:
      return kBucketAlreadyOwnedByYou;
    case ErrorCode::ConditionFailed:
      return kPreconditionFailed;
    case ErrorCode::NoSpace:
      return kInsufficientCapacity;
    // AccessDenied concerns the gateway's own key, not the user's.
    case ErrorCode::AccessDenied:
    case ErrorCode::ObjectChanged:
    case ErrorCode::Unavailable:
      return kServiceUnavailable;
    default:
      return kInternalError;
  }
}

}  // namespace

S3Error::S3Error(const Error& error) : HttpError{translate_error_code(error.code), error.message} {}

}  // namespace reckon::gateway
