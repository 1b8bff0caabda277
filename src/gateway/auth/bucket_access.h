#pragma once

// A bucket is a pool. journal/s3-buckets.md explains why deleting one only hides it.

#include "gateway/s3/s3_request.h"

namespace reckon::gateway {

// Fails unless the sender of `request` has `permission` on `path`, or the bucket is public and
// reading suffices.
S3Result<void> check_permission(const S3Request& request, Permission permission,
                                const ObjectPath& path);

// Fails with NoSuchBucket if the pool is absent, or is marked as deleted and empty.
Task<S3Result<BucketInfo>> find_bucket(Services& services, const std::string& name);

// Checks `permission` on the keys with `key_prefix` in the bucket `name`, and pins `name` to the
// pool for which the check was made. A public flag or a key from an outdated directory therefore
// never opens a pool that was created later.
Task<S3Result<BucketInfo>> open_bucket(const S3Request& request, Permission permission,
                                       std::string& name, std::string key_prefix);

Task<Result<bool>> has_objects(Services& services, const std::string& pool);

// Returns once the connected gateways have the change.
Task<Result<void>> update_bucket(Services& services, UpdateBucketRequest request);

// Returns whether x-amz-acl is "public-read" rather than "private", or nothing if it is absent.
S3Result<std::optional<bool>> parse_public_access(const S3Request& request);

}  // namespace reckon::gateway
