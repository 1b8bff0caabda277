#pragma once

// A bucket is a pool. See journal/s3-buckets.md.

#include "gateway/auth/gateway_confirmation.h"
#include "gateway/request/fenced_commit.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// Fails unless the sender of `request` has `permission` on `path`, or anybody has it.
S3Result<void> check_permission(const S3Request& request, Permission permission,
                                const ObjectPath& path);

// Fails with NoSuchBucket only if a current directory lacks the pool.
Task<S3Result<BucketInfo>> find_bucket(Services& services, const std::string& name);

// Checks `permission` on the keys with `key_prefix` in the bucket `name`, and pins `name` to the
// pool for which the check was made. A public flag or a key from an outdated directory therefore
// never opens a pool that was created later.
Task<S3Result<BucketInfo>> open_bucket(const S3Request& request, Permission permission,
                                       std::string& name, std::string key_prefix);

Task<Result<void>> wait_for_current_directory(Services& services);

// Sends `change` to the monitors for the sender of `request`, and returns once this gateway's
// directory has it. After a change that may reduce access, that holds for every gateway.
template <ChangeRequest Change>
Task<Result<void>> change_bucket(const S3Request& request, Change change) {
  Services& services = request.services;
  change.origin.user_key_name = request.identity.access_key->name;
  services.shared.directory.update_monitor_addresses(services.leader);
  // This waits for a monitor quorum, during which the client may time out.
  const auto id =
      co_await services.leader.call_leader(BeginChangeRequest{}, {services.get_timeout()});
  RECKON_CO_RETURN_IF_ERROR(id);
  RECKON_CO_RETURN_IF_ERROR(co_await request.grant.confirm_access());
  RECKON_CO_RETURN_IF_ERROR(check_client_connected(request.http));
  change.origin.id = id->body;
  RECKON_CO_RETURN_IF_ERROR(co_await services.leader.call_leader(change, {services.get_timeout()}));
  // A request that needs the change waits for it, so a failure here is not the change's.
  std::ignore = co_await services.shared.directory.refresh_directory(services.loop, services.leader,
                                                                     services.get_timeout());
  if constexpr (std::is_same_v<Change, UpdateBucketRequest>) {
    if (change.is_public != true) {
      co_return co_await wait_for_other_gateways(services, change.is_public.has_value() ||
                                                               change.cors_rules.has_value() ||
                                                               change.policy.has_value());
    }
  }
  co_return {};
}

// Applies `update` to the bucket of `request`, fenced as gateway/request/fenced_commit.h describes.
Task<Result<void>> update_bucket(const S3Request& request, UpdateBucketRequest update);

// Returns whether x-amz-acl is "public-read" rather than "private", or nothing if it is absent.
S3Result<std::optional<bool>> parse_public_access(const S3Request& request);

}  // namespace reckon::gateway
