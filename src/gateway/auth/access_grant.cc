#include "gateway/auth/access_grant.h"

namespace reckon::gateway {

Task<Result<void>> AccessGrant::confirm_access() const {
  RECKON_CO_RETURN_IF_ERROR(co_await directory_.wait_for_lease(scheduler_));
  if (is_valid()) co_return {};
  co_return make_error(
      ErrorCode::AccessDenied, "{} lost its right on bucket {:?} during the request",
      access_key_ ? fmt::format("key {:?}", access_key_->name) : "the anonymous user",
      bucket_name_);
}

bool AccessGrant::is_valid() const {
  const DirectoryPointer directory = directory_.get_directory();
  Identity identity;
  if (access_key_) {
    const auto key = directory->keys.find(access_key_->name);
    if (key == directory->keys.end() || key->second.secret != access_key_->secret) return false;
    identity.access_key = {directory, &key->second};
  }
  if (!is_public_) return identity.has_permission(permission_, bucket_name_, key_prefix_);
  const auto bucket = directory->buckets.find(bucket_name_);
  return bucket != directory->buckets.end() &&
         is_publicly_permitted(bucket->second.settings, permission_, key_prefix_);
}

}  // namespace reckon::gateway
