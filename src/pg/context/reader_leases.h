#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/large_object.h"
#include "store/store.h"

namespace reckon {

// The leases of protocol/reader_lease.h on one node, and the replaced data that they retain.
class ReaderLeases {
 public:
  ReaderLeases(const Scheduler& scheduler, const Store& store)
      : scheduler_(scheduler), store_(store) {}

  // `marker_key` may be any key.
  void renew_lease(PgId pg, std::string_view marker_key);
  // No lease is valid while the store is full.
  bool has_lease(PgId pg, UploadId upload_id) const;

  // Revokes the lease and returns false if leases would retain too much of the store.
  bool try_retain_bytes(PgId pg, UploadId upload_id, uint64_t size_bytes);
  void release_bytes(PgId pg, uint64_t size_bytes);
  uint64_t get_retained_bytes(PgId pg) const;

 private:
  struct Lease {
    MonotonicTime expiry_time;
    bool is_revoked = false;
  };

  const Scheduler& scheduler_;
  const Store& store_;
  // By pool, so that a lease outlasts a split.
  absl::flat_hash_map<std::pair<PoolId, UploadId>, Lease> leases_;
  MonotonicTime next_cleanup_time_;
  // No value is 0.
  absl::flat_hash_map<PgId, uint64_t> retained_bytes_;
  uint64_t total_retained_bytes_ = 0;
};

}  // namespace reckon
