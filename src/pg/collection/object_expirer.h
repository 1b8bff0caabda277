#pragma once

#include "pg/collection/expiry_service.h"
#include "runtime/task_window.h"

namespace reckon {

// Finds the objects whose own lifetime has elapsed.
//
// The store lists the ranges of sequence numbers that have such objects. A range is scanned when
// its digest has changed or its first object is due, so other rows are never read.
class ObjectExpirer {
 public:
  ObjectExpirer(PgContext& context, ExpiryService& service);

 private:
  struct ScannedRange {
    VersionDigest digest;
    MonotonicTime next_scan_time;
  };
  // By SequenceRange::after.
  using ScannedRanges = std::map<Sequence, ScannedRange>;

  Task<void> expire_periodically();
  Task<void> expire_pg(PgId pg);
  // Returns when `range` is due again.
  Task<MonotonicTime> expire_range(PgId pg, SequenceRange range);

  PgContext& context_;
  ExpiryService& service_;
  std::map<PgId, ScannedRanges> scanned_ranges_;
  // A pg has used its time slice before it has scanned every due range.
  bool has_backlog_ = false;
  TaskWindow pg_tasks_;
  TaskScope periodic_task_;
};

}  // namespace reckon
