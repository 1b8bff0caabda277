#pragma once

#include "gateway/auth/identity.h"

namespace reckon::gateway {

// What authorized a request on one bucket. A client can make a request last for days, so each piece
// of a transfer and each commit checks it again.
class AccessGrant {
 public:
  // If `identity` lacks `permission` on `key_prefix`, the grant lasts while anybody has it.
  AccessGrant(Scheduler& scheduler, const DirectoryCache& directory, const Identity& identity,
              Permission permission, std::string bucket_name, std::string_view key_prefix)
      : scheduler_(scheduler),
        directory_(directory),
        access_key_(identity.access_key),
        permission_(permission),
        bucket_name_(std::move(bucket_name)),
        key_prefix_(key_prefix),
        is_public_(!identity.has_permission(permission, bucket_name_, key_prefix)) {
    // The request relies on the right to overwrite if it has that.
    if (permission == Permission::Write &&
        identity.has_permission(Permission::Delete, bucket_name_, key_prefix)) {
      permission_ = Permission::Delete;
    }
  }

  // Fails with AccessDenied if the grant has ended, or with Unavailable if that is unknown.
  Task<Result<void>> confirm_access() const;
  // By the current directory, which may have no lease.
  bool is_valid() const;

 private:
  Scheduler& scheduler_;
  const DirectoryCache& directory_;
  // Null for an anonymous request.
  std::shared_ptr<const AccessKey> access_key_;
  Permission permission_;
  std::string bucket_name_;
  std::string key_prefix_;
  // The grant depends on public access.
  bool is_public_;
};

}  // namespace reckon::gateway
