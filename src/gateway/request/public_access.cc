#include "gateway/request/public_access.h"

#include "gateway/s3/object_tags.h"

namespace reckon::gateway {

S3Result<void> check_object_access(const Identity& identity, std::string_view bucket_name,
                                   std::string_view key, const ObjectStat& stat) {
  if (!is_private_object(stat.metadata)) return {};
  if (identity.has_permission(Permission::Read, bucket_name, key)) return {};
  return make_http_error(kAccessDenied, "object {:?} was stored with x-amz-acl: private", key);
}

Metadata get_visible_metadata(const Identity& identity, std::string_view bucket_name,
                              std::string_view key, Metadata metadata) {
  if (!identity.has_permission(Permission::ReadSettings, bucket_name, key)) {
    erase_setting(metadata, kTaggingName);
  }
  return metadata;
}

S3Result<void> check_right_to_publish(const S3Request& request) {
  if (request.identity.has_permission(Permission::Publish, request.bucket_name, "")) return {};
  return make_http_error(kAccessDenied, "making bucket {:?} public needs an admin key",
                         request.bucket_name);
}

bool is_key_public(const S3Request& request) {
  return is_publicly_permitted(request.bucket.settings, Permission::Read, request.path.key);
}

S3Result<void> check_bucket_is_public(const S3Request& request) {
  if (is_key_public(request)) return {};
  return make_http_error(kNotImplemented,
                         "an object cannot be public-read in the private bucket {:?}, unless its "
                         "policy covers the key",
                         request.bucket_name);
}

}  // namespace reckon::gateway
