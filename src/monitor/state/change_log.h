#pragma once

#include <deque>

#include "protocol/admin_change.h"

namespace reckon {

// The latest admin changes with their results. Pure and deterministic; part of the snapshot.
struct ChangeLog {
  static constexpr size_t kMaxEntryCount = 4096;

  // Assigns `change.number`, and drops the oldest entry if the log is full.
  void append_change(AdminChange change);

  // Returns the entry of `id`, or null if that change has not been executed. Fails with
  // OutcomeUnknown if the entry may have been dropped.
  Result<const AdminChange*> find_change(ChangeId id) const;
  // Returns the result of the deletion request `start`, or nothing while it is pending. Only the
  // last request that advanced a deletion succeeds; the others get PoolNotFound.
  std::optional<Result<Epoch>> find_deletion_result(const AdminChange& start) const;

  std::deque<AdminChange> entries;
  uint64_t next_number = 1;
  uint64_t last_dropped_number = 0;
};

}  // namespace reckon
