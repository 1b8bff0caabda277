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
  // Returns the entry that ends the deletion that `start` began or joined, or null.
  const AdminChange* find_deletion_end(const AdminChange& start) const;

  std::deque<AdminChange> entries;
  uint64_t next_number = 1;
  uint64_t last_dropped_number = 0;
};

}  // namespace reckon
