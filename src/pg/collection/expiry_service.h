#pragma once

#include "pg/host/pg_host.h"
#include "protocol/expiry_messages.h"

namespace reckon {

// Deletes the versions that ObjectExpirer and LifecycleScanner find, here or on another member.
class ExpiryService {
 public:
  // The most versions that callers pass to delete_versions().
  static constexpr size_t kBatchSize = 32;

  explicit ExpiryService(PgHost& host);

  // Returns whether this node is a member of `id` and no earlier member has the whole history. A
  // substitute can be the primary, and has no row of the older objects.
  bool should_scan_pg(PgId id) const;

  // Returns whether all of `versions` were deleted. See ExpireVersionsRequest.
  Task<bool> delete_versions(std::vector<ExpiredVersion> versions, uint64_t lifecycle_version = 0);

 private:
  Task<Result<ExpireVersionsRequest::Reply>> handle_request(ExpireVersionsRequest request);

  PgHost& host_;
  PgContext& context_;
  TaskScope tasks_;
};

}  // namespace reckon
