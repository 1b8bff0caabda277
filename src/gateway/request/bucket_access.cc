#include "gateway/request/bucket_access.h"

#include "client/pool_name.h"
#include "protocol/object_settings.h"

namespace reckon::gateway {
namespace {

std::optional<BucketInfo> find_cached_bucket(const Services& services, const std::string& name) {
  const DirectoryPointer directory = services.shared.directory.get_directory();
  const auto entry = directory->buckets.find(name);
  return entry == directory->buckets.end() ? std::nullopt : std::optional(entry->second);
}

std::string_view describe_permission(Permission permission) {
  switch (permission) {
    case Permission::Read:
    case Permission::List:
    case Permission::ReadSettings:
      return "the right to read";
    case Permission::Write:
      return "the right to write";
    case Permission::ReadWrite:
      return "the rights to read and write";
    case Permission::Delete:
    case Permission::DeleteAny:
      return "the right to write, without --no-delete,";
    case Permission::ReadDelete:
      return "the rights to read and write, without --no-delete,";
    case Permission::Inspect:
      return "the right to read or write";
    case Permission::Manage:
      return "the rights to read, write and delete every key, without a token, to manage";
    case Permission::Publish:
      break;
  }
  return "role admin, without a token, to publish";
}

S3Result<void> check_bucket_permission(const S3Request& request, Permission permission,
                                       const ObjectPath& path,
                                       const std::optional<BucketInfo>& bucket) {
  const Identity& identity = request.identity;
  if (identity.has_permission(permission, path.pool, path.key)) return {};
  if (bucket && is_publicly_permitted(bucket->settings, permission, path.key)) return {};
  if (!identity.access_key) return make_http_error(kAccessDenied, "the request has no credentials");
  return make_http_error(kAccessDenied, "{}key {:?} needs {} {:?}",
                         identity.token ? "the token of " : "", identity.access_key->name,
                         describe_permission(permission), path.pool + "/" + path.key);
}

// The directory may have changed since the request was authenticated.
S3Result<void> check_key_unchanged(const S3Request& request, Permission permission,
                                   const ObjectPath& path) {
  const AccessKey* const key = request.identity.access_key.get();
  if (key == nullptr) return {};
  const DirectoryPointer directory = request.services.shared.directory.get_directory();
  const auto entry = directory->keys.find(key->name);
  if (entry != directory->keys.end() && (&entry->second == key || entry->second == *key)) return {};
  const bool keeps_permission =
      entry != directory->keys.end() && entry->second.secret == key->secret &&
      Identity{{directory, &entry->second}, request.identity.token}.has_permission(
          permission, path.pool, path.key);
  return make_http_error(keeps_permission ? kServiceUnavailable : kAccessDenied,
                         "key {:?} was changed or revoked during the request", key->name);
}

}  // namespace

S3Result<void> check_permission(const S3Request& request, Permission permission,
                                const ObjectPath& path) {
  return check_bucket_permission(request, permission, path,
                                 find_cached_bucket(request.services, path.pool));
}

Task<S3Result<BucketInfo>> open_bucket(const S3Request& request, Permission permission,
                                       std::string& name, std::string key_prefix) {
  const ObjectPath path{name, std::move(key_prefix)};
  // A sender without rights learns nothing about the bucket, and causes no wait.
  RECKON_CO_RETURN_IF_ERROR(check_permission(request, permission, path));
  // These operations read no pg, so nothing else would reveal an outdated directory.
  if (permission == Permission::Manage) {
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_current_directory(request.services));
  }
  const S3Result<BucketInfo> bucket = co_await find_bucket(request.services, name);
  RECKON_CO_RETURN_IF_ERROR(bucket);
  RECKON_CO_RETURN_IF_ERROR(check_key_unchanged(request, permission, path));
  RECKON_CO_RETURN_IF_ERROR(check_bucket_permission(request, permission, path, *bucket));
  name = pin_pool_name(name, bucket->pool);
  co_return bucket;
}

Task<S3Result<BucketInfo>> find_bucket(Services& services, const std::string& name) {
  std::optional<BucketInfo> bucket = find_cached_bucket(services, name);
  if (!bucket || bucket->is_being_deleted) {
    // A pool with this name may have been created since the last poll.
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_current_directory(services));
    bucket = find_cached_bucket(services, name);
  }
  if (bucket) co_return *bucket;
  co_return make_http_error(kNoSuchBucket, "bucket {:?} does not exist", name);
}

Task<Result<void>> wait_for_current_directory(Services& services) {
  return services.shared.directory.wait_until_current(services.loop, services.get_timeout());
}

Task<Result<void>> update_bucket(const S3Request& request, UpdateBucketRequest update) {
  Services& services = request.services;
  update.pool = request.bucket.pool;
  update.expected_version = request.bucket.settings.version;
  const MonotonicTime deadline = services.loop.get_time() + services.get_timeout();
  while (services.loop.get_time() < deadline) {
    const Result<void> result = co_await change_bucket(request, update);
    if (!has_error_code(result, ErrorCode::ConditionFailed)) co_return result;
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_current_directory(services));
    // If the bucket was deleted, the next attempt reports that.
    if (const std::optional<BucketInfo> bucket =
            find_cached_bucket(services, request.bucket_name)) {
      update.expected_version = bucket->settings.version;
    }
  }
  co_return make_error(ErrorCode::Unavailable, "bucket {:?} keeps changing; retry later",
                       request.bucket_name);
}

S3Result<std::optional<bool>> parse_public_access(const S3Request& request) {
  const std::string_view acl = request.get_header(kAclName);
  for (const auto& [name, value] : request.http.target.query) {
    if (is_setting_name(name, kAclName) && value != acl) {
      return make_http_error(kInvalidArgument, "x-amz-acl is both {:?} and {:?}", acl, value);
    }
  }
  if (acl.empty()) return std::nullopt;
  if (acl == "public-read") return true;
  // Objects have no owner apart from their bucket, so these grant the same.
  if (acl == kPrivateAcl || acl == "bucket-owner-full-control" || acl == "bucket-owner-read") {
    return false;
  }
  return make_http_error(kNotImplemented,
                         "x-amz-acl {:?} is not supported; use private or public-read", acl);
}

}  // namespace reckon::gateway
