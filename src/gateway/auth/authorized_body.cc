#include "gateway/auth/authorized_body.h"

namespace reckon::gateway {

Task<HttpResult<Bytes>> AuthorizedBody::read_piece() {
  HttpResult<Bytes> piece = co_await body_.read_piece();
  if (!grant_.access_key) co_return piece;
  if (const Result<void> lease = co_await directory_.wait_for_lease(scheduler_); !lease) {
    co_return make_http_error(kServiceUnavailable, "{}", lease.error().message);
  }
  if (is_still_granted()) co_return piece;
  co_return make_http_error(kAccessDenied,
                            "key {:?} lost its right on bucket {:?} during the request",
                            grant_.access_key->name, grant_.bucket_name);
}

bool AuthorizedBody::is_still_granted() const {
  const DirectoryPointer directory = directory_.get_directory();
  const auto entry = directory->keys.find(grant_.access_key->name);
  if (entry == directory->keys.end() || entry->second.secret != grant_.access_key->secret)
    return false;
  const Identity identity{.access_key = {directory, &entry->second}};
  return identity.has_permission(grant_.permission, grant_.bucket_name, "");
}

}  // namespace reckon::gateway
