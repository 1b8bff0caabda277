#pragma once

#include "pg/collection/expiry_service.h"
#include "runtime/task_window.h"

namespace reckon {

// Finds the objects and multipart uploads that have expired by the lifecycle rules of their pools.
// After any failure, the next scan finds them again.
class LifecycleScanner {
 public:
  LifecycleScanner(PgHost& host, ExpiryService& service);

 private:
  Task<void> scan_periodically();
  Task<void> scan_prefix(const PoolInfo& pool, std::string stored_prefix);
  // Returns the lifetime that the rules give `row`, if that has elapsed.
  Task<std::optional<Lifetime>> find_elapsed_lifetime(const PoolInfo& pool,
                                                      const IndexedObject& row);
  Task<void> delete_batch(std::vector<ExpiredVersion> versions, uint64_t lifecycle_version);

  PgHost& host_;
  PgContext& context_;
  ExpiryService& service_;
  TaskWindow batches_;
  TaskScope periodic_task_;
};

}  // namespace reckon
